// The page's buttons.

import { element, remembered, write } from "./viewer-dom.js";
import { onLanguage, say } from "./viewer-language.js";

// Says why nothing plays, or with no `key` that something does. What asks for a tap takes a key's press too.
export function showStatus(key) {
  const status = element("status");
  write("status", key ? say(key) : "");
  status.hidden = !key;
  status.setAttribute("role", key === "tap" ? "button" : "status");
  if (key === "tap") status.tabIndex = 0;
  else status.removeAttribute("tabindex");
  status.onkeydown = (event) => {
    if (["Enter", " "].includes(event.key)) status.click();
  };
}

// Returns what to call when the browser will not start sound without a tap. The next tap then starts it.
export function offerSound(playback) {
  const buttons = [element("sound"), element("stage-sound")];
  let owed = false;
  const label = () => buttons.forEach((button) => write(button.id, say(playback.sound ? "sound_off" : "sound_on")));
  const turn = (on) => {
    playback.setSound(on);
    label();
  };
  document.body.addEventListener("click", ({ target }) => {
    if (buttons.includes(target)) {
      turn(!playback.sound);
      remembered("sound", Number(playback.sound));
    } else if (owed) {
      turn(true);
    }
    owed = false;
    playback.wake();
  });
  turn(remembered("sound") === "1");
  onLanguage(label);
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
