// The page's buttons, and what it remembers of them. The scripts keep to ES2019, for televisions.

const REMEMBER_S = 365 * 24 * 3600;

export const element = (id) => document.getElementById(id);
export const embedded = !/^(null|0+|false|no|off)$/i.test(new URLSearchParams(location.search).get("embed"));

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
    if (embedded) return 0;
    if (value !== undefined) {
      document.cookie = `lanterncast-${name}=${Number(value)}; path=/view; max-age=${REMEMBER_S}; samesite=lax`;
    }
    const found = document.cookie.match(`(?:^|; )lanterncast-${name}=(\\d+)`);
    return found ? Number(found[1]) : 0;
  } catch (error) {
    return 0;
  }
}

// The address carries a choice to a relay on another host, when the viewer edits the access point's name in it.
export function keepInAddress(name, value) {
  const address = new URL(location.href);
  if (value) address.searchParams.set(name, value);
  else address.searchParams.delete(name);
  history.replaceState(null, "", address.href);
}

// Returns what to call when the browser will not start sound without a tap. The next tap then starts it.
export function offerSound(playback) {
  const buttons = [element("sound"), element("stage-sound")];
  let owed = false;
  const turn = (on) => {
    buttons.forEach((button) => write(button.id, on ? "Turn sound off" : "Turn sound on"));
    playback.setSound(on);
  };
  document.body.addEventListener("click", ({ target }) => {
    if (buttons.includes(target)) {
      turn(!playback.sound);
      remembered("sound", playback.sound);
    } else if (owed) {
      turn(true);
    }
    owed = false;
    playback.wake();
  });
  turn(Boolean(remembered("sound")));
  return () => {
    owed = true;
    turn(false);
  };
}

// An iPhone lets only a <video> have the whole screen. A canvas there fills the window.
export function offerFullScreen() {
  const stage = element("stage");
  const video = element("video");
  const fillWindow = (on) => document.body.classList.toggle("filled", on);
  const hasScreen = () => Boolean(document.fullscreenElement || document.webkitFullscreenElement);
  for (const change of ["fullscreenchange", "webkitfullscreenchange"]) {
    document.addEventListener(change, () => stage.classList.toggle("whole-screen", hasScreen()));
  }
  element("leave").onclick = () => {
    if (hasScreen()) (document.exitFullscreen || document.webkitExitFullscreen).call(document);
    fillWindow(false);
  };
  element("full").onclick = async () => {
    try {
      const request = stage.requestFullscreen || stage.webkitRequestFullscreen;
      if (request) await request.call(stage);
      else if (video.hidden) fillWindow(true);
      else video.webkitEnterFullscreen();
    } catch (error) {
      fillWindow(true);
    }
  };
}
