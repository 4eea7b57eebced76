// Lossy links: their colours, the list of the worst, and a link's own loss.

import { counted } from "./operator-paint.js";
import { byId, list, make, mbps, number, write } from "./operator-text.js";

// No layer has these colours, and each is drawn wider than the last.
export const LOSS_BANDS = [
  { from: 0.05, colour: "#f3b8ff" },
  { from: 0.1, colour: "#ee7bff" },
  { from: 0.205, colour: "#ff2bd1" },
];

export const lossBand = (loss) => LOSS_BANDS.findLast(({ from }) => loss >= from);
export const percent = (loss) => `${Number((100 * loss).toFixed(loss < 0.05 ? 1 : 0))}%`;

function costWords({ link: [a, b], each_way: [there, back], one_way: isOneWay, slots, access_points: points, viewers, mbps: got, asked_mbps: asked, costs }) {
  const who = `${counted(points, "access point")} and ${counted(viewers, "viewer")}`;
  const rate = got < asked ? `${Number(got.toFixed(2))} of the ${mbps(asked)} asked for, on average` : "all that is asked for";
  return [
    isOneWay && `From ${a} to ${b} it loses ${percent(there)}, and back ${percent(back)}.`,
    slots && `Its sender holds ${counted(slots, "slot")} in each frame for its repairs.`,
    points ? `Behind it, ${who} get ${rate}.` : "The tree feeds no access point through it.",
    costs && `The plan that was made for ${costs.links > 1 ? `it and ${counted(costs.links - 1, "other link")}` : "it"} takes up to ${mbps(costs.mbps)} from ${counted(costs.access_points, "access point")}.`,
  ].filter(Boolean).join(" ");
}

export function showLossyLinks({ state }, commands) {
  const more = state.losses.length - state.lossy_links.length;
  byId("lossy").hidden = !state.lossy_links.length;
  write("lossy-count", more > 0 ? `the worst ${state.lossy_links.length} of ${number(state.losses.length)}` : "");
  list("lossy-list", state.lossy_links.map(({ link, backhaul }) => [link, backhaul]), ([link, backhaul]) =>
    make("li", {}, make("button", { className: "link", onclick: () => commands.inspectLink(link) }, link.join(" – ") + (backhaul ? " (backhaul)" : "")),
      make("b"), make("p", { className: "quiet" })));
  state.lossy_links.forEach((cost, at) => {
    const [, loss, words] = byId("lossy-list").children[at].children;
    [loss.textContent, loss.style.color, words.textContent] = [percent(cost.loss), lossBand(cost.loss).colour, costWords(cost)];
  });
}

/** The controllers learn a loss from reports, so what they believe can lag what has been set. */
export function showLoss({ mesh, state, selection: { link } }, commands) {
  const known = state.link && String(mesh.links[state.link.position]) === String(link) ? state.link : null;
  const belief = known && (known.loss ? `The controllers believe that it loses ${percent(known.loss)}.` : "The controllers know of no loss.");
  const truth = known && state.emulated && known.true_loss !== known.loss && `It is set to lose ${percent(known.true_loss)}.`;
  write("link-loss", [belief, truth, known?.cost && costWords(known.cost)].filter(Boolean).join(" "));
  byId("loss-form").onsubmit = (event) => {
    event.preventDefault();
    const [rate, ends] = [byId("loss-percent").valueAsNumber / 100, link.map((relay) => mesh.relays[relay].id)];
    commands.inject(`Make the link from ${ends.join(" to ")} lose ${percent(rate)}?`, { do: "loss", rate, links: [ends] });
  };
}
