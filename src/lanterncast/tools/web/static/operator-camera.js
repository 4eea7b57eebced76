// Which part of the city a canvas shows, moved by dragging, the wheel and two fingers.

const MARGIN = { side: 24, top: 54, bottom: 48 };
const NARROW_PX = 620;
const OUTLYING_SHARE = 0.1;
const DRAG_PX = 5;

export class Camera {
  #fingers = new Map();
  #travelled = 0;
  #framed = null;

  /** `moved()` is called after each change, `tapped(x, y, touch)` for a press that was no drag. */
  constructor(canvas, sites, { moved, tapped, hovered }) {
    Object.assign(this, { canvas, sites, moved });
    this.fit();
    new ResizeObserver(() => (this.#framed ? this.fit(this.#framed) : moved())).observe(canvas);

    canvas.addEventListener("wheel", (event) => {
      event.preventDefault();
      const pixels = event.deltaY * (event.deltaMode ? 30 : 1);
      this.zoom(Math.exp(-pixels / 450), event.offsetX, event.offsetY);
    }, { passive: false });
    canvas.addEventListener("pointerdown", (event) => {
      if (event.button) return;
      canvas.setPointerCapture(event.pointerId);
      this.#travelled = this.#fingers.size ? Infinity : 0;
      this.#fingers.set(event.pointerId, [event.offsetX, event.offsetY]);
    });
    canvas.addEventListener("pointermove", (event) => {
      if (this.#fingers.has(event.pointerId)) this.#drag(event);
      hovered(this.#fingers.size ? null : [event.offsetX, event.offsetY]);
    });
    canvas.addEventListener("pointerup", (event) => {
      if (this.#fingers.delete(event.pointerId) && this.#travelled < DRAG_PX) {
        tapped(event.offsetX, event.offsetY, event.pointerType === "touch");
      }
    });
    canvas.addEventListener("pointercancel", (event) => this.#fingers.delete(event.pointerId));
    canvas.addEventListener("pointerleave", () => hovered(null));
  }

  /** Where a place in the city falls on the canvas. North is up. */
  project({ x, y }) {
    return [this.left + x * this.scale, this.top - y * this.scale];
  }

  placeAt(across, down) {
    return { x: (across - this.left) / this.scale, y: (this.top - down) / this.scale };
  }

  /** Frames `sites`, now and whenever the canvas changes size. */
  fit(sites = this.sites) {
    const margin = this.canvas.clientWidth < NARROW_PX ? { ...MARGIN, top: 104, bottom: 88 } : MARGIN;
    const width = Math.max(1, this.canvas.clientWidth - 2 * margin.side);
    const height = Math.max(1, this.canvas.clientHeight - margin.top - margin.bottom);
    const scaleFor = ({ x, y }) => Math.min(width / Math.max(x.length, 100), height / Math.max(y.length, 100));
    const { x, y } = extent(sites);
    this.widest = scaleFor(extent(this.sites));
    this.scale = scaleFor({ x, y });
    this.left = margin.side + width / 2 - x.middle * this.scale;
    this.top = margin.top + height / 2 + y.middle * this.scale;
    this.#framed = sites;
    this.moved();
  }

  /** Leaves out a few outlying sites, other than `wanted`, if they would shrink the rest to a speck. */
  fitBulk(wanted) {
    const core = extent(this.sites, OUTLYING_SHARE);
    const near = (site) => ["x", "y"].every((axis) => Math.abs(site[axis] - core[axis].middle) <= 1.1 * core[axis].length);
    this.fit(this.sites.filter((site) => site === wanted || near(site)));
  }

  zoom(factor, x = this.canvas.clientWidth / 2, y = this.canvas.clientHeight / 2) {
    const scale = Math.min(Math.max(this.scale * factor, this.widest / 2), Math.max(10, this.widest));
    const growth = scale / this.scale - 1;
    this.scale = scale;
    this.#pan((this.left - x) * growth, (this.top - y) * growth);
  }

  /** Centres a place that is out of sight. */
  reveal(site) {
    const [[x, y], width, height] = [this.project(site), this.canvas.clientWidth, this.canvas.clientHeight];
    if (x < 0 || y < 0 || x > width || y > height) this.#pan(width / 2 - x, height / 2 - y);
  }

  #pan(right, down) {
    this.left += right;
    this.top += down;
    this.#framed = null;
    this.moved();
  }

  #drag({ pointerId, offsetX: x, offsetY: y }) {
    const [lastX, lastY] = this.#fingers.get(pointerId);
    this.#fingers.set(pointerId, [x, y]);
    this.#travelled += Math.hypot(x - lastX, y - lastY);
    const other = [...this.#fingers].find(([id]) => id !== pointerId)?.[1];
    if (other) {
      const apart = (across, down) => Math.max(1, Math.hypot(across - other[0], down - other[1]));
      this.zoom(apart(x, y) / apart(lastX, lastY), ...other);
    } else if (this.#travelled >= DRAG_PX) {
      this.#pan(x - lastX, y - lastY);
    }
  }
}

/** The middle and length along each axis, without a share of the sites at either end. */
function extent(sites, trimmed = 0) {
  const along = (axis) => {
    const values = Float64Array.from(sites, (site) => site[axis]).sort();
    const skip = Math.floor(values.length * trimmed);
    const [low, high] = [values[skip], values.at(-1 - skip)];
    return { middle: (low + high) / 2, length: high - low };
  };
  return { x: along("x"), y: along("y") };
}
