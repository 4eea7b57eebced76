// The sources in order of preference: which is on the air, and switching by hand.

import { byId, list, make } from "./operator-text.js";

const STATES = { up: "ready", lossy: "losing data", back: "back, not yet steady", frozen: "frozen", down: "down" };

export function showSources({ state: { sources }, mayAct }, commands) {
  byId("sources").hidden = sources.length < 2;
  Object.assign(byId("source-automatic"), {
    hidden: !sources.some(({ chosen }) => chosen),
    disabled: !mayAct,
    onclick: () => commands.act({ source: null }, "/source"),
  });
  list("source-list", sources, ({ name, state, on_air, chosen }, at) => {
    const works = ["up", "lossy", "back"].includes(state);
    const words = [on_air && "on the air", (state === "lossy" || !(on_air && works)) && STATES[state], chosen && "chosen by hand"];
    const button = make("button", { onclick: () => commands.act({ source: at + 1 }, "/source") }, on_air ? "Hold" : "Switch");
    button.ariaLabel = `${on_air ? "Hold" : "Switch to"} source ${at + 1}`;
    return make("li", { className: works ? (on_air ? "on-air" : "") : "failed" },
      make("p", { title: name }, make("b", {}, `${at + 1}. ${name}`), make("span", {}, words.filter(Boolean).join(", "))),
      button);
  });
  byId("source-list").querySelectorAll("button").forEach((button, at) => (button.disabled = !mayAct || sources[at].chosen));
}
