// For a browser that does not play VP9: the access point's HLS, in the browser's own player.

import { offerStreamCaptions } from "./viewer-captions.js";
import { offerFullScreen, offerSound, showStatus } from "./viewer-controls.js";
import { accessPointInPath, element, write } from "./viewer-dom.js";
import { onLanguage, say } from "./viewer-language.js";
import { followMove } from "./viewer-moves.js";
import { hearNotices } from "./viewer-notices.js";
import { whileAway } from "./viewer-words.js";

const HLS_RETRY_MS = 2000;
const GONE = 410;
const HLS_STUCK_MS = 15000; // longer than the relay takes to make its first segments

// A browser's own player may not show the stream's subtitles, and it has them later.
async function keepAskingForNotices() {
  const notices = await fetch(`/notices/${accessPointInPath()}`).then((answer) => answer.json()).catch(() => null);
  if (notices) hearNotices(notices);
  setTimeout(keepAskingForNotices, HLS_RETRY_MS);
}

export function playHls() {
  const video = element("video");
  element("choice").hidden = true;
  keepAskingForNotices();
  if (!video.canPlayType("application/vnd.apple.mpegurl")) {
    element("sound").hidden = element("full").hidden = true;
    return onLanguage(() => showStatus("no_player"));
  }
  const address = `/hls/${accessPointInPath()}/index.m3u8`;
  let trouble = "connecting";
  let retry = 0;
  let darkLooks = 0;
  let silenced = null;
  let hasEnded = false;
  let answeredAt = 0;
  const tell = (key) => {
    trouble = key;
    showStatus(trouble && hasEnded ? "ended" : trouble && whileAway(trouble, answeredAt));
    write("quality", say(trouble ? "no_picture" : "hls"));
  };
  const retryIn = (ms) => {
    clearTimeout(retry);
    retry = setTimeout(start, ms);
  };
  const wake = () => video.play().catch(({ name }) => {
    if (name !== "NotAllowedError") return;
    if (video.muted) tell("tap");
    else silenced();
  });
  async function start() {
    retryIn(HLS_STUCK_MS);
    const answer = await fetch(address, { method: "HEAD" }).catch(() => null); // a <video> would not say why it was refused
    if (answer && answer.ok) {
      video.src = address;
      return wake();
    }
    tell(answer && answer.status === GONE ? "ended" : "reconnecting");
    retryIn(HLS_RETRY_MS);
  }
  // The stream itself shows neither a move nor an outage, through which it holds its last picture.
  async function keepLooking() {
    const answer = await fetch(address, { method: "HEAD", redirect: "manual" }).catch(() => null);
    const layers = answer && answer.headers.get("Lanterncast-Layers");
    if (answer) answeredAt = performance.now();
    if (!layers) followMove();
    if (answer && (answer.ok || answer.status === GONE)) hasEnded = !answer.ok;
    if (hasEnded) tell(trouble);
    darkLooks = Number(layers) ? 0 : darkLooks + 1;
    setTimeout(keepLooking, HLS_RETRY_MS);
  }
  Object.assign(video, {
    hidden: false,
    ontimeupdate: () => !video.paused && video.currentTime > 0 && (tell(darkLooks > 1 ? "not_reaching" : ""), retryIn(HLS_STUCK_MS)),
    onwaiting: () => tell("waiting"),
    onended: () => (tell("reconnecting"), retryIn(HLS_RETRY_MS)),
    onerror: () => (tell("reconnecting"), retryIn(HLS_RETRY_MS)),
  });
  onLanguage(() => tell(trouble));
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
  offerStreamCaptions();
  start();
  keepLooking();
}
