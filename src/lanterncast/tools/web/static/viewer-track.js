// An iPhone's full screen, or a floating window, shows the <video> without the page around it. The notices and the
// caption are then cues in its own text track.

import { element } from "./viewer-dom.js";

const FOR_EVER_S = 1e9;
// A browser leaves out what does not fit of a cue, and these fit in a wide picture with room for a caption.
const CUE_ROWS = 11;
const ROW_LETTERS = 50;

const cues = {};
let ownTrack = null;

function isAlone(video) {
  const alone = [document.fullscreenElement, document.webkitFullscreenElement, document.pictureInPictureElement];
  return Boolean(video.webkitDisplayingFullscreen) || video.webkitPresentationMode === "picture-in-picture" || alone.includes(video);
}

// Those that came with the stream, as HLS's do.
export const streamTracks = () => [...element("video").textTracks].filter((track) => track !== ownTrack && track.kind !== "metadata");

// Call it often. A cue with no `text` is taken away.
export function showCue(name, text, line = "auto") {
  const video = element("video");
  if (!window.VTTCue) return;
  ownTrack = ownTrack || video.addTextTrack("subtitles", "lanterncast");
  const isNeeded = isAlone(video) && !streamTracks().some(({ mode }) => mode === "showing"); // those have the notices too
  const mode = isNeeded ? "showing" : "hidden";
  if (ownTrack.mode !== mode) ownTrack.mode = mode;
  const plain = text.replace(/&/g, "&amp;").replace(/</g, "&lt;");
  const shown = [...ownTrack.cues].find((cue) => cue === cues[name]);
  if (shown && shown.text === plain) return;
  if (shown) ownTrack.removeCue(shown);
  if (plain) ownTrack.addCue((cues[name] = Object.assign(new VTTCue(0, FOR_EVER_S, plain), { line })));
}

// The text in as few parts as will each fit in a cue. East Asian letters are twice as wide.
export function cueParts(text) {
  const rowsOf = (part) =>
    part.split("\n").reduce((rows, line) => rows + Math.ceil(line.replace(/[^\0-\u10ff]/gu, "..").length / ROW_LETTERS), 0);
  const parts = [""];
  for (const word of text.replace(/\s*\n\s*/g, "\n").match(/\s*\S{1,25}/gu) || []) {
    if (rowsOf(parts[parts.length - 1] + word) > CUE_ROWS) parts.push(word.trim());
    else parts[parts.length - 1] += word;
  }
  return parts;
}
