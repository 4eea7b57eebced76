// The operator's page: follows the run, keeps what is selected, and sends actions.

import { showAdding, tapped } from "./operator-adding.js";
import { CityMap } from "./operator-map.js";
import { showHealth, showPulse } from "./operator-health.js";
import { showLossyLinks } from "./operator-loss.js";
import { showNotices } from "./operator-notices.js";
import { showGuarantee, showOrders } from "./operator-orders.js";
import { showHint, showMesh, showSelection, showVitals, showWatched } from "./operator-panels.js";
import { Locked, get, post, unlock } from "./operator-requests.js";
import { showSources } from "./operator-sources.js";
import { byId, toast, write } from "./operator-text.js";

const POLL_MS = 250;
const LONGEST_POLL_MS = 1000;
const DOUBLE_CLICK_MS = 700;
const ONE_COLUMN = "(max-width: 1050px)";
const ENDED = { state: "ended", text: "The run has ended" };
const LOCKED = { state: "starting", text: "Locked" };
const LOST = { state: "failing", text: "Not connected" };

const scene = { mesh: null, plan: null, state: null, selection: {}, watched: null, draft: null, mayAct: false };
let map, acting, lost, isLocked, isChanging;
let wake = () => {};

const positionOf = (items, name) => items.findIndex(({ id }) => id === name);

const commands = {
  /** Every action's button is off until the answer has come and a double click is over. */
  async act(event, path = "/actions") {
    acting = true;
    render();
    const refusal = await post(path, event).catch(() => toast("The cluster did not answer."));
    if (refusal && event.do !== "apply") toast(refusal);
    wake();
    setTimeout(() => {
      acting = false;
      render();
    }, DOUBLE_CLICK_MS);
    return refusal;
  },

  /** Makes a fault, if the operator confirms it. */
  inject: (question, event) => confirm(`${question} Viewers may lose their picture.`) && commands.act(event),

  sketch(draft) {
    const opens = draft && !scene.draft;
    scene.draft = draft && { ...draft, refusal: "" };
    render();
    if (opens) byId(matchMedia(ONE_COLUMN).matches ? "chart-of-city" : "adding").scrollIntoView({ block: "start" });
  },

  /** Gives the `apply` that `edit` makes from the mesh in force. The draft stays until that has worked. */
  async change(edit) {
    const file = await get("/mesh").catch(() => toast("The cluster did not answer."));
    if (!file || acting) return;
    isChanging = true;
    const refusal = await commands.act(edit(file));
    isChanging &&= refusal === "";
    scene.draft = refusal === "" ? null : scene.draft && { ...scene.draft, refusal };
    render();
  },

  /** Leaves the video where it is, so that one can watch below a relay while killing it. */
  inspect(selection, panel = "inspect") {
    if (selection.link?.[0] > selection.link?.[1]) selection = { relay: selection.link[0] }; // Backhaul has no panel.
    scene.selection = selection;
    map.camera.reveal(scene.mesh.relays[selection.relay ?? selection.link[0]]);
    render();
    if (selection.link || matchMedia(ONE_COLUMN).matches) byId(panel).scrollIntoView({ block: "nearest" });
    wake();
  },

  watch(point) {
    scene.watched = point;
    history.replaceState(null, "", `#${encodeURIComponent(scene.mesh.access_points[point].id)}`);
    commands.inspect({ relay: scene.mesh.access_points[point].relay }, "watch");
  },

  watchNamed: (name) => commands.watch(positionOf(scene.mesh.access_points, name)),
  inspectNamed: (name) => commands.inspect({ relay: positionOf(scene.mesh.relays, name) }),
  inspectLink: (names) => commands.inspect({ link: names.map((name) => positionOf(scene.mesh.relays, name)) }),
};

function render() {
  const { state } = scene;
  showPulse(state?.ended ? ENDED : isLocked ? LOCKED : lost || !state ? LOST : state.health);
  byId("locked").hidden = !isLocked;
  const silence = lost && !isLocked ? "The run does not answer: it has ended, or cannot be reached. " : "";
  write("staleness", state?.ended ? "The run has ended. This is how it stood; its report has the final figures."
    : silence + (lost && state ? "This is how it last stood." : ""));
  document.body.classList.toggle("stale", Boolean(lost || state?.ended));
  if (!state) return;
  document.body.classList.toggle("by-belief", !state.emulated);
  document.body.classList.toggle("only-looks", !scene.mesh.takes_orders);
  scene.mayAct = scene.mesh.takes_orders && state.ready && !state.ended && !lost && !acting;
  showVitals(scene, commands);
  showHealth(scene, commands);
  showWatched(scene, commands);
  showSources(scene, commands);
  showSelection(scene, commands);
  showLossyLinks(scene, commands);
  showOrders(scene, commands);
  showNotices(scene, commands);
  showAdding(scene, commands);
  showGuarantee(scene, commands);
  map.show(scene);
}

function find(text) {
  const lower = text.toLowerCase();
  for (const fits of [(id) => id === text, (id) => id.toLowerCase() === lower, (id) => id.toLowerCase().includes(lower)]) {
    const relay = scene.mesh.standing.find((each) => fits(scene.mesh.relays[each].id)) ?? -1;
    const point = scene.mesh.access_points.findIndex(({ id }) => fits(id));
    if (relay >= 0) commands.inspect({ relay });
    else if (point >= 0) commands.watch(point);
    if (relay >= 0 || point >= 0) return true;
  }
  return false;
}

/** The access point that the address names after its #, or null. */
function addressed() {
  let name = location.hash.slice(1);
  try {
    name = decodeURIComponent(name);
  } catch {
    // A bare % was typed, and stands for itself.
  }
  const point = positionOf(scene.mesh.access_points, name);
  if (name && point < 0) toast(`No access point is called “${name}”.`);
  return point < 0 ? null : point;
}

function showNotFound(text) {
  byId("find").ariaInvalid = Boolean(text);
  write("not-found", text && `No relay or access point has “${text}” in its name.`);
}

/** What has been taken down keeps its number, and is not shown. */
async function getMesh() {
  const mesh = await get("/page/mesh");
  const [relays, links] = [new Set(mesh.retired), new Set(mesh.retired_links)];
  mesh.standing = [...mesh.relays.keys()].filter((relay) => !relays.has(relay));
  mesh.standingLinks = mesh.links.filter((_, position) => !links.has(position));
  mesh.pointsAt = mesh.relays.map(() => []);
  mesh.access_points.forEach(({ relay }, point) => mesh.pointsAt[relay].push(point));
  return mesh;
}

/** After an `apply`, the video, the camera and the credential stay. A roof that this page added is selected. */
function takeMesh(mesh) {
  const { mesh: before, selection: { relay, link } } = scene;
  const watched = positionOf(mesh.access_points, before.access_points[scene.watched]?.id);
  Object.assign(scene, { mesh, watched: watched < 0 ? mesh.opens_on : watched });
  const stands = link ? mesh.standingLinks.some((each) => String(each) === String(link)) : mesh.standing.includes(relay);
  if (isChanging && mesh.relays.length > before.relays.length) scene.selection = { relay: mesh.standing.at(-1) };
  else if (!stands) scene.selection = { relay: mesh.access_points[scene.watched]?.relay ?? mesh.standing[0] };
  isChanging = false;
  showMesh(mesh);
}

function open(mesh) {
  scene.mesh = mesh;
  if (mesh.access_points.length) scene.watched = addressed() ?? mesh.opens_on;
  scene.selection = { relay: mesh.access_points[scene.watched]?.relay ?? 0 };
  showMesh(mesh);
  map = new CityMap(byId("map"), mesh, {
    picked(target, place) {
      if (scene.draft) commands.sketch(tapped(scene, target?.relay, place, map.typicalLinkM));
      else if (target) commands.inspect(target);
    },
    hovered: (target, place) => showHint(scene, target, place),
  });
  map.camera.fitBulk(mesh.relays[scene.selection.relay]);

  byId("kill-leader").onclick = () => commands.inject("Kill the leading controller?", { do: "kill", controllers: ["leader"] });
  byId("kill-busiest").onclick = () => commands.inject("Kill the busiest relay?", { do: "kill", relays: ["busiest"] });
  byId("zoom-in").onclick = () => map.camera.zoom(1.6);
  byId("zoom-out").onclick = () => map.camera.zoom(1 / 1.6);
  byId("zoom-fit").onclick = () => map.camera.fit();
  byId("explain").onclick = () => byId("glossary").showModal();
  byId("find").oninput = () => showNotFound("");
  byId("find").onkeydown = ({ key, target }) => {
    const text = target.value.trim();
    if (key === "Enter" && text) showNotFound(find(text) ? "" : text);
  };
  addEventListener("hashchange", () => {
    const point = addressed();
    if (point !== null) commands.watch(point);
  });
}

async function refresh() {
  if (!scene.mesh) open(await getMesh());
  const query = new URLSearchParams({ run: scene.mesh.run, edition: scene.mesh.edition });
  if (scene.selection.relay !== undefined) query.set("relay", scene.selection.relay);
  else query.set("link", scene.mesh.links.findIndex(([a, b]) => a === scene.selection.link[0] && b === scene.selection.link[1]));
  if (scene.watched !== null) query.set("access_point", scene.watched);
  let [mesh, plan, state] = [scene.mesh, scene.plan, await get(`/page/state?${query}`)];
  while (state.another_mesh) {
    mesh = await getMesh();
    state = await get(`/page/state?${new URLSearchParams({ run: scene.mesh.run, edition: mesh.edition })}`);
  }
  if (state.another_run) return location.reload();
  if (mesh !== scene.mesh || state.plan_epoch !== (plan?.epoch ?? 0)) plan = await get("/page/plan");
  if (plan && plan.rows.length !== mesh.relays.length) return; // The mesh has grown meanwhile.
  if (mesh !== scene.mesh) takeMesh(mesh);
  Object.assign(scene, { plan, state });
}

byId("ask-to-unlock").onclick = () => unlock().then(() => wake());

for (;;) {
  const woken = new Promise((resolve) => (wake = resolve));
  try {
    if (!document.hidden || !scene.state) await refresh();
    lost = isLocked = false;
  } catch (error) {
    [lost, isLocked] = [true, error instanceof Locked];
    if (!isLocked) console.warn(error);
  }
  if (lost || scene.state) render();
  if (isLocked) {
    if (!(await unlock())) await woken;
    continue;
  }
  // A look costs both ends in proportion to the city, so one of over 1,000 relays gets fewer.
  const waitMs = Math.min(POLL_MS * Math.max(1, (scene.mesh?.relays.length ?? 0) / 1000), LONGEST_POLL_MS);
  await Promise.race([woken, new Promise((resolve) => setTimeout(resolve, waitMs))]);
}
