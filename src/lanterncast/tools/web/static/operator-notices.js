// Notices: texts that viewers are shown, everywhere or at some access points.

import { counted } from "./operator-paint.js";
import { byId, duration, list, make, number, write } from "./operator-text.js";

const NAMED_PLACES = 3;

function noticePlaces({ aps }) {
  if (!aps) return "Everywhere";
  return `At ${aps.length > NAMED_PLACES ? counted(aps.length, "access point") : aps.join(", ")}`;
}

function spreadWords({ seconds, access_points: all, have_it: have, dark, unknown }) {
  return `for ${duration(seconds)} more. ${number(have)} of ${counted(all, "access point")} have it${dark ? `, and ${number(dark)} are dark` : ""}${unknown ? `; of ${number(unknown)} it is not known` : ""}.`;
}

export function showNotices({ mesh, state, mayAct }, commands) {
  list("notices-list", state.notices.map(({ text, aps }) => ({ text, aps, mayAct, alone: state.notices.length === 1 })), ({ text, aps }, at) =>
    make("p", {}, make("b", { dir: "auto" }, Object.values(text)[0]), ` ${noticePlaces({ aps })}, `, make("span", { id: `notice-spread-${at}` }), " ",
      make("button", { className: "link", disabled: !mayAct, onclick: () => commands.act({ do: "notice", text: {}, ...(aps && { aps }) }) },
        aps || state.notices.length === 1 ? "Withdraw" : "Withdraw all")));
  state.notices.forEach((each, at) => write(`notice-spread-${at}`, spreadWords(each)));
  list("notice-texts", mesh.languages, ([tag, name]) =>
    make("label", {}, name, make("textarea", { lang: tag, dir: "auto", rows: 2, maxLength: mesh.notice_characters })));
  byId("send-notice").disabled = !mayAct;
  byId("notice-form").onsubmit = (event) => {
    event.preventDefault();
    const written = [...byId("notice-texts").querySelectorAll("textarea")].filter(({ value }) => value.trim());
    if (!written.length) return byId("notice-texts").querySelector("textarea").focus(); // an empty one would withdraw
    const typed = byId("notice-places").value.trim();
    const aps = mesh.access_points.some(({ id }) => id === typed) ? [typed] : typed.split(",").map((name) => name.trim());
    const text = Object.fromEntries(written.map(({ lang, value }) => [lang, value.trim()]));
    commands.act({ do: "notice", text, seconds: 60 * byId("notice-minutes").valueAsNumber, ...(typed && { aps }) });
  };
}
