// What the page asks for, and what it says about it. Both come from one list of limits, so the reason is the true one.
//
// `view` has the relay's `ladder` and last `status`, when it last `answeredAt`, whether the show `hasEnded`, the `layers`
// being shown, and `limits`: the most layers that each of `chosen`, `saver`, `screen`, `device` and `link` allows. It
// `isSoundOnly` while the page takes no picture.

import { say } from "./viewer-language.js";

const AWAY_MS = 30000;

// Only a relay can say that the show has ended, and it goes with the show. A page that missed that cannot be sure.
export const whileAway = (key, answeredAt) => (performance.now() - answeredAt > AWAY_MS ? "no_answer" : key);

export const mbpsAt = ({ ladder, status }, layers) => (status ? status.mbps[layers - 1] : ladder[layers - 1].mbps);

export const describe = (view, layers) => `${Number(mbpsAt(view, layers).toFixed(2))} Mbps`;

// What would be of use on a link that carried anything.
export function usefulLayers({ ladder, limits: { chosen, saver, screen, device } }) {
  return Math.max(1, Math.min(ladder.length, chosen || Math.min(saver, screen), device));
}

export const wantedLayers = (view) => Math.min(usefulLayers(view), view.limits.link);

function limit(view) {
  const { chosen, saver, device } = view.limits;
  const wanted = wantedLayers(view);
  const rate = describe(view, wanted);
  const ofGoal = (forChosen, forMore) => (chosen ? say(forChosen, { rate: describe(view, chosen) }) : say(forMore));
  if (view.layers < wanted && view.status.available < wanted) {
    return view.status.ask === "refused" ? ofGoal("no_room", "best_here") : say("asking", { rate });
  }
  if (wanted < usefulLayers(view) && !view.linkIsFull) return say("measuring");
  if (view.layers !== wanted) return say("changing", { rate });
  if (wanted < usefulLayers(view)) return ofGoal("slow_for_chosen", "slow_for_more");
  if (wanted === chosen) return say("as_chosen");
  if (wanted === view.ladder.length) return say("best");
  if (wanted === device) return ofGoal("device_for_chosen", "device_for_more");
  return say(wanted === saver ? "saver" : "screen");
}

export function reason(view) {
  const whole = view.ladder[view.layers - 1].mbps;
  const thinned = mbpsAt(view, view.layers) < whole - 1e-6;
  return limit(view) + (thinned ? ` ${say("thinned", { rate: `${whole} Mbps` })}` : "");
}

// The key of the phrase that says why there is no picture.
export function whyNoPicture(view) {
  if (view.hasEnded) return "ended";
  if (!view.limits.device) return "undecoded";
  if (!view.status) return whileAway(view.ladder.length ? "reconnecting" : "connecting", view.answeredAt);
  if (view.blocked) return "tap";
  if (!view.status.available) return "not_reaching";
  if (view.isSoundOnly) return view.choseSoundOnly ? "sound_only" : "too_slow";
  return "waiting";
}
