// Chooses how to decode, and when each picture is due.
//
// A way of decoding that fails at some number of layers is trusted with one fewer, and the page uses the way that
// is trusted with most. Failures are forgiven after a time that doubles.

import { CodecsPlayer } from "./viewer-codecs.js";
import { IS_WEBKIT, MediaPlayer } from "./viewer-media.js";
import { SoundPlayer } from "./viewer-sound.js";

const MARGIN_MS = 400;
const REMEMBER_MS = 4000; // pictures are due after the latest of those that came in this time, plus the margin
const UNSHOWN_PICTURES = 180; // a decoder that shows none of so many has failed without saying so,
const UNSHOWN_MS = 5500; // if it has had this long
const STILL_MS = 300; // a longer wait for a picture counts as only this, since the page may have stood still
const PACE_BAND = 0.07;
const FORGIVE_MS = 30000;

export class Playback {
  // `events` has shown(), paused(), silenced(), and restart(), which must bring a new header.
  static async open(video, canvas, events) {
    const playback = new Playback(events);
    const own = {
      shown: () => (playback.trust(), events.shown()),
      failed: () => playback.fail(),
      overloaded: () => playback.recentLayers() > 1 && playback.distrust(playback.ways),
      paused: events.paused,
      silenced: events.silenced,
      broken: events.restart,
    };
    for (const [Player, surface] of [[MediaPlayer, video], [CodecsPlayer, canvas]]) {
      const supported = await Player.isSupported().catch(() => false);
      if (supported) playback.ways.push({ player: new Player(surface, own), layers: Infinity });
    }
    playback.way = playback.ways[0];
    playback.soundWay = { player: new SoundPlayer(own), layers: Infinity };
    return playback.way ? playback : null;
  }

  constructor(events) {
    Object.assign(this, { events, ways: [], recent: [], sound: false, forgiveMs: FORGIVE_MS });
  }

  get mostLayers() {
    return this.way.layers;
  }

  get blocked() {
    return this.way.player.blocked;
  }

  get shownMs() {
    return this.way.player.shownMs;
  }

  // Each change restarts the stream, which also drops what has queued on a slow link.
  setSoundOnly(on) {
    if (on !== (this.way === this.soundWay)) this.use(on ? this.soundWay : this.bestWay());
  }

  bestWay() {
    return this.ways.reduce((best, way) => (way.layers > best.layers ? way : best));
  }

  start(header, hasSound) {
    Object.assign(this, { recent: [], firstSentMs: null, lastPace: 1 });
    this.trust();
    this.way.player.start(header, hasSound);
  }

  play(picture, layers) {
    const atMs = performance.now();
    if (this.firstSentMs === null) this.firstSentMs = picture.sentMs;
    if (picture.sentMs === this.firstSentMs) this.recent = []; // those since the last keyframe are old, not late
    if (picture.timeMs - this.lastTimeMs > MARGIN_MS) this.recent = []; // those before an outage may have sat through it
    this.lastTimeMs = picture.timeMs;
    this.recent = this.recent.filter((earlier) => atMs - earlier.atMs < REMEMBER_MS);
    this.recent.push({ atMs, layers, lateMs: atMs - picture.timeMs });
    if (!this.mostLayers) return;
    if (!document.hidden && !this.blocked && this.isStuck(atMs)) return this.fail();
    const offsetMs = Math.max(...this.recent.map(({ lateMs }) => lateMs)) + MARGIN_MS;
    this.way.player.play(picture, offsetMs, this.pace(atMs));
  }

  trust() {
    this.unshown = { pictures: 0, ms: 0, atMs: performance.now() };
  }

  // Counts one more picture. Those that queued while the page stood still all come before the decoder can answer.
  isStuck(atMs) {
    const { pictures, ms, atMs: lastMs } = this.unshown;
    this.unshown = { pictures: pictures + 1, ms: ms + Math.min(atMs - lastMs, STILL_MS), atMs };
    return this.unshown.pictures > UNSHOWN_PICTURES && this.unshown.ms > UNSHOWN_MS;
  }

  // Air seconds in a second, in tenths. Pictures come ever later from a relay that is easing back to its delay, and
  // from a machine that is short of CPU. Each change costs some browsers a freeze, so a small one is not followed.
  pace(nowMs) {
    const halfMs = REMEMBER_MS / 2;
    const leastLateMs = (older) =>
      Math.min(...this.recent.filter(({ atMs }) => nowMs - atMs > halfMs === older).map(({ lateMs }) => lateMs));
    const pace = 1 - (leastLateMs(false) - leastLateMs(true)) / halfMs;
    if (Math.abs(Math.min(pace, 1) - this.lastPace) > PACE_BAND) this.lastPace = Math.min(1, Math.max(0.2, Math.round(10 * pace) / 10));
    return this.lastPace;
  }

  setSound(on) {
    this.way.player.setSound((this.sound = on));
  }

  // Call on a tap, which lets a browser start what it would not start by itself.
  wake() {
    this.way.player.wake();
    if (IS_WEBKIT && this.sound) this.soundWay.player.standBy();
  }

  recentLayers() {
    return Math.max(0, ...this.recent.map(({ layers }) => layers));
  }

  fail() {
    if (!this.recent.length || this.way === this.soundWay) return; // the same failure, told twice
    this.distrust([this.way]);
    this.use(this.bestWay());
  }

  distrust(ways) {
    ways.forEach((way) => (way.layers = Math.min(way.layers, this.recentLayers() - 1)));
    if (!this.timer) this.timer = setTimeout(() => this.forgive(), this.forgiveMs);
  }

  forgive() {
    const stopped = !this.mostLayers;
    Object.assign(this, { timer: null, forgiveMs: 2 * this.forgiveMs });
    this.ways.forEach((way) => (way.layers = Infinity));
    if (stopped) this.use(this.ways[0]);
  }

  use(way) {
    this.way.player.stop();
    this.way.player.setSound(false);
    Object.assign(this, { way, recent: [] });
    this.setSound(this.sound);
    this.events.restart();
  }
}
