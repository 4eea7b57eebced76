// The operator's notices. Each ends by the page's own clock, so that it also does with no connection.

import { element, fill } from "./viewer-dom.js";
import { refitter, shrink } from "./viewer-fitting.js";
import { bestLanguage, onLanguage } from "./viewer-language.js";
import { cueParts, showCue } from "./viewer-track.js";

const NOTICES_LOOK_MS = 250;
const TURN_MS = 10000;

let standingNotices = [];
let shownNotices = "[]";
let noticeParts = [""];
let turnedAt = 0;
let changedAt = 0;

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
  if (JSON.stringify(lines) !== shownNotices) {
    shownNotices = JSON.stringify(lines);
    fill(element("notices"), lines.map((line) => Object.assign(document.createElement("p"), line)));
    noticeParts = cueParts(lines.map(({ textContent }) => textContent).join("\n"));
    element("notices").scrollTop = 0;
    turnedAt = changedAt = performance.now();
  }
  refitNotices();
  turnNotices();
  showCue("notices", noticeParts[Math.floor((performance.now() - changedAt) / TURN_MS) % noticeParts.length], 0);
}

// The letters shrink first, then the picture gives way, and only what still does not fit is scrolled.
const refitNotices = refitter(element("notices"), element("stage"), () => {
  const [box, { classList }] = [element("notices"), element("stage")];
  const fits = () => box.scrollHeight <= box.clientHeight + 1; // both are rounded
  classList.remove("crowded", "overflowing");
  if (shrink(box, fits)) return;
  classList.add("crowded");
  classList.toggle("overflowing", !fits());
});

// Nobody scrolls a television or an embed, so it is done for them.
function turnNotices() {
  const box = element("notices");
  if (performance.now() - turnedAt < TURN_MS) return;
  const isAtEnd = box.scrollTop + box.clientHeight >= box.scrollHeight - 1;
  box.scrollTop = isAtEnd ? 0 : box.scrollTop + 0.7 * box.clientHeight;
  turnedAt = performance.now();
}

export function offerNotices() {
  onLanguage(showNotices);
  element("notices").onscroll = () => (turnedAt = performance.now());
  setInterval(showNotices, NOTICES_LOOK_MS);
}
