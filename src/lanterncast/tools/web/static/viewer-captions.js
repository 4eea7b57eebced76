// Captions, by the time of the picture that is on the screen. In one language, each replaces the one before.

import { element, fill, inAddress, remembered, write } from "./viewer-dom.js";
import { refitter, shrink } from "./viewer-fitting.js";
import { bestLanguage, languageName, onLanguage, say } from "./viewer-language.js";
import { showCue, streamTracks } from "./viewer-track.js";

const CAPTIONS_LOOK_MS = 50;
const KEPT_CAPTIONS = 30;
const OFF = "off";

const captionsByLanguage = new Map();
let chosenCaptions = inAddress("captions") || remembered("captions");

export function hearCaptions(captions) {
  for (const caption of captions) {
    const earlier = captionsByLanguage.get(caption.language);
    captionsByLanguage.set(caption.language, [...(earlier || []).slice(-KEPT_CAPTIONS), caption]);
    if (!earlier) listCaptions();
  }
}

// The next stream may have other times.
export function forgetCaptions() {
  captionsByLanguage.forEach((captions) => captions.splice(0));
}

const captionsLanguage = (tags = [...captionsByLanguage.keys()]) =>
  chosenCaptions.toLowerCase() === OFF ? OFF : bestLanguage(tags, chosenCaptions);

// A browser's own HLS player has the captions as tracks. Between these choices the viewer may make others in its menu.
export function offerStreamCaptions() {
  const choose = () => {
    const tracks = streamTracks();
    const tag = captionsLanguage(tracks.map(({ language }) => language).filter(Boolean));
    tracks.forEach((track) => (track.mode = track.language === tag ? "showing" : "disabled"));
  };
  element("video").textTracks.addEventListener("addtrack", choose);
  onLanguage(choose);
}

function listCaptions() {
  const options = [...captionsByLanguage.keys()].map((tag) => new Option(say("captions_in", { language: languageName(tag) }), tag));
  fill(element("captions"), [new Option(say("captions_off"), OFF), ...options]);
  Object.assign(element("captions"), { value: captionsLanguage(), hidden: !options.length });
}

// `shownMs` gives the stream's time at the screen, or NaN while nothing plays.
export function offerCaptions(shownMs) {
  const [caption, picture] = [element("caption"), element("picture")];
  const refit = refitter(caption, picture, () => shrink(caption, () => caption.offsetTop >= 0));
  onLanguage(listCaptions);
  element("captions").onchange = ({ target }) => remembered("captions", (chosenCaptions = target.value));
  setInterval(() => {
    const atMs = shownMs();
    const last = (captionsByLanguage.get(captionsLanguage()) || []).filter((each) => each.from_ms <= atMs).pop();
    if (last) caption.lang = last.language;
    write("caption", last && atMs < last.until_ms ? last.text : "");
    refit();
    showCue("caption", caption.textContent);
  }, CAPTIONS_LOOK_MS);
}
