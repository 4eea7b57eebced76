// Putting text on the page, and what the page remembers. The scripts keep to ES2019, for televisions.

const REMEMBER_S = 365 * 24 * 3600;

export const element = (id) => document.getElementById(id);
export const inAddress = (name) => new URLSearchParams(location.search).get(name);
export const embedded = !/^(null|0+|false|no|off)$/i.test(inAddress("embed"));
export const accessPointInPath = () => location.pathname.slice("/view/".length).replace(/\/+$/, "");

export function write(id, text) {
  if (element(id).textContent !== text) element(id).textContent = text;
}

export function fill(parent, children) {
  parent.textContent = "";
  parent.append(...children);
}

// A cookie, unlike storage, is shared by all the ports of a host, and so by its relays. It throws in a sandbox.
// An embed neither takes the viewer's choices nor changes them.
export function remembered(name, value) {
  try {
    if (embedded) return "";
    if (value !== undefined) document.cookie = `lanterncast-${name}=${value}; path=/view; max-age=${REMEMBER_S}; samesite=lax`;
    const found = document.cookie.match(`(?:^|; )lanterncast-${name}=([\\w-]+)`);
    return found ? found[1] : "";
  } catch (error) {
    return "";
  }
}

// The address carries a choice to a relay on another host, when the viewer edits the access point's name in it.
export function keepInAddress(name, value) {
  const address = new URL(location.href);
  if (value) address.searchParams.set(name, value);
  else address.searchParams.delete(name);
  history.replaceState(null, "", address.href);
}
