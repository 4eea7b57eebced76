// How the broadcast stands: what is down, who is dark, the rates, the promises and the log.

import { drawTimeline } from "./operator-charts.js";
import { clock, counted, layerColour } from "./operator-paint.js";
import { byId, duration, fill, list, make, mbps, number, write } from "./operator-text.js";

const REASONS = {
  "head-end down": "the head-end is down",
  "gateway down": "their gateway is down",
  "relay down": "their own relay is down",
  "cut off": "cut off from every gateway",
  lossy: "every path is too lossy",
  maintenance: "for maintenance",
  starting: "their roof is new, and starting",
  outage: "reachable, but no video",
  "no viewer server": "their relay has no viewer server",
  "air stopped": "the air has stopped",
};

export function showPulse({ state, text }) {
  write("pulse", text);
  Object.assign(byId("pulse"), { className: `pill ${state}`, title: text });
}

export function showHealth(scene, commands) {
  showTrouble(scene, commands);
  showRates(scene, commands);
  showPromises(scene);
  list("log", [...scene.state.log].reverse(), ({ seconds, tone, text, cost }) =>
    make("li", {}, make("time", {}, clock(seconds)),
      make("p", {}, make("span", { className: tone }, text), cost && `: ${cost}`)));
}

function showTrouble({ mesh, state }, commands) {
  const inspectLink = (name) =>
    commands.inspect({ link: [...mesh.links, ...mesh.backhaul.map((ends) => [...ends].sort((a, b) => b - a))].find((link) => link.map((relay) => mesh.relays[relay].id).join(" to ") === name) });
  const line = (text, seconds, kind = "", names = [], count = 0) => ({ text, seconds, kind, names, count });
  const lines = [
    ...(state.ready ? state.dark : []).map(({ why, count, longest_s, access_points }) =>
      line(`${number(count)} dark: ${REASONS[why]}${why === "cut off" && !state.emulated ? ", or only unheard" : ""}`, longest_s, "dark", access_points, count)),
    state.ready && state.unknown && line(`${number(state.unknown.count)} not known: no word from their roofs`,
      state.unknown.longest_s, "dark", state.unknown.access_points, state.unknown.count),
    state.ready && !state.majority && line("No controller majority, so nothing can be repaired"),
    state.store_waits && line(state.store_waits),
    ...state.down.map(({ text, why, longest_s, kind, names, count }) =>
      line(why ? `${text}: ${why}` : text, longest_s, kind, names, count)),
    state.rescue && line(`A rescue holds ${counted(state.fallback_relays, "relay")} on the base layer`),
  ].filter(Boolean);
  byId("trouble").hidden = !lines.length;
  list("trouble-list", lines.map(({ seconds, ...rest }) => rest), ({ text, kind, names, count }) => {
    const choose = { dark: commands.watchNamed, relay: commands.inspectNamed, gateway: commands.inspectNamed, link: inspectLink }[kind];
    const chips = choose ? names.map((name) => make("button", { onclick: () => choose(name) }, name)) : [];
    if (!choose && count > 3) chips.push(make("span", { className: "quiet" }, names.join(", ")));
    if (chips.length && count > names.length) chips.push(make("span", { className: "quiet" }, `and ${number(count - names.length)} more`));
    return make("li", { className: kind }, make("p", {}, text), make("time"), make("div", { className: "chips" }, ...chips));
  });
  lines.forEach(({ seconds }, at) =>
    fill(byId("trouble-list").children[at].querySelector("time"), seconds === undefined ? "" : duration(seconds)));
}

/** A rate is of reachable access points, so it is shown only if there are any, and says whom it leaves out. */
function showRates({ mesh, state }, commands) {
  const [everyone, dark] = [state.access_points, state.dark_access_points];
  const blackout = state.ready && everyone > 0 && dark === everyone;
  const rated = state.lowest_count > 0 && !blackout;
  write("rate-now", blackout ? "No video" : rated ? `${state.lowest_mbps.toFixed(2)} Mbps` : "–");
  byId("rate-now").className = blackout || (rated && !state.lowest_mbps) ? "bad" : "";
  const short = rated && state.lowest_mbps < mesh.layers.at(-1).mbps;
  const others = state.lowest_count > 1 ? ` and ${number(state.lowest_count - 1)} more` : "";
  write("lowest-point", short ? `at ${state.lowest_access_point}${others}` : "");
  byId("lowest-point").onclick = () => commands.watchNamed(state.lowest_access_point);

  let gap = rated ? `${mbps(state.lowest_mbps)} ${state.lowest_note}.` : "";
  if (blackout) gap = `Every access point is dark: ${number(everyone)} in all.`;
  write("left-out", gap);
  byId("left-out").className = blackout || state.unreachable_access_points ? "bad" : "";
  const averaged = rated && state.worst_served_mbps !== null;
  const average = averaged && `${mbps(state.worst_served_mbps)} at ${state.worst_served_access_point}, which ${state.worst_served_note}`;
  write("worst-rate", averaged ? `Lowest average: ${average}.` : "");
  write("thinned", state.thinned && !blackout ? `${state.thinned.replace("layer", "Layer")}.` : "");
  drawTimeline(byId("timeline"), mesh, state);

  list("layer-key", state.layers, (layer, at) => {
    const swatch = make("i");
    swatch.style.background = layerColour(at + 1, mesh.layers.length);
    const rate = at ? Number(layer.mbps.toFixed(2)) : mbps(layer.mbps);
    const title = `${counted(at + 1, "layer")}: ${mbps(layer.mbps)}`;
    return make("li", { title }, swatch, `${rate}${layer.slots < layer.whole_slots ? " (thinned)" : ""}`);
  });
}

function showPromises({ state }) {
  list("promise-list", state.promises.map(({ name, checked }) => [name, checked]), ([name, checked]) =>
    make("li", {}, make("details", {}, make("summary", {}, name, make("span")), make("p", {}, checked))));
  state.promises.forEach((promise, at) => {
    const item = byId("promise-list").children[at];
    Object.assign(item, { className: promise.state === "not shown" ? "waiting" : promise.state, title: promise.state });
    fill(item.querySelector("span"), promise.figure);
  });
}
