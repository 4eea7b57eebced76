// What the map and the charts share: colours, and canvases that stay sharp.

export const INK = "#e9edf7";
export const QUIET = "#98a4c0";
export const LINE = "#222c46";
export const NIGHT = "#090d18";
export const BAD = "#ff5c72";
export const CALM = "#7f9cff";
export const LANTERN = "#ffb547";
export const UNREACHABLE = "#4a5572";

// From the base layer to the top one. Each is lighter than the last, so the order survives colour blindness.
const RAMP = [[108, 99, 240], [52, 152, 235], [45, 196, 176], [255, 181, 71], [255, 244, 214]];

/** The colour of `layer` (from 1) in a stream of `count` layers. */
export function layerColour(layer, count) {
  const at = (count === 1 ? 0.75 : (layer - 1) / (count - 1)) * (RAMP.length - 1);
  const [low, high] = [RAMP[Math.floor(at)], RAMP[Math.ceil(at)]];
  return `rgb(${low.map((value, channel) => Math.round(value + (high[channel] - value) * (at % 1)))})`;
}

/** Clears a canvas, and returns a pen that draws on it in CSS pixels. */
export function freshPen(canvas) {
  const [width, height, ratio] = [canvas.clientWidth, canvas.clientHeight, devicePixelRatio];
  const [across, down] = [Math.round(width * ratio), Math.round(height * ratio)];
  if (canvas.width !== across || canvas.height !== down) Object.assign(canvas, { width: across, height: down });
  const pen = canvas.getContext("2d");
  pen.setTransform(ratio, 0, 0, ratio, 0, 0);
  pen.clearRect(0, 0, width, height);
  Object.assign(pen, { font: "11px system-ui, sans-serif", textBaseline: "middle", textAlign: "left" });
  return { pen, width, height };
}

export function clock(seconds) {
  return `${Math.floor(seconds / 60)}:${String(Math.floor(seconds % 60)).padStart(2, "0")}`;
}

export function counted(count, noun) {
  return `${count.toLocaleString("en")} ${noun}${count === 1 ? "" : "s"}`;
}
