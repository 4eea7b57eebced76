// The viewer's page: keeps a WebSocket to the access point's relay, chooses how many layers to ask for,
// and says what is being shown and why.

import { CodecsPlayer } from "./viewer-codecs.js";
import { MediaPlayer } from "./viewer-media.js";

const SILENCE_MS = 3000; // the relay sends its status twice a second
const RETRY_MS = [250, 500, 1000, 2000];
const FROZEN_MS = 1500;
const MAX_LAG_MS = 1000;
const SETTLE_MS = 3000;
const TRY_HIGHER_MS = 15000;

const element = (id) => document.getElementById(id);
const encodedName = location.pathname.slice("/view/".length);
const embedded = new URLSearchParams(location.search).has("embed");

const state = {
  ladder: [],
  status: null, // the relay's last word; null while there is no connection
  asked: 0,
  layers: 0,
  shownAt: -Infinity,
  heardAt: 0,
  leastLagMs: Infinity,
  linkLayers: Infinity,
  steppedAt: -Infinity,
  failures: 0,
};
let socket = null;
let player = null;

function screenLayers() {
  const { width, height } = element("stage").getBoundingClientRect();
  const pixels = Math.min(width, (height * 16) / 9) * devicePixelRatio;
  const enough = state.ladder.find((layer) => layer.width * 1.2 >= pixels) ?? state.ladder.at(-1);
  return state.ladder.filter((layer) => layer.width <= enough.width).length;
}

function wantedLayers() {
  if (document.hidden) return 1;
  const chosen = Math.min(Number(element("choice").value), state.ladder.length);
  if (chosen) return chosen;
  if (navigator.connection?.saveData) return 1;
  return Math.min(embedded ? state.ladder.length : screenLayers(), state.linkLayers);
}

function ask() {
  if (socket?.readyState !== WebSocket.OPEN || !state.ladder.length) return;
  const wanted = wantedLayers();
  if (wanted !== state.asked) socket.send(String((state.asked = wanted)));
}

function stepDown() {
  if (performance.now() - state.steppedAt < SETTLE_MS || !state.layers) return;
  state.linkLayers = Math.max(1, Math.min(state.linkLayers, state.layers) - 1);
  state.steppedAt = performance.now();
}

// Buffers along the way hide a slow link from the relay, but they delay its status too.
function followLink({ sent_ms }) {
  const lagMs = performance.now() - sent_ms;
  state.leastLagMs = Math.min(state.leastLagMs + 1, lagMs);
  if (lagMs - state.leastLagMs > MAX_LAG_MS) {
    stepDown();
  } else if (performance.now() - state.steppedAt > TRY_HIGHER_MS && state.linkLayers < state.ladder.length) {
    state.linkLayers += 1;
    state.steppedAt = performance.now() - SETTLE_MS;
  }
}

function hear({ data }) {
  state.heardAt = performance.now();
  if (typeof data === "string") {
    const message = JSON.parse(data);
    if (message.ladder) useLadder(message.ladder);
    else followLink((state.status = message));
    state.failures = 0;
    ask();
    return render();
  }
  const layers = new Uint8Array(data)[0];
  const body = new Uint8Array(data, 1);
  if (layers) {
    state.layers = layers;
    player.play(body);
  } else {
    const hasSound = new TextDecoder().decode(body).includes("A_OPUS");
    element("sound").hidden = !(hasSound && player.canPlaySound);
    player.start(body, hasSound);
  }
}

function connect() {
  state.asked ||= 1;
  const scheme = location.protocol === "https:" ? "wss" : "ws";
  socket = new WebSocket(`${scheme}://${location.host}/socket/${encodedName}?layers=${state.asked}`);
  Object.assign(socket, { binaryType: "arraybuffer", onmessage: hear, onclose: reconnect });
  Object.assign(state, { heardAt: performance.now(), leastLagMs: Infinity });
}

function reconnect() {
  if (!socket) return;
  socket.onmessage = socket.onclose = null;
  socket.close();
  socket = state.status = null;
  const waitMs = RETRY_MS[Math.min(state.failures++, RETRY_MS.length - 1)];
  setTimeout(connect, waitMs * (0.5 + Math.random())); // so that a crowd does not return all at once
  render();
}

const describe = (layers) => `${state.ladder[layers - 1].height}p, ${state.ladder[layers - 1].mbps} Mbps`;

function useLadder(ladder) {
  if (JSON.stringify(ladder) === JSON.stringify(state.ladder)) return;
  Object.assign(state, { ladder, layers: 0 });
  const choice = element("choice");
  choice.replaceChildren(choice.options[0], ...ladder.map((_, at) => new Option(describe(at + 1), at + 1)));
  const bars = ladder.map(() => document.createElement("i"));
  bars.forEach((bar, at) => (bar.style.height = `${(100 * (at + 1)) / ladder.length}%`));
  element("meter").replaceChildren(...bars);
}

function reason() {
  const { wants, available, ceiling, ask } = state.status;
  if (ceiling < Math.min(wants, available)) return "Lowered to suit your connection.";
  if (state.layers < wants) {
    if (ask === "waiting") return `Waiting for the mesh to bring ${describe(wants)}.`;
    if (ask === "refused") return `Refused for now: the mesh has no airtime here for ${describe(wants)}.`;
  }
  if (Number(element("choice").value)) return "As you chose.";
  if (wants === state.ladder.length) return "The best that is broadcast.";
  return wants === state.linkLayers ? "Lowered to suit your connection." : "Chosen to suit your screen.";
}

function notice(playing) {
  if (!state.status) return state.ladder.length ? "Reconnecting…" : "Connecting…";
  if (playing) return "";
  return state.status.available ? "Waiting for a picture…" : "The stream is not reaching this access point.";
}

function render() {
  const playing = state.status && state.layers && performance.now() - state.shownAt < FROZEN_MS;
  const layers = playing ? state.layers : 0;
  const count = `${layers} of ${state.ladder.length} layers`;
  write("notice", notice(playing));
  write("quality", playing ? `${describe(layers)} · ${count}` : "No picture");
  write("badge", playing ? `${state.ladder[layers - 1].height}p · ${count}` : "");
  write("reason", playing ? reason() : "");
  element("notice").hidden = Boolean(playing);
  element("badge").hidden = !(embedded && playing);
  [...element("meter").children].forEach((bar, at) => {
    bar.className = at < layers ? "shown" : at < state.asked ? "asked" : "";
  });
}

function write(id, text) {
  if (element(id).textContent !== text) element(id).textContent = text;
}

function shown() {
  const resumed = performance.now() - state.shownAt >= FROZEN_MS;
  state.shownAt = performance.now();
  if (resumed) render();
}

function toggleSound({ target }) {
  const on = target.getAttribute("aria-pressed") !== "true";
  target.setAttribute("aria-pressed", on);
  target.textContent = on ? "Turn sound off" : "Turn sound on";
  player.setSound(on);
}

async function main() {
  const name = decodeURIComponent(encodedName);
  const events = { shown, overloaded: stepDown, broken: reconnect };
  document.title = `${name} · lanterncast`;
  document.body.classList.toggle("embedded", embedded);
  write("access-point", `Access point ${name}`);
  if (await CodecsPlayer.isSupported()) player = new CodecsPlayer(element("canvas"), events);
  else if (await MediaPlayer.isSupported()) player = new MediaPlayer(element("video"), events);
  else return write("notice", "This browser cannot play VP9 video. Try a recent Chrome or Firefox.");
  element("choice").onchange = ask;
  element("sound").onclick = toggleSound;
  element("full").hidden = !document.fullscreenEnabled;
  element("full").onclick = () => element("stage").requestFullscreen();
  document.onvisibilitychange = ask;
  setInterval(() => performance.now() - state.heardAt > SILENCE_MS && reconnect(), 500);
  connect();
}

main();
