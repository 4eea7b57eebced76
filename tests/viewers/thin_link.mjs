// Runs the page's Link against a modelled link and relay, a millisecond at a time, and prints what happened.
// The argument is JSON: `script` (the module's text), `mbps` (pairs of a second and the speed from then on),
// `burstBytes`, `roundTripMs` and `seconds`. With `relayBacksOff`, the relay sees the link back up, and says so.

const { script, mbps, burstBytes, roundTripMs, seconds, relayBacksOff } = JSON.parse(process.argv[2]);
const { Link } = await import(`data:text/javascript,${encodeURIComponent(script)}`);

const RATES = [0.4, 1.2, 2.0, 3.6, 6.0];
const KEYFRAME_SHARE = 0.2;
const queue = [];
const toRelay = [];
const bySecond = [];
const link = new Link((kilobytes) => toRelay.push({ atMs: nowMs + roundTripMs, kilobytes }));
const trusted = () => Math.max(1, RATES.filter((rate) => rate <= link.mbps).length);
let [nowMs, credit, asked, wants, layers, tick, paddingBytes] = [0, 0, 1, 1, 1, 0, 0];

for (; nowMs < seconds * 1000; nowMs++) {
  const second = (bySecond[Math.floor(nowMs / 1000)] ??= { layers: 0, delayMs: 0, sentBytes: 0 });
  while (toRelay[0]?.atMs <= nowMs) {
    const order = toRelay.shift();
    second.sentBytes += 6 + (order.kilobytes ? `pad ${order.kilobytes}`.length : 1);
    if (order.kilobytes) queue.push({ bytes: 1000 * order.kilobytes });
    else wants = order.layers;
  }
  if (nowMs >= (tick * 1000) / 30) {
    const keyframe = tick++ % 30 === 0;
    layers = second.layers = keyframe ? wants : Math.min(wants, layers);
    const bytes = RATES[layers - 1] * 125000 * 0.9 * (keyframe ? KEYFRAME_SHARE : (1 - KEYFRAME_SHARE) / 29);
    queue.push({ bytes, layers, sentMs: nowMs });
    if (relayBacksOff && layers > 1 && nowMs - queue[0].sentMs > 500) {
      queue.push({ bytes: 100, wants, ceiling: layers - 1 });
      [wants, layers] = [layers - 1, 1];
    }
  }
  credit += mbps.filter(([from]) => from * 1000 <= nowMs).pop()[1] * 125;
  while (queue[0]?.bytes <= credit) {
    const message = queue.shift();
    credit -= message.bytes;
    if (message.layers) {
      second.delayMs = Math.max(second.delayMs, nowMs - message.sentMs);
      link.hearPicture(nowMs, message.bytes, message.sentMs, RATES[message.layers - 1], trusted() < 5 ? 6 : 0);
    } else if (message.ceiling) {
      if (message.wants === asked) link.doubt(RATES[message.ceiling - 1]);
    } else {
      paddingBytes += message.bytes;
      link.hearPadding(nowMs, message.bytes);
    }
    if (trusted() !== asked) toRelay.push({ atMs: nowMs + roundTripMs, layers: (asked = trusted()) });
  }
  second.isBelow ||= link.isBelow(nowMs, RATES[0]);
  if (!queue.length) credit = Math.min(credit, burstBytes);
}
console.log(JSON.stringify({ bySecond, paddingBytes }));
