// Putting text on the page. Ids come from users' files, so they only ever go into text nodes.

const TOAST_MS = 5000;
let toastTimer;

export const byId = (id) => document.getElementById(id);

export function make(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

export function fill(element, text) {
  if (element.textContent !== text) element.textContent = text;
}

export function write(id, text) {
  fill(byId(id), text);
}

export function toast(text) {
  Object.assign(byId("toast"), { textContent: text, hidden: false });
  clearTimeout(toastTimer);
  toastTimer = setTimeout(() => (byId("toast").hidden = true), TOAST_MS);
}

/** Rebuilds a list only when what it shows has changed, so that focus and clicks in it survive. */
export function list(id, items, build) {
  const [element, key] = [byId(id), JSON.stringify(items)];
  if (element.shown !== key) element.replaceChildren(...items.map(build));
  element.shown = key;
}

export const number = (count) => count.toLocaleString("en");
export const mbps = (rate) => `${Number(rate < 0.1 ? rate.toPrecision(2) : rate.toFixed(2))} Mbps`;

export function duration(seconds) {
  if (seconds < 100) return `${seconds.toFixed(seconds < 10 ? 1 : 0)} s`;
  return seconds < 6000 ? `${Math.round(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}
