// The page's language: the viewer's choice, or else the browser's. The relay puts every language's phrases in the page.

import { element, fill, inAddress, keepInAddress, remembered, write } from "./viewer-dom.js";
import { isRightToLeft, matchLanguage } from "./viewer-matching.js";

const signage = JSON.parse(document.body.dataset.signage);
const languageListeners = [];
let chosenLanguage = inAddress("lang") || remembered("lang");

// The one of these tags that the viewer reads best, or else the first. `asked` goes before the page's language.
export const bestLanguage = (tags, asked) =>
  matchLanguage([asked, chosenLanguage, ...(navigator.languages || []), navigator.language], tags) || tags[0];

const pageLanguage = () => bestLanguage(Object.keys(signage.words));

export const say = (key, values) => signage.words[pageLanguage()][key].replace(/\{(\w+)\}/g, (_, name) => values[name]);

// In its own language, so that its readers find it.
export function languageName(tag) {
  const known = signage.words[tag.toLowerCase()];
  if (known && known.language !== tag.toLowerCase()) return known.language;
  try {
    return new Intl.DisplayNames([tag], { type: "language" }).of(tag);
  } catch (error) {
    return tag;
  }
}

// It is called now, and after each change.
export function onLanguage(listener) {
  languageListeners.push(listener);
  listener();
}

function showLanguage() {
  const tag = pageLanguage();
  Object.assign(document.documentElement, { lang: tag, dir: isRightToLeft(tag) ? "rtl" : "ltr" });
  document.querySelectorAll("[data-text]").forEach((each) => write(each.id, say(each.dataset.text)));
  document.querySelectorAll("[data-label]").forEach((each) => each.setAttribute("aria-label", say(each.dataset.label)));
  write("access-point", say("access_point", { name: signage.place }));
  element("language").value = tag;
}

export function offerLanguages() {
  const title = signage.title || "lanterncast";
  document.title = `${signage.place} · ${title}`;
  write("title", title);
  fill(element("language"), Object.keys(signage.words).map((tag) => Object.assign(new Option(languageName(tag), tag), { lang: tag })));
  element("language").onchange = ({ target }) => {
    remembered("lang", (chosenLanguage = target.value));
    keepInAddress("lang", chosenLanguage);
    languageListeners.forEach((listener) => listener());
  };
  onLanguage(showLanguage);
}
