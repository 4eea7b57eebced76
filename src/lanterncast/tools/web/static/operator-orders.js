// The operator's standing orders: drained relays, and guarantees for access points.

import { counted } from "./operator-paint.js";
import { byId, list, make, mbps, write } from "./operator-text.js";

const MOST_NAMED = 12;

const named = (names) => names.slice(0, MOST_NAMED).join(", ") + (names.length > MOST_NAMED ? " and more" : "");
const strandedWords = (names) => `No other path leads to ${counted(names.length, "access point")}: ${named(names)}.`;
const leftOutWords = (names) => `The plan has no room for ${counted(names.length, "access point")}: ${named(names)}.`;

const detourWords = ({ darkened, awaited }) =>
  darkened.length ? `The way round brings no video to ${named(darkened)}.` : awaited.length ? `Waiting for ${named(awaited)} to say that the way round works.` : "";

function drainWords(drain) {
  const { is_off: off, safe_to_switch_off: safe, sends_nothing: idle } = drain;
  if (idle && !safe && !off) return `Drained, but do not switch it off. ${detourWords(drain)}`.trim();
  return off ? "Switched off for maintenance." : safe ? "Drained, and safe to switch off." : "Being drained. Do not switch it off yet.";
}

const guaranteeWords = ({ least_mbps: least, mbps: got, met, is_known }) =>
  `Guaranteed ${mbps(least)}, ${!is_known ? "but what it gets is not known" : got >= least ? "which is met" : `but it ${met ? "asks for only" : "gets"} ${mbps(got)}`}.`;

const waitingWords = ({ state, why }) =>
  state === "waiting" ? "waits for the controllers to store it." : `had to wait, and was ${state}${why && `: ${why}`}.`;

const takenBackWords = ({ darkened, is_answered: isAnswered, trouble }) =>
  `${!isAnswered ? "is being" : trouble ? "was to be" : "has been"} taken back, since its way round brought no video to ${named(darkened)}${trouble && `, but ${trouble}`}.`;

export function showOrders({ state, mayAct }, commands) {
  const orders = [
    ...state.drained.map((each) => [each.relay, drainWords(each), "Undrain", { do: "undrain", relays: [each.relay], by_id: true }, mayAct]),
    ...state.guarantees.map((each) => [each.ap, guaranteeWords(each), "Withdraw", { do: "guarantee", ap: each.ap, least_mbps: 0 }, mayAct]),
  ];
  orders.unshift(...state.waiting_orders.map((each) => [each.order, waitingWords(each)]), ...state.taken_back.map((each) => [each.order, takenBackWords(each)]));
  byId("orders").hidden = !orders.length && !state.removal;
  list("orders-list", orders, ([name, words, label, event, allowed]) =>
    make("p", {}, make("b", {}, name), ` ${words} `,
      label ? make("button", { className: "link", disabled: !allowed, onclick: () => commands.act(event) }, label) : ""));
  const { stranded_by_drains: stranded, left_out: leftOut } = state;
  const removal = state.removal && `Switch off nothing that the last change removed. ${detourWords(state.removal)}`;
  write("stranded", [stranded.length && strandedWords(stranded), leftOut.length && leftOutWords(leftOut), removal].filter(Boolean).join(" "));
  showReleases(state);
  showApplying(state);
}

function showReleases({ releases, format }) {
  byId("releases").hidden = !releases.length;
  list("releases-list", releases.map((each) => [each, format]), ([{ release, formats: [oldest, newest], refused, count, nodes }]) =>
    make("p", { className: refused ? "bad" : "" }, make("b", {}, release),
      ` on ${counted(count, "node")}, with ${oldest < newest ? `formats ${oldest} to ${newest}` : `format ${newest}`}.`,
      ` Format ${format} is in use${refused ? ", so it is refused" : ""}`,
      releases.length > 1 || refused ? `: ${nodes.join(", ")}${count > nodes.length ? " and more" : ""}.` : "."));
}

/** Which roofs still lack the site files that an `apply` has written. */
function showApplying({ applying }) {
  const due = Object.values(applying?.files_due ?? {});
  write("files-due", [
    applying?.trouble && `The last change is stored, but ${applying.trouble}.`,
    due.length && `Copy these from the page’s sites folder, and start or restart their roofs: ${named(due)}.`,
    applying?.proving && "What the last change removes stays in use until the new paths are seen to work.",
  ].filter(Boolean).join(" "));
  byId("applying").hidden = !byId("files-due").textContent;
}

export function showDrain({ mesh, state, mayAct, selection: { relay } }, commands) {
  const name = mesh.relays[relay].id;
  const drained = state.drained.find((each) => each.relay === name);
  const stranded = state.relay?.position === relay ? state.relay.stranded_by_drain : null;
  write("drain", drained ? "Undrain" : stranded?.length ? "Drain anyway" : "Drain");
  const paths = stranded?.length ? strandedWords(stranded) : stranded && !drained && "Everybody else has another path.";
  write("drain-facts", [drained && drainWords(drained), paths].filter(Boolean).join(" "));
  byId("drain").className = !drained && stranded?.length ? "danger" : "";
  byId("drain").disabled = !mayAct || !stranded;
  byId("drain").onclick = () => {
    if (!drained && stranded.length && !confirm(`${strandedWords(stranded)} They will go dark. Drain ${name} anyway?`)) return;
    commands.act(drained ? { do: "undrain", relays: [name], by_id: true } : { do: "drain", relays: [name], may_strand: stranded, take_back: !stranded.length });
  };
}

export function showGuarantee({ mesh, mayAct, watched }, commands) {
  byId("set-guarantee").disabled = !mayAct;
  byId("guarantee-form").onsubmit = (event) => {
    event.preventDefault();
    commands.act({ do: "guarantee", ap: mesh.access_points[watched].id, least_mbps: byId("least-mbps").valueAsNumber });
  };
}
