// The viewer's page: keeps a WebSocket to the access point's relay, chooses how many layers to ask for,
// and says what is being shown and why.

import { forgetCaptions, hearCaptions, offerCaptions } from "./viewer-captions.js";
import { offerFullScreen, offerSound, showStatus } from "./viewer-controls.js";
import { accessPointInPath, element, embedded, fill, inAddress, keepInAddress, remembered, write } from "./viewer-dom.js";
import { playHls } from "./viewer-hls.js";
import { offerLanguages, onLanguage, say } from "./viewer-language.js";
import { Link } from "./viewer-link.js";
import { followMove } from "./viewer-moves.js";
import { hearNotices, offerNotices } from "./viewer-notices.js";
import { Playback } from "./viewer-playback.js";
import { readPicture } from "./viewer-webm.js";
import { describe, mbpsAt, reason, usefulLayers, wantedLayers, whyNoPicture } from "./viewer-words.js";

const SILENCE_MS = 3000; // the relay sends its status twice a second
const RETRY_MS = [250, 500, 1000, 2000];
const FROZEN_MS = 750; // a <video> tells of its progress four times a second
const HEADER = 0;
const SOUND = 254;
const PADDING = 255;
const SOUND_ONLY = "sound"; // in place of a number of layers
const SOUND_MBPS = 0.06;

const view = { ladder: [], status: null, answeredAt: 0, layers: 0, limits: { device: Infinity } }; // no status without a connection
const readChoice = (text) => (text === SOUND_ONLY ? text : Math.max(0, parseInt(text, 10) || 0));
const state = {
  asked: 1, chosen: readChoice(inAddress("layers")) || readChoice(remembered("layers")),
  shownAt: -Infinity, heardAt: 0, failures: 0, clusterMs: 0,
};
const link = new Link((kilobytes) => socket.send(`pad ${kilobytes}`));
let socket = null;
let playback = null;

// A picture shown at a quarter of its area needs a quarter of the top layer's rate.
function screenLayers() {
  const { width, height } = element("stage").getBoundingClientRect();
  const pixels = Math.min(width, (height * 16) / 9) * devicePixelRatio;
  const top = view.ladder[view.ladder.length - 1];
  return 1 + view.ladder.filter(({ mbps }) => mbps < top.mbps * (pixels / top.width) ** 2).length;
}

// The picture goes when even the base layer queues, and comes back when a test has shown that the link carries it.
function chooseSoundOnly() {
  const baseMbps = mbpsAt(view, 1);
  view.linkIsBelowBase = view.linkIsBelowBase ? link.mbps < baseMbps : link.isBelow(performance.now(), baseMbps);
  view.choseSoundOnly = state.chosen === SOUND_ONLY;
  view.isSoundOnly = view.choseSoundOnly || view.linkIsBelowBase;
  playback.setSoundOnly(view.isSoundOnly);
}

function ask() {
  if (!view.ladder.length) return;
  chooseSoundOnly();
  view.linkIsFull = link.full;
  view.limits = {
    chosen: document.hidden || view.isSoundOnly ? 1 : Math.min(state.chosen, view.ladder.length),
    saver: navigator.connection && navigator.connection.saveData ? 1 : Infinity,
    screen: screenLayers(),
    device: playback.mostLayers,
    link: Math.max(1, view.ladder.filter((_, at) => mbpsAt(view, at + 1) <= link.mbps).length),
  };
  const before = state.asked;
  state.asked = wantedLayers(view);
  if (state.asked !== before && socket) socket.send(String(state.asked));
}

function hear({ data }) {
  const before = link.mbps;
  state.heardAt = view.answeredAt = performance.now();
  if (typeof data === "string") hearWords(JSON.parse(data));
  else hearBytes(new Uint8Array(data)[0], new Uint8Array(data, 1));
  if (link.mbps !== before) update();
}

function hearWords(message) {
  if (message.ladder) return greet(message);
  if (message.notices) return hearNotices(message.notices);
  if (message.captions) return hearCaptions(message.captions);
  view.hasEnded = Boolean(message.ended); // only a relay's word makes it so, and the next show undoes it
  state.failures = view.hasEnded ? RETRY_MS.length : 0;
  if (view.hasEnded) return reconnect();
  view.status = message;
  if (message.wants === state.asked && message.ceiling < state.asked) link.doubt(mbpsAt(view, message.ceiling));
  update();
}

function hearBytes(kind, body) {
  if (kind === PADDING) return link.hearPadding(state.heardAt, body.length + 1);
  if (kind === HEADER) {
    const hasSound = String.fromCharCode(...body).includes("A_OPUS");
    document.body.classList.toggle("silent", !hasSound);
    return playback.start(body, hasSound);
  }
  const picture = readPicture(body, state.clusterMs);
  if (kind === SOUND) {
    link.hearPicture(state.heardAt, body.length, picture.sentMs, SOUND_MBPS, view.choseSoundOnly ? 0 : view.ladder[0].mbps);
    view.layers = 0;
    return playback.play(picture, 0);
  }
  const useful = usefulLayers(view);
  const wantedMbps = useful > view.limits.link ? view.ladder[useful - 1].mbps : 0;
  const changed = view.layers !== kind;
  state.clusterMs = picture.clusterMs;
  view.layers = kind;
  link.hearPicture(state.heardAt, body.length, picture.sentMs, mbpsAt(view, kind), wantedMbps);
  playback.play(picture, kind);
  if (changed) render();
}

function listChoices() {
  const rates = view.ladder.map((_, at) => new Option(describe({ ladder: view.ladder }, at + 1), at + 1));
  fill(element("choice"), [new Option(say("automatic"), 0), ...rates, new Option(say("sound_only"), SOUND_ONLY)]);
  element("choice").value = state.chosen === SOUND_ONLY ? SOUND_ONLY : Math.min(state.chosen, view.ladder.length);
}

function greet({ ladder }) {
  forgetCaptions();
  if (JSON.stringify(ladder) === JSON.stringify(view.ladder)) return;
  Object.assign(view, { ladder, layers: 0 });
  listChoices();
  const bars = ladder.map(() => document.createElement("i"));
  bars.forEach((bar, at) => (bar.style.height = `${(100 * (at + 1)) / ladder.length}%`));
  fill(element("meter"), bars);
}

function connect() {
  const address = `${location.origin.replace("http", "ws")}/socket/${accessPointInPath()}`;
  const layers = state.asked;
  const opening = new WebSocket(`${address}?layers=${layers}&text=1${view.isSoundOnly ? "&picture=0" : ""}`);
  const onopen = () => {
    socket = opening;
    state.asked = layers;
    link.connect();
  };
  Object.assign(opening, { binaryType: "arraybuffer", onopen, onmessage: hear, onclose: reconnect });
  Object.assign(state, { opening, heardAt: performance.now() });
}

function reconnect() {
  if (!state.opening) return;
  Object.assign(state.opening, { onopen: null, onmessage: null, onclose: null }).close();
  socket = state.opening = view.status = null;
  if (state.failures) followMove();
  const waitMs = RETRY_MS[Math.min(state.failures++, RETRY_MS.length - 1)];
  setTimeout(connect, waitMs * (0.5 + Math.random())); // so that a crowd does not return all at once
  update();
}

function render() {
  const playing = Boolean(view.status && view.layers) && performance.now() - state.shownAt < FROZEN_MS;
  const lags = link.full && view.layers > view.limits.link; // what still comes is more than the link carries
  const layers = playing && !lags ? view.layers : 0;
  const rate = layers ? describe(view, layers) : say(playing ? "catching_up" : "no_picture");
  view.blocked = playback.blocked;
  showStatus(playing ? "" : whyNoPicture(view));
  write("quality", layers ? say("layers", { rate, layers, all: view.ladder.length }) : view.isSoundOnly ? say("sound_only") : rate);
  write("badge", playing ? rate : "");
  write("reason", playing ? reason(view) : "");
  document.body.classList.toggle("sound-only", Boolean(view.isSoundOnly));
  element("badge").hidden = !(embedded && playing);
  [...element("meter").children].forEach((bar, at) => {
    bar.className = at < layers ? "shown" : at < state.asked ? "asked" : "";
  });
}

function update() {
  ask();
  render();
}

function shown() {
  const resumed = performance.now() - state.shownAt >= FROZEN_MS;
  state.shownAt = performance.now();
  if (resumed) render();
}

function paused() {
  state.shownAt = -Infinity;
  render();
}

function choose({ target }) {
  state.chosen = readChoice(target.value);
  remembered("layers", state.chosen);
  keepInAddress("layers", state.chosen);
  link.testSoon();
  update();
}

async function main() {
  let silenced = null;
  document.body.classList.toggle("embedded", embedded);
  offerLanguages();
  offerNotices();
  const events = { shown, paused, restart: reconnect, silenced: () => silenced() };
  playback = await Playback.open(element("video"), element("canvas"), events);
  if (!playback) return playHls();
  silenced = offerSound(playback);
  offerFullScreen();
  offerCaptions(() => (performance.now() - state.shownAt < FROZEN_MS ? playback.shownMs : NaN));
  onLanguage(() => (listChoices(), render()));
  element("choice").onchange = choose;
  document.addEventListener("visibilitychange", update);
  setInterval(() => performance.now() - state.heardAt > SILENCE_MS && reconnect(), 500);
  setInterval(render, FROZEN_MS / 3); // a freeze brings no event
  connect();
}

main();
