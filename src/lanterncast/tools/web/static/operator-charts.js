// The two small charts: the rate over time, and who holds which slot around a relay.

import { BAD, CALM, INK, LANTERN, LINE, QUIET, clock, freshPen, layerColour } from "./operator-paint.js";

const SHORTEST_SPAN_S = 30;

export function drawTimeline(canvas, mesh, { history, log, layers }) {
  const { pen, width, height } = freshPen(canvas);
  const [left, top, bottom] = [28, 8, height - 17];
  const start = history[0]?.[0] ?? 0;
  const span = Math.max(SHORTEST_SPAN_S, (history.at(-1)?.[0] ?? 0) - start);
  const x = (seconds) => left + ((seconds - start) / span) * (width - left - 4);
  const y = (mbps) => bottom - (mbps / mesh.layers.at(-1).mbps) * (bottom - top);

  let lastLabel = -Infinity;
  for (const mbps of [...layers.map((layer) => layer.mbps).reverse(), 0]) {
    pen.fillStyle = LINE;
    pen.fillRect(left, y(mbps), width - left, 1);
    if (y(mbps) - lastLabel < 12) continue;
    lastLabel = y(mbps);
    pen.fillStyle = QUIET;
    pen.fillText(mbps.toFixed(1), 0, y(mbps));
  }
  const tick = span > 60 ? 30 : 10;
  pen.fillStyle = QUIET;
  for (let at = Math.ceil(start / tick) * tick; x(at) < width - 14; at += tick) {
    pen.fillText(clock(at), x(at) - 11, height - 6);
  }
  pen.fillStyle = `${BAD}90`;
  for (const { seconds, tone } of log) {
    if (tone === "fault" && seconds >= start) pen.fillRect(x(seconds), top, 1, bottom - top);
  }

  // Darkness rises from the foot of the chart, and fills it when everyone is dark.
  pen.fillStyle = `${BAD}70`;
  history.forEach(([seconds, , , dark], at) => {
    const tall = dark && Math.max(3, (dark / mesh.access_points.length) * (bottom - top));
    const [from, to] = [seconds, history[at + 1]?.[0] ?? seconds + 0.25].map((time) => Math.round(x(time)));
    pen.fillRect(from, bottom - tall, to - from, tall);
  });

  const trace = (column, colour, lineWidth) => {
    pen.beginPath();
    history.forEach((point, at) => {
      if (point[column] === null) return;
      const joined = at > 0 && history[at - 1][column] !== null;
      pen[joined ? "lineTo" : "moveTo"](x(point[0]), y(point[column]));
    });
    Object.assign(pen, { strokeStyle: colour, lineWidth, lineJoin: "round" });
    pen.stroke();
  };
  trace(2, CALM, 1.5);
  trace(1, LANTERN, 2.2);
}

/** One row for the relay, then one for each interferer that sends video. Grey columns are control turns. */
export function drawSlots(canvas, mesh, plan, relay, interferers) {
  const rows = plan?.rows ?? [];
  const first = (other) => Math.min(...rows[other].slots[0]);
  const senders = interferers.filter((other) => rows[other]?.slots.length);
  senders.sort((a, b) => rows[b].slots.length - rows[a].slots.length || first(a) - first(b));
  const [left, own, gap] = [50, 15, 5];
  const each = Math.min(8, Math.max(1, 104 / Math.max(1, senders.length)));
  const block = Math.max(26, senders.length * each);
  canvas.style.height = `${Math.ceil(own + gap + block + 15)}px`;

  const { pen, width, height } = freshPen(canvas);
  const slot = (width - left) / mesh.radio.slots;
  const cell = (at, top, tall, colour) => {
    pen.fillStyle = colour;
    pen.fillRect(left + at * slot, top, slot > 2.5 ? slot - 0.6 : slot, tall);
  };
  const stream = (other, top, tall) =>
    rows[other].slots.forEach((slots, layer) => {
      for (const at of slots) cell(at, top, tall, layerColour(layer + 1, mesh.layers.length));
    });

  pen.fillStyle = "#0b101d";
  pen.fillRect(left, 0, width - left, own);
  pen.fillRect(left, own + gap, width - left, block);
  pen.fillStyle = INK;
  pen.fillText("itself", 0, own / 2);
  pen.fillStyle = QUIET;
  pen.fillText(senders.length, 0, own + gap + 7);
  pen.fillText("senders", 0, own + gap + 20);
  pen.fillText("slot 0", left, height - 5);
  pen.textAlign = "center";
  pen.fillText(width > 300 ? "grey: control turns" : "grey: control", (left + width) / 2, height - 5);
  pen.textAlign = "right";
  pen.fillText(mesh.radio.slots - 1, width, height - 5);
  if (!plan) return;

  const turnSlots = (other) => rows[other].turns.map(([, at]) => at);
  for (const at of new Set(interferers.flatMap(turnSlots))) cell(at, own + gap, block, "#39435f");
  for (const at of turnSlots(relay)) cell(at, 0, own, QUIET);
  stream(relay, 0, own);
  senders.forEach((other, row) => stream(other, own + gap + row * each, each > 2.5 ? each - 0.7 : each));
}
