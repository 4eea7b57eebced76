// What the page asks for, and what it says about it. Both come from one list of limits, so the reason is the true one.
//
// `view` has the relay's `ladder` and last `status`, whether the show `hasEnded`, the `layers` being shown, and
// `limits`: the most layers that each of `chosen`, `saver`, `screen`, `device` and `link` allows.

export const mbpsAt = ({ ladder, status }, layers) => (status ? status.mbps[layers - 1] : ladder[layers - 1].mbps);

export const describe = (view, layers) => `${Number(mbpsAt(view, layers).toFixed(2))} Mbps`;

// What would be of use on a link that carried anything.
export function usefulLayers({ ladder, limits: { chosen, saver, screen, device } }) {
  return Math.max(1, Math.min(ladder.length, chosen || Math.min(saver, screen), device));
}

export const wantedLayers = (view) => Math.min(usefulLayers(view), view.limits.link);

export const NOT_REACHING = "The stream is not reaching this access point.";
export const ENDED = "The show has ended.";
const TOO_SLOW = "Your connection is too slow even for the lowest quality.";

function limit(view) {
  if (view.linkIsBelowBase) return TOO_SLOW;
  const { chosen, saver, device } = view.limits;
  const wanted = wantedLayers(view);
  const goal = chosen ? `the ${describe(view, chosen)} that you chose` : "more";
  if (view.layers < wanted && view.status.available < wanted) {
    if (view.status.ask !== "refused") return `Asking the mesh for ${describe(view, wanted)}.`;
    return chosen ? `The mesh has no room here for ${goal}.` : "The best that reaches this access point just now.";
  }
  if (wanted < usefulLayers(view) && !view.linkIsFull) return "Measuring your connection…";
  if (view.layers !== wanted) return `Changing to ${describe(view, wanted)}.`;
  if (wanted < usefulLayers(view)) return `Your connection is too slow for ${goal}.`;
  if (wanted === chosen) return "As you chose.";
  if (wanted === view.ladder.length) return "The best that is broadcast.";
  if (wanted === device) return `This device cannot decode ${goal}.`;
  return wanted === saver ? "Kept low because Data Saver is on." : "Chosen to suit your screen.";
}

export function reason(view) {
  const whole = view.ladder[view.layers - 1].mbps;
  const thinned = mbpsAt(view, view.layers) < whole - 1e-6;
  return limit(view) + (thinned ? ` Thinned from ${whole} Mbps to reach everyone.` : "");
}

export function notice(view) {
  if (view.hasEnded) return ENDED;
  if (!view.limits.device) return "This device could not decode the picture. It will try again.";
  if (!view.status) return view.ladder.length ? "Reconnecting…" : "Connecting…";
  if (view.blocked) return "Tap to play";
  if (!view.status.available) return NOT_REACHING;
  return view.linkIsBelowBase ? TOO_SLOW : "Waiting for a picture…";
}
