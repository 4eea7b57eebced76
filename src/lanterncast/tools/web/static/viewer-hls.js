// For a browser that does not play VP9: the access point's HLS, in the browser's own player.

import { element, offerFullScreen, offerSound, write } from "./viewer-controls.js";
import { followMove } from "./viewer-moves.js";
import { ENDED, NOT_REACHING } from "./viewer-words.js";

const HLS_RETRY_MS = 2000;
const GONE = 410;
const HLS_STUCK_MS = 15000; // longer than the relay takes to make its first segments

export function playHls() {
  const video = element("video");
  if (!video.canPlayType("application/vnd.apple.mpegurl")) {
    return write("notice", "This browser plays neither VP9 nor HLS. Try a newer one.");
  }
  const address = `/hls/${location.pathname.slice("/view/".length).replace(/\/+$/, "")}/index.m3u8`;
  let retry = 0;
  let darkLooks = 0;
  let silenced = null;
  let hasEnded = false;
  const tell = (trouble) => {
    const notice = trouble && hasEnded ? ENDED : trouble;
    write("notice", notice);
    element("notice").hidden = !notice;
    write("quality", notice ? "No picture" : "H.264, some seconds behind");
  };
  const retryIn = (ms) => {
    clearTimeout(retry);
    retry = setTimeout(start, ms);
  };
  const wake = () => video.play().catch(({ name }) => {
    if (name !== "NotAllowedError") return;
    if (video.muted) tell("Tap to play.");
    else silenced();
  });
  async function start() {
    retryIn(HLS_STUCK_MS);
    const answer = await fetch(address).catch(() => null); // a <video> would not say why it was refused
    if (answer && answer.ok) {
      video.src = address;
      return wake();
    }
    const isPlain = answer && (answer.headers.get("Content-Type") || "").startsWith("text/plain");
    tell(isPlain ? await answer.text() : "Reconnecting…");
    retryIn(HLS_RETRY_MS);
  }
  // The stream itself shows neither a move nor an outage, through which it holds its last picture.
  async function keepLooking() {
    const answer = await fetch(address, { method: "HEAD", redirect: "manual" }).catch(() => null);
    const layers = answer && answer.headers.get("Lanterncast-Layers");
    if (!layers) followMove();
    if (answer && (answer.ok || answer.status === GONE)) hasEnded = !answer.ok;
    if (hasEnded && !element("notice").hidden) tell(ENDED);
    darkLooks = Number(layers) ? 0 : darkLooks + 1;
    setTimeout(keepLooking, HLS_RETRY_MS);
  }
  Object.assign(video, {
    hidden: false,
    ontimeupdate: () => !video.paused && video.currentTime > 0 && (tell(darkLooks > 1 ? NOT_REACHING : ""), retryIn(HLS_STUCK_MS)),
    onwaiting: () => tell("Waiting for the picture…"),
    onended: () => (tell("Reconnecting…"), retryIn(HLS_RETRY_MS)),
    onerror: () => (tell("Reconnecting…"), retryIn(HLS_RETRY_MS)),
  });
  element("choice").hidden = true;
  document.body.classList.remove("silent");
  const player = {
    get sound() {
      return !video.muted;
    },
    setSound: (on) => ((video.muted = !on), video.currentSrc && wake()),
    wake,
  };
  silenced = offerSound(player);
  offerFullScreen();
  start();
  keepLooking();
}
