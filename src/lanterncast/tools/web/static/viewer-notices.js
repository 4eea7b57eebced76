// The operator's notices. Each ends by the page's own clock, so that it also does with no connection.

import { element, fill } from "./viewer-dom.js";
import { bestLanguage, onLanguage } from "./viewer-language.js";

const NOTICES_LOOK_MS = 250;
const NOTICE_SIZES = [1, 0.85, 0.7];

let standingNotices = [];
let shownNotices = "[]";

export function hearNotices(notices) {
  standingNotices = notices.map(({ text, seconds }) => ({ text, endsAt: Date.now() + 1000 * seconds }));
  showNotices();
}

// A screen reader reads the element out at each change, so it changes only with its words.
function showNotices() {
  const lines = standingNotices.filter(({ endsAt }) => endsAt > Date.now()).reverse().map(({ text }) => {
    const lang = bestLanguage(Object.keys(text));
    return { lang, dir: "auto", textContent: text[lang] };
  });
  if (JSON.stringify(lines) === shownNotices) return;
  shownNotices = JSON.stringify(lines);
  fill(element("notices"), lines.map((line) => Object.assign(document.createElement("p"), line)));
  fitNotices();
}

// Smaller letters come before scrolling, which a phone gives no sign of.
function fitNotices() {
  const box = element("notices");
  NOTICE_SIZES.find((size) => (box.style.setProperty("--fit", size), box.scrollHeight <= box.clientHeight));
}

export function offerNotices() {
  onLanguage(showNotices);
  addEventListener("resize", fitNotices);
  setInterval(showNotices, NOTICES_LOOK_MS);
}
