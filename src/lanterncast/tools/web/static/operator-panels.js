// The header, the access point being watched, and the relay or link that is selected.

import { drawSlots } from "./operator-charts.js";
import { lossBand, percent, showLoss } from "./operator-loss.js";
import { showDrain } from "./operator-orders.js";
import { clock, counted, layerColour } from "./operator-paint.js";
import { byId, duration, list, make, mbps, write } from "./operator-text.js";

export function showMesh(mesh) {
  document.title = `${mesh.name} · lanterncast`;
  write("mesh-name", mesh.name);
  write("mesh-size", `${counted(mesh.standing.length, "relay")} · ${counted(mesh.access_points.length, "access point")}`);
  byId("backhaul-key").hidden = !mesh.backhaul.length;
  list("terms", Object.entries(mesh.terms), ([word, meaning]) =>
    make("div", {}, make("dt", {}, word), make("dd", {}, meaning)));
}

export function showVitals({ mesh, state, mayAct }, commands) {
  write("air-time", clock((state.frame * mesh.radio.frame_ms) / 1000));
  const switching = state.running_epoch && state.running_epoch < state.epoch;
  write("epoch", switching ? `${state.running_epoch} → ${state.epoch}` : String(state.epoch || "–"));

  const conditions = state.controllers.map((life, at) =>
    life !== "live" ? life : state.isolated.includes(at) ? "isolated" : at === state.leader && state.majority ? "leads" : "follows");
  list("controllers", conditions, (condition, at) => {
    const className = ["leads", "follows"].includes(condition) ? condition : "out";
    return make("span", { className, title: `Controller ${at}: ${condition}` }, at);
  });
  list("head-ends", state.head_ends, (condition, at) => {
    const className = { active: "leads", standby: "follows" }[condition] ?? "out";
    return make("span", { className, title: `Head-end ${at}: ${condition}` }, at);
  });
  byId("pair").hidden = byId("hand-over").hidden = state.head_ends.length < 2;
  byId("hand-over").disabled = !mayAct || !["active", "standby"].every((each) => state.head_ends.includes(each));
  byId("hand-over").onclick = () => commands.act({ do: "hand_over" });
  byId("kill-leader").disabled = !mayAct || !conditions.includes("leads");
  byId("kill-busiest").disabled = byId("selected-action").disabled = byId("set-loss").disabled = !mayAct;
  byId("kill-busiest").hidden = byId("kill-leader").hidden = byId("loss-form").hidden = !mesh.fault_buttons;
  byId("restore").hidden = !state.emulated;
  byId("restore").disabled = !mayAct || !state.has_faults;
  byId("restore").onclick = () => commands.act({}, "/restore");
}

export function showWatched({ mesh, state, watched }, commands) {
  const point = mesh.access_points[watched];
  const address = point && `/view/${encodeURIComponent(point.id).replace(/^\.\.?$/, "$&!")}`;
  let absence = "";
  if (!point) absence = "This mesh has no access point.";
  else if (state.ended) absence = "The run has ended.";
  else if (state.lives[point.relay] === "dead") absence = "This access point’s relay is down.";
  else if (location.protocol === "https:") absence = "The video is plain HTTP, so it plays only in the viewer’s page.";
  else if (!state.ready && !state.served[point.relay]) absence = "Waiting for the first picture…";
  // A picture this small would ask for little, and so lower the very ask that the operator came to look at.
  const source = absence ? "about:blank" : `${address}?embed=1&layers=${mesh.layers.length}`;
  if (byId("player").getAttribute("src") !== source) {
    // A new frame, because steering the old one would add to the browser's history.
    byId("player").replaceWith(Object.assign(byId("player").cloneNode(), { src: source, hidden: Boolean(absence) }));
  }
  write("no-picture", absence);
  byId("watching").hidden = !point;
  if (!point || state.access_point?.position !== watched) return;

  const { asks, gets, dark_s, viewers, reason, culprit, link, is_known } = state.access_point;
  write("point-name", point.id);
  byId("open-viewer").href = address;
  const rungs = state.layers.map(({ slots, whole_slots }, layer) =>
    [layer < gets ? "got" : layer < asks ? "asked" : "", slots / whole_slots]);
  list("ladder", rungs, ([className, share], layer) => {
    const rung = make("span", { className });
    rung.style.setProperty("--layer", layerColour(layer + 1, mesh.layers.length));
    rung.style.setProperty("--share", `${100 * share}%`);
    return rung;
  });
  const rate = gets ? mbps(state.layers[gets - 1].mbps) : state.ready ? `Dark for ${duration(dark_s)}` : "No video yet";
  const got = is_known ? `${rate} · ${gets} of` : "Rate not known ·";
  write("gets", `${got} ${counted(asks, "layer")} asked for · ${counted(viewers, "viewer")}`);
  write("reason", reason);
  byId("culprit").hidden = culprit === null && !link;
  write("culprit", link ? "Show the link" : culprit === null ? "" : "Show it");
  byId("culprit").onclick = () => commands.inspect(link ? { link } : { relay: culprit });
}

export function showSelection(scene, commands) {
  byId("relay-detail").hidden = Boolean(scene.selection.link);
  byId("link-detail").hidden = !scene.selection.link;
  for (const show of scene.selection.link ? [showLink, showLoss] : [showRelay, showDrain]) show(scene, commands);
}

/** A fault or its cure. Only the emulator has either. */
function offer({ mesh, state }, label, what, event, commands) {
  const isFault = ["kill", "cut"].includes(event.do);
  write("selected-action", label);
  Object.assign(byId("selected-action"), {
    className: isFault ? "danger" : "",
    hidden: isFault ? !mesh.fault_buttons : !state.emulated,
    onclick: () => (isFault ? commands.inject(`${label} ${what}?`, event) : commands.act(event)),
  });
}

function serving(state, relay) {
  if (state.unsure.includes(relay)) return "not known";
  const layers = state.served[relay];
  return layers ? `${mbps(state.layers[layers - 1].mbps)} in ${counted(layers, "layer")}` : "no video";
}

function isCut(state, [a, b]) {
  return state.cut.some(([low, high]) => low === a && high === b);
}

/** Only of a link that counts as lossy. */
function lossOf(state, [a, b]) {
  return state.losses.find(([low, high]) => low === a && high === b)?.[2];
}

function showLink({ mesh, plan, state, selection: { link } }, commands) {
  const [a, b] = link.map((relay) => mesh.relays[relay]);
  const cut = isCut(state, link);
  const child = link.find((relay, end) => plan?.rows[relay].parent === link[1 - end]);
  const use = child === undefined
    ? "Not in the tree, though each end overhears the other."
    : `In the tree: it feeds ${counted(plan.rows[child].below + 1, "relay")}.`;
  const isKnown = state.link && String(mesh.links[state.link.position]) === String(link);
  const doubt = !isKnown || state.link.believed_cut === cut ? "" : ` The controllers believe that it is ${cut ? "up" : "cut"}.`;
  write("selected-kind", "Link");
  write("selected-name", `${a.id} – ${b.id}`);
  write("selected-facts", `${Math.round(Math.hypot(a.x - b.x, a.y - b.y))} m. ${cut ? "Cut." : use}${doubt}`);
  offer({ mesh, state }, cut ? "Mend" : "Cut", `the link from ${a.id} to ${b.id}`, { do: cut ? "mend" : "cut", links: [[a.id, b.id]] }, commands);
}

function showRelay({ mesh, plan, state, selection: { relay }, watched }, commands) {
  const [site, row, life] = [mesh.relays[relay], plan?.rows[relay], state.lives[relay] ?? "live"];
  const facts = [life === "live" ? `Serves ${serving(state, relay)}` : `It is ${life}`];
  if (state.relay?.position === relay && state.relay.believed_dead === (life === "live")) {
    facts.push(`the controllers ${life === "live" ? "" : "do not "}take it for dead`);
  }
  if (row?.slots.length) facts.push(`sends ${counted(row.slots.length, "layer")}`, `${counted(row.below, "relay")} below`);
  if (row?.parent != null) facts.push(`parent ${mesh.relays[row.parent].id}`);
  if (mesh.hops[relay]) facts.push(`${counted(mesh.hops[relay], "link")} from a gateway`);
  write("selected-kind", site.gateway ? "Gateway" : row?.role === "standby" ? "Standby relay" : "Relay");
  write("selected-name", site.id);
  write("selected-facts", facts.join(" · "));
  const [label, verb] = { paused: ["Resume", "resume"], dead: ["Restart", "restart"] }[life] ?? ["Kill", "kill"];
  offer({ mesh, state }, label, site.id, { do: verb, relays: [site.id], by_id: true }, commands);

  const points = mesh.pointsAt[relay].map((point) => [point, point === watched]);
  list("points", points, ([point, chosen]) =>
    make("button", { ariaPressed: chosen, onclick: () => commands.watch(point) }, `Watch ${mesh.access_points[point].id}`));
  const backhaul = mesh.backhaul.filter((ends) => ends.includes(relay)).map((ends) => [...ends].sort((a, b) => b - a));
  const links = [...mesh.standingLinks, ...backhaul].filter((link) => link.includes(relay)).map((link) => [link, relay, isCut(state, link), lossOf(state, link)]);
  list("links", links, ([link, , cut, loss]) => {
    const [other, isBackhaul] = [link[0] + link[1] - relay, link[0] > link[1]];
    const onclick = () => commands.inspect(isBackhaul ? { relay: other } : { link });
    const chip = make("button", { className: cut ? "cut" : "", onclick }, mesh.relays[other].id, isBackhaul ? " (backhaul)" : "");
    if (loss && !cut) chip.append(make("b", { style: `color: ${lossBand(loss).colour}` }, ` ${percent(loss)}`));
    return chip;
  });
  if (state.relay?.position !== relay) return;
  write("free-slots", state.relay.free_slots === null ? "" : `${state.relay.free_slots} of ${mesh.radio.slots} free`);
  drawSlots(byId("slots"), mesh, plan, relay, state.relay.interferers);
}

export function showHint({ mesh, state }, target, place) {
  const hint = byId("hint");
  hint.hidden = !target || !state;
  byId("map").classList.toggle("pointing", !hint.hidden);
  if (hint.hidden) return;
  const { relay, link } = target;
  const loss = link && lossOf(state, link);
  hint.textContent = link ? link.map((end) => mesh.relays[end].id).join(" – ") + (loss ? ` · loses ${percent(loss)}` : "") : [
    mesh.relays[relay].id,
    state.lives[relay] ?? serving(state, relay),
    counted(mesh.pointsAt[relay].length, "access point"),
  ].join(" · ");
  hint.style.left = `${Math.min(place[0] + 12, byId("map").clientWidth - hint.offsetWidth - 4)}px`;
  hint.style.top = `${place[1] + 14}px`;
}
