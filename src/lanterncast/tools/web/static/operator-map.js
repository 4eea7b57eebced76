// The map. It is drawn only when something has changed. While the camera moves over a big mesh, the last
// drawing is slid and scaled instead, which costs the same for any number of relays.

import { Camera } from "./operator-camera.js";
import { LOSS_BANDS, lossBand } from "./operator-loss.js";
import { BAD, INK, NIGHT, QUIET, UNREACHABLE, freshPen, layerColour } from "./operator-paint.js";

const MOST_LABELS = 70;
const MOST_DRAWN_IN_MOTION = 300;
const AT_REST_MS = 120;
const MOST_LOSSES_DRAWN = 500;

export class CityMap {
  #scene = { plan: null, state: null, selection: {}, watched: null };
  #asked = false;
  #key = "";
  #still = null;
  #backdrop = {};
  #resting = 0;

  /** `picked` and `hovered` get `{relay}`, `{link: [a, b]}` or null, and the place. */
  constructor(canvas, mesh, { picked, hovered }) {
    Object.assign(this, { canvas, mesh });
    this.colours = [BAD, ...mesh.layers.map((_, layer) => layerColour(layer + 1, mesh.layers.length))];
    const metres = ([a, b]) => Math.hypot(mesh.relays[a].x - mesh.relays[b].x, mesh.relays[a].y - mesh.relays[b].y);
    this.typicalLinkM = mesh.links.map(metres).sort((a, b) => a - b)[mesh.links.length >> 1] || 300;
    this.camera = new Camera(canvas, mesh.relays, {
      moved: () => this.#move(),
      tapped: (x, y, touch) => picked(this.#at(x, y, touch ? 20 : 9), this.camera.placeAt(x, y)),
      hovered: (place) => hovered(place && this.#at(...place, 9), place),
    });
  }

  show(scene) {
    const { mesh, plan, state, selection, watched, draft } = (this.#scene = scene);
    if (mesh !== this.mesh) [this.mesh, this.camera.sites, this.#backdrop] = [mesh, mesh.relays, {}];
    const key = JSON.stringify(
      [mesh.edition, draft, plan?.epoch, state.served, state.lives, state.cut, state.losses, state.unreachable, state.unsure, state.relay, selection, watched]);
    if (key !== this.#key) this.#redraw();
    this.#key = key;
  }

  #move() {
    if (this.#still && this.mesh.relays.length > MOST_DRAWN_IN_MOTION) {
      clearTimeout(this.#resting);
      this.#resting = setTimeout(() => {
        this.#resting = 0;
        this.#redraw();
      }, AT_REST_MS);
    }
    this.#redraw();
  }

  #redraw() {
    if (this.#asked) return;
    this.#asked = true;
    requestAnimationFrame(() => {
      this.#asked = false;
      if (this.#resting) this.#slide();
      else if (this.#scene.state) this.#draw();
    });
  }

  #at(x, y, reach) {
    const places = this.mesh.relays.map((site) => this.camera.project(site));
    const nearest = (items, distance, within) => {
      let best = -1;
      items.forEach((item, at) => {
        const away = distance(item);
        if (away < within) [best, within] = [at, away];
      });
      return best;
    };
    const { standing, standingLinks } = this.mesh;
    const relay = nearest(standing, (each) => Math.hypot(places[each][0] - x, places[each][1] - y), reach);
    if (relay >= 0) return { relay: standing[relay] };
    const link = nearest(standingLinks, ([a, b]) => distanceToSegment(x, y, places[a], places[b]), reach / 2);
    return link >= 0 ? { link: standingLinks[link] } : null;
  }

  #slide() {
    const { left, top, scale, width, height } = this.#still;
    const picture = (this.#still.picture ??= copyOf(this.canvas));
    const growth = this.camera.scale / scale;
    const { pen } = freshPen(this.canvas);
    pen.drawImage(picture, this.camera.left - left * growth, this.camera.top - top * growth, width * growth, height * growth);
  }

  #draw() {
    const { pen, width, height } = freshPen(this.canvas);
    const places = this.mesh.relays.map((site) => this.camera.project(site));
    const size = Math.min(5, Math.max(1.2, 0.42 * Math.sqrt(this.typicalLinkM * this.camera.scale)));
    const brush = new Brush(pen, places, width, height);
    this.#drawLinks(brush);
    this.#drawInterferers(brush, size);
    if (this.#scene.plan) this.#drawTree(brush, size);
    this.#drawPath(brush, size);
    this.#drawLosses(brush, size);
    this.#drawRelays(brush, size);
    this.#drawFailures(brush, size);
    this.#drawLabels(brush, size);
    if (this.#scene.draft) this.#drawDraft(brush, size);
    this.#drawScale(pen, width);
    this.#still = { left: this.camera.left, top: this.camera.top, scale: this.camera.scale, width, height };
  }

  /** These are most of the lines, and change only with the camera. */
  #drawLinks(brush) {
    const { camera, canvas } = this;
    const view = String([camera.left, camera.top, camera.scale, canvas.width, canvas.height]);
    if (view === this.#backdrop.view) return brush.pen.drawImage(this.#backdrop.picture, 0, 0, brush.width, brush.height);
    brush.lines(this.mesh.standingLinks, "#7f9cff", 1, 0.09);
    brush.lines(this.mesh.backhaul, INK, 1.5, 0.7, [9, 4, 1, 4]);
    if (canvas.width && canvas.height) this.#backdrop = { view, picture: copyOf(canvas) };
  }

  #drawInterferers(brush, size) {
    const { selection, state } = this.#scene;
    if (selection.relay === undefined || state.relay?.position !== selection.relay) return;
    brush.dots([selection.relay], this.mesh.radio.interference_m * this.camera.scale, "#7f9cff", 0.05);
    brush.dots(state.relay.interferers, size * 2.3, "#7f9cff", 0.2);
  }

  #drawTree(brush, size) {
    const { plan: { rows }, state } = this.#scene;
    const byLayers = () => this.colours.map(() => []);
    const [trunks, twigs, spares, idle] = [byLayers(), byLayers(), [], []];
    rows.forEach(({ parent, role, receives }, relay) => {
      if (parent === null) return;
      const flowing = Math.min(receives, state.served[relay], state.served[parent]);
      if (!flowing) idle.push([parent, relay]);
      else if (role === "standby") spares.push([parent, relay]);
      else (role === "sender" ? trunks : twigs)[flowing].push([parent, relay]);
    });
    brush.lines(idle, UNREACHABLE, 1, 0.8);
    brush.lines(spares, QUIET, 1, 0.55, [2, 3]);
    this.colours.forEach((colour, layers) => {
      brush.lines(twigs[layers], colour, Math.max(0.6, size * 0.3), 0.4);
      brush.lines(trunks[layers], colour, size * 3, 0.1);
      brush.lines(trunks[layers], colour, size * 0.85, 0.95);
    });
  }

  /** The way down the tree to the access point being watched, and the selected link. */
  #drawPath(brush, size) {
    const { plan, watched, selection } = this.#scene;
    const path = [];
    let relay = this.mesh.access_points[watched]?.relay;
    while (plan?.rows[relay]?.parent != null && path.length < plan.rows.length) {
      path.push([relay, (relay = plan.rows[relay].parent)]);
    }
    brush.lines(path, "#fff", size * 3.6, 0.2);
    if (selection.link) brush.lines([selection.link], "#fff", size + 1, 1);
  }

  /** Those of the tree stand out, since the rest carry little. Of very many in sight, only the worst are drawn. */
  #drawLosses(brush, size) {
    const { plan, state } = this.#scene;
    const inTree = ([a, b]) => plan?.rows[a].parent === b || plan?.rows[b].parent === a;
    const worst = state.losses.filter(([a, b]) => brush.inSight(a, b))
      .sort((one, other) => inTree(other) - inTree(one) || other[2] - one[2]).slice(0, MOST_LOSSES_DRAWN);
    LOSS_BANDS.forEach((band, at) => {
      const links = worst.filter(([, , loss]) => lossBand(loss) === band);
      const alpha = Math.max(0.2, 1 - state.losses.length / 200);
      brush.lines(links.filter((link) => !inTree(link)), band.colour, size * (0.5 + 0.2 * at), alpha);
      brush.lines(links.filter(inTree), band.colour, size * (0.8 + 0.3 * at), 1);
    });
  }

  #drawRelays(brush, size) {
    const { plan, state } = this.#scene;
    const unreachable = new Set([...state.unreachable, ...state.unsure]);
    const groups = new Map();
    this.mesh.standing.forEach((relay) => {
      if (state.lives[relay] || this.mesh.relays[relay].gateway) return;
      const unlit = unreachable.has(relay) || (!state.ready && !state.served[relay]);
      const style = `${unlit ? UNREACHABLE : this.colours[state.served[relay]]}|${plan?.rows[relay].role}`;
      (groups.get(style) ?? groups.set(style, []).get(style)).push(relay);
    });
    for (const [style, relays] of groups) {
      const [colour, role] = style.split("|");
      if (colour === BAD) brush.dots(relays, size * 2.8, BAD, 0.25);
      brush.dots(relays, size * (role === "sender" || role === "standby" ? 1.45 : 0.9), colour);
      if (role === "standby") brush.dots(relays, size * 0.9, NIGHT);
    }
    const gateways = this.mesh.standing.filter((r) => this.mesh.relays[r].gateway && !state.lives[r]);
    brush.dots(gateways, size * 3 + 6, "#fff", 0.13);
    brush.diamonds(gateways, size * 2 + 4, NIGHT);
    brush.diamonds(gateways, size * 2 + 2, "#fff");
  }

  #drawFailures(brush, size) {
    const { lives, cut } = this.#scene.state;
    const relays = Object.keys(lives).map(Number);
    brush.lines(cut, BAD, 2, 1, [4, 3]);
    brush.dots(relays, size * 2 + 8, BAD, 0.2);
    const middle = ([a, b]) => brush.places[a].map((value, axis) => (value + brush.places[b][axis]) / 2);
    brush.crosses([...relays.map((relay) => brush.places[relay]), ...cut.map(middle)], size + 2.5, BAD);
  }

  #drawLabels(brush, size) {
    const { selection, watched } = this.#scene;
    const inSight = this.mesh.standing.filter((relay) => brush.inSight(relay, relay));
    const roomy = this.typicalLinkM * this.camera.scale > 130 && inSight.length <= MOST_LABELS;
    if (roomy) for (const relay of inSight) brush.label(relay, this.mesh.relays[relay].id, size * 2.4, QUIET);
    const point = this.mesh.access_points[watched];
    if (selection.relay !== undefined) brush.ring(selection.relay, size * 2 + 4, "#fff");
    if (point) brush.flag(point.relay, `▶ ${point.id}`, size * 2 + 8);
  }

  #drawDraft(brush, size) {
    const { place, relays } = this.#scene.draft;
    const hub = place ? brush.places.push(this.camera.project(place)) - 1 : relays[0];
    brush.lines(relays.map((relay) => [hub, relay]), "#fff", 2, 1, [5, 5]);
    for (const relay of relays) brush.ring(relay, size * 2 + 7, "#fff");
    if (place) brush.dots([hub], size + 4, "#fff");
  }

  #drawScale(pen, width) {
    const most = 110 / this.camera.scale;
    const power = 10 ** Math.floor(Math.log10(most));
    const metres = [5, 2, 1].map((step) => step * power).find((length) => length <= most);
    const pixels = metres * this.camera.scale;
    Object.assign(pen, { fillStyle: QUIET, globalAlpha: 1, textAlign: "right" });
    pen.fillRect(width - 16 - pixels, 74, pixels, 1);
    pen.fillText(metres >= 1000 ? `${metres / 1000} km` : `${metres} m`, width - 16, 66);
  }
}

/** Draws many relays or links in one style at once, and skips those out of sight. */
class Brush {
  constructor(pen, places, width, height) {
    Object.assign(this, { pen, places, width, height });
    Object.assign(pen, { lineCap: "round", lineJoin: "round" });
  }

  inSight(a, b, margin = 0) {
    const [[ax, ay], [bx, by]] = [this.places[a], this.places[b]];
    return Math.max(ax, bx) >= -margin && Math.min(ax, bx) <= this.width + margin
      && Math.max(ay, by) >= -margin && Math.min(ay, by) <= this.height + margin;
  }

  lines(links, colour, lineWidth, alpha, dashes = []) {
    this.pen.beginPath();
    for (const [a, b] of links) {
      if (!this.inSight(a, b, lineWidth)) continue;
      this.pen.moveTo(...this.places[a]);
      this.pen.lineTo(...this.places[b]);
    }
    this.#stroke(colour, lineWidth, alpha, dashes);
  }

  dots(relays, radius, colour, alpha = 1) {
    this.pen.beginPath();
    for (const relay of relays) {
      if (!this.inSight(relay, relay, radius)) continue;
      const [x, y] = this.places[relay];
      this.pen.moveTo(x + radius, y);
      this.pen.arc(x, y, radius, 0, 2 * Math.PI);
    }
    this.#fill(colour, alpha);
  }

  diamonds(relays, radius, colour) {
    this.pen.beginPath();
    for (const [x, y] of relays.map((relay) => this.places[relay])) {
      this.pen.moveTo(x, y - radius);
      for (const corner of [[x + radius, y], [x, y + radius], [x - radius, y]]) this.pen.lineTo(...corner);
    }
    this.#fill(colour, 1);
  }

  crosses(places, arm, colour) {
    this.pen.beginPath();
    for (const [x, y] of places) {
      for (const slope of [1, -1]) {
        this.pen.moveTo(x - arm, y - arm * slope);
        this.pen.lineTo(x + arm, y + arm * slope);
      }
    }
    this.#stroke(NIGHT, 5);
    this.#stroke(colour, 2.2);
  }

  ring(relay, radius, colour) {
    this.pen.beginPath();
    this.pen.arc(...this.places[relay], radius, 0, 2 * Math.PI);
    this.#stroke(colour, 1.6);
  }

  label(relay, text, offset, colour) {
    const [x, y] = this.places[relay];
    Object.assign(this.pen, { fillStyle: colour, globalAlpha: 1, textAlign: "left" });
    this.pen.fillText(shortened(text), x + offset, y);
  }

  flag(relay, text, offset) {
    if (!this.inSight(relay, relay)) return;
    const [x, y] = this.places[relay];
    const width = this.pen.measureText(shortened(text)).width + 14;
    const left = Math.max(2, Math.min(x - width / 2, this.width - width - 2));
    const top = y < 90 ? y + offset : y - offset - 19;
    this.pen.beginPath();
    this.pen.roundRect(left, top, width, 19, 5);
    this.#fill(INK, 1);
    Object.assign(this.pen, { fillStyle: NIGHT, textAlign: "left" });
    this.pen.fillText(shortened(text), left + 7, top + 10);
  }

  #stroke(strokeStyle, lineWidth, globalAlpha = 1, dashes = []) {
    Object.assign(this.pen, { strokeStyle, lineWidth, globalAlpha });
    this.pen.setLineDash(dashes);
    this.pen.stroke();
  }

  #fill(fillStyle, globalAlpha) {
    Object.assign(this.pen, { fillStyle, globalAlpha });
    this.pen.fill();
  }
}

function copyOf(canvas) {
  const copy = new OffscreenCanvas(canvas.width, canvas.height);
  copy.getContext("2d").drawImage(canvas, 0, 0);
  return copy;
}

function shortened(text) {
  return text.length > 28 ? `${text.slice(0, 27)}…` : text;
}

function distanceToSegment(x, y, [ax, ay], [bx, by]) {
  const [across, down] = [bx - ax, by - ay];
  const share = Math.min(1, Math.max(0, ((x - ax) * across + (y - ay) * down) / (across ** 2 + down ** 2 || 1)));
  return Math.hypot(ax + share * across - x, ay + share * down - y);
}
