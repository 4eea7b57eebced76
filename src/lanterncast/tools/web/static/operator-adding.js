// Adding an access point, a link or a roof: a draft is made by tapping the map, and sent as an `apply`.

import { counted } from "./operator-paint.js";
import { byId, list, make, write } from "./operator-text.js";

const REACH = 1.4; // of the typical link
const MOST_OFFERED_LINKS = 4;
const ROOFS_NEEDED = { "access point": 1, link: 2 };

/** `relays` are the chosen roofs: an access point's, a link's two, or those that a new roof is linked to. */
export const newDraft = (kind, { relay }) => ({ kind, place: null, relays: kind === "roof" || relay === undefined ? [] : [relay] });

/** A new roof's first tap places it, however near another, and links it to the nearest. */
export function tapped({ mesh, draft }, relay, place, typicalLinkM) {
  if (draft.kind === "roof" && (!draft.place || relay === undefined)) {
    const metres = (other) => Math.hypot(mesh.relays[other].x - place.x, mesh.relays[other].y - place.y);
    const nearest = mesh.standing.toSorted((a, b) => metres(a) - metres(b)).slice(0, MOST_OFFERED_LINKS);
    return { ...draft, place, relays: nearest.filter((other, at) => !at || metres(other) <= REACH * typicalLinkM) };
  }
  if (relay === undefined) return draft;
  const others = draft.relays.filter((other) => other !== relay);
  const isDropped = draft.kind === "roof" && others.length < draft.relays.length;
  return { ...draft, relays: isDropped ? others : [...others, relay].slice(-(ROOFS_NEEDED[draft.kind] ?? 0)) };
}

function advice({ kind, place, relays }, mesh) {
  if (kind === "access point") return relays.length ? [true, "It is cabled to this roof. Tap the map for another."] : [false, "Tap its roof on the map."];
  if (kind === "roof") {
    if (!place) return [false, "Tap the map where it stands."];
    return [relays.length || byId("new-gateway").checked, `It has ${counted(relays.length, "link")}. Tap a roof to link or unlink it, or an empty place to move.`];
  }
  if (relays.length < 2) return [false, `Tap ${relays.length ? "the roof at its other end" : "its two roofs"} on the map.`];
  if ((isOverIp(mesh) ? mesh.backhaul : mesh.standingLinks).some((link) => link.every((end) => relays.includes(end)))) return [false, "Those two are linked already."];
  const [a, b] = relays.map((relay) => mesh.relays[relay]);
  return [true, `It is ${Math.round(Math.hypot(a.x - b.x, a.y - b.y))} m long.`];
}

/** In a mesh that has only backhaul, so has whatever is added. */
const isOverIp = (mesh) => !mesh.links.length && mesh.backhaul.length > 0;

/** The `apply` of the mesh `file` with the draft in it. */
function withDraft(file, { kind, place, relays }, mesh, emulated) {
  const [id, roofs] = [byId("new-name").value.trim(), relays.map((relay) => mesh.relays[relay].id)];
  const join = (ends) => isOverIp(mesh) ? file.backhaul.push({ ends, mbps: byId("new-mbps").valueAsNumber }) : file.links.push(ends);
  if (kind === "link") join(roofs);
  if (kind === "roof") {
    file.relays.push({ id, x: Math.round(place.x), y: Math.round(place.y), gateway: byId("new-gateway").checked });
    for (const roof of roofs) join([roof, id]);
  }
  if (kind === "access point" || (kind === "roof" && byId("new-served").checked)) {
    file.access_points.push({ id, relay: kind === "roof" ? id : roofs[0], asks: byId("new-asks").valueAsNumber });
  }
  const address = kind === "roof" && isOverIp(mesh) && !emulated && byId("new-address").value.trim();
  return { do: "apply", mesh: file, ...(address && { addresses: `${id} ${address}` }) };
}

export function showAdding({ mesh, state, draft, mayAct, selection }, commands) {
  for (const button of byId("add").querySelectorAll("button")) {
    const isOpen = draft?.kind === button.value;
    Object.assign(button, { disabled: !mayAct, ariaPressed: isOpen });
    button.onclick = () => {
      byId("add-form").reset();
      commands.sketch(isOpen ? null : newDraft(button.value, selection));
    };
  }
  byId("adding").hidden = !draft;
  if (!draft) return;
  const [isWhole, words] = advice(draft, mesh);
  write("adding-kind", `New ${draft.kind}`);
  write("adding-advice", words);
  write("adding-refusal", draft.refusal ?? "");
  list("adding-roofs", draft.relays.map((relay) => [relay, draft]), ([relay]) => make("button", {
    type: "button",
    ariaLabel: `Leave out ${mesh.relays[relay].id}`,
    onclick: () => commands.sketch({ ...draft, relays: draft.relays.filter((other) => other !== relay) }),
  }, `${mesh.relays[relay].id} ×`));
  byId("new-named").hidden = byId("new-named").disabled = draft.kind === "link";
  byId("new-roof").hidden = draft.kind !== "roof";
  byId("new-backhaul").hidden = byId("new-backhaul").disabled = draft.kind === "access point" || !isOverIp(mesh);
  byId("new-addressed").hidden = draft.kind !== "roof" || state.emulated;
  byId("new-asks").max = byId("new-asks").defaultValue = mesh.layers.length;
  byId("add-it").disabled = !(mayAct && isWhole);
  byId("add-nothing").onclick = () => commands.sketch(null);
  byId("add-form").onsubmit = (event) => {
    event.preventDefault();
    commands.change((file) => withDraft(file, draft, mesh, state.emulated));
  };
}
