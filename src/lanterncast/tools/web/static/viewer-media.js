// Plays the stream in a <video> element, which works over plain http and keeps sound and picture in step.
//
// WebKitGTK can deadlock on a seek that comes before its first picture is decoded. So the stream is moved to begin at 0.

import { joinBytes, PACKET_MS } from "./viewer-webm.js";

const Source = window.MediaSource || window.ManagedMediaSource;
const KEEP_S = 10;
const MAX_WAITING = 300;
const DRIFT_S = 0.15; // further than this from where it should be, it plays a little faster or slower
export const IS_WEBKIT = /Apple/.test(navigator.vendor);
const NUDGE = IS_WEBKIT ? 0 : 0.1; // WebKit freezes at each change of speed
const JUMP_S = 0.5;
const JUMP_EVERY_MS = 3000;
const FRESH_S = 0.2;
const START_S = 0.05; // a browser starts by itself on a stream that begins this near to 0
const LEAST_AHEAD_S = 0.25;
const SAMPLE_PICTURES = 150;

const mimeType = (hasSound) => `video/webm; codecs="vp9${hasSound ? ",opus" : ""}"`;

export class MediaPlayer {
  static async isSupported() {
    return Boolean(Source && Source.isTypeSupported(mimeType(false)));
  }

  constructor(video, events) {
    Object.assign(this, { video, events, buffer: null, waiting: [], blocked: false });
    video.disableRemotePlayback = true; // ManagedMediaSource does not open otherwise
    video.onerror = () => video.error && events.failed();
    video.ontimeupdate = () => this.watch();
    video.onseeked = video.onloadeddata = () => {
      this.decoded = true;
      if (video.videoWidth && !this.blocked) events.shown();
    };
    video.onplaying = () => Object.assign(this, { playing: true, blocked: false, resumedAtS: video.currentTime });
    video.onpause = () => this.heedPause();
  }

  get shownMs() {
    return this.decoded ? this.originMs + 1000 * this.video.currentTime : NaN;
  }

  start(header, hasSound) {
    const source = new Source();
    const open = () => {
      if (this.source !== source) return;
      URL.revokeObjectURL(this.video.src);
      if (!Source.isTypeSupported(mimeType(hasSound))) return this.events.failed();
      this.buffer = source.addSourceBuffer(mimeType(hasSound));
      this.buffer.addEventListener("updateend", () => this.feed());
      this.feed();
    };
    Object.assign(this, { source, buffer: null, waiting: [header], counted: { all: 0, dropped: 0 } });
    Object.assign(this, { keyframesS: [], jumpedAtMs: -Infinity, nudge: 0, playing: false });
    Object.assign(this, { originMs: null, moved: false, decoded: false, jumpedToS: NaN, vainJumps: 0 });
    source.addEventListener("sourceopen", open, { once: true });
    this.video.src = URL.createObjectURL(source);
    this.video.hidden = false;
  }

  stop() {
    Object.assign(this, { source: null, buffer: null, playing: false });
    this.video.hidden = true;
    this.video.removeAttribute("src");
    this.video.load();
  }

  // `offsetMs` is how long after its own time a picture should be shown; `pace` is below 1 while the air is slow.
  play(picture, offsetMs, pace) {
    if (this.originMs === null) this.originMs = picture.timeMs - PACKET_MS - 1; // its sound may begin earlier
    Object.assign(this, { offsetMs: offsetMs + this.originMs, pace });
    if (picture.keyframe) this.keyframesS = [...this.keyframesS.slice(-9), (picture.timeMs - this.originMs) / 1000];
    if (this.waiting.push(picture.bytes) > MAX_WAITING) this.events.broken();
    else this.feed();
  }

  setSound(on) {
    this.video.muted = !on;
  }

  wake() {
    if (this.blocked) Object.assign(this, { blocked: false, jumpedAtMs: -Infinity });
    this.keepUp();
  }

  // The page never pauses, so the viewer or the system did, as when headphones are unplugged. But a browser may also
  // pause a silent picture that nobody sees, and that should be playing when the viewer returns. And a busy WebKit
  // pauses by itself as a jump or a wait ends.
  heedPause() {
    const video = this.video;
    if (!this.playing || !video.paused) return;
    this.playing = false;
    const isUnasked = this.standsAt(this.jumpedToS) || this.standsAt(this.resumedAtS);
    this.blocked = !isUnasked && !video.error && !(video.muted && document.hidden);
    if (this.blocked) this.events.paused();
  }

  standsAt(timeS) {
    return IS_WEBKIT && Math.abs(this.video.currentTime - timeS) < FRESH_S;
  }

  feed() {
    const { buffer, video } = this;
    if (!buffer || buffer.updating || video.error || this.originMs === null) return;
    this.keepUp();
    const { buffered } = video;
    try {
      if (!this.moved) buffer.timestampOffset = -this.originMs / 1000;
      this.moved = true;
      if (buffered.length && video.currentTime - buffered.start(0) > 2 * KEEP_S) {
        buffer.remove(0, video.currentTime - KEEP_S);
      } else if (this.waiting.length) {
        buffer.appendBuffer(joinBytes(this.waiting.splice(0)));
      }
    } catch (error) {
      this.buffer = null; // full, as on a phone short of memory; the pictures after a lost one cannot be decoded
      this.events.broken();
    }
  }

  // Jumps over the gap that an outage leaves. To catch up it jumps only to a keyframe, since decoding its way to
  // any other picture can leave a slow device as far behind as before.
  keepUp() {
    const video = this.video;
    const newest = video.buffered.length - 1;
    if (newest < 0) return;
    const startS = video.buffered.start(newest);
    const dueS = Math.min((performance.now() - this.offsetMs) / 1000, video.buffered.end(newest) - LEAST_AHEAD_S);
    const behindS = dueS - video.currentTime;
    if (dueS < startS) return; // the first picture stands until it is due
    const keyS = this.keyframesS.filter((atS) => atS <= dueS).pop();
    const rested = performance.now() - this.jumpedAtMs > JUMP_EVERY_MS;
    const beforeGap = startS > START_S && video.currentTime < startS - 0.01;
    if (beforeGap || (this.decoded && rested && dueS - keyS < FRESH_S && behindS > JUMP_S + FRESH_S)) {
      this.vainJumps = this.standsAt(this.jumpedToS) && !this.blocked && !document.hidden ? this.vainJumps + 1 : 0;
      if (this.vainJumps > 1) return this.events.broken(); // each shows a picture, but its clock has stopped
      video.currentTime = this.jumpedToS = Math.max(startS, keyS || 0) + 0.001;
      this.jumpedAtMs = performance.now();
    }
    if (Math.abs(behindS) > DRIFT_S) this.nudge = NUDGE * Math.sign(behindS);
    else if (behindS * this.nudge < 0) this.nudge = 0;
    const rate = this.pace * (1 + this.nudge);
    if (Math.abs(video.playbackRate - rate) > 0.01) video.playbackRate = rate;
    this.heedPause(); // its event may not have come yet
    if (video.paused && !this.blocked) video.play().catch((error) => this.refused(error));
  }

  refused(error) {
    if (error.name !== "NotAllowedError") return; // interrupted by a newer stream
    if (this.video.muted) this.blocked = true;
    else this.events.silenced();
  }

  watch() {
    const video = this.video;
    if (video.readyState < video.HAVE_CURRENT_DATA || video.paused || !video.videoWidth) return;
    if (video.currentTime !== this.shownS) this.events.shown();
    this.shownS = video.currentTime;
    if (!video.getVideoPlaybackQuality) return;
    const { totalVideoFrames: all, droppedVideoFrames: dropped } = video.getVideoPlaybackQuality();
    if (all - this.counted.all < SAMPLE_PICTURES) return;
    if (dropped - this.counted.dropped > (all - this.counted.all) / 2) this.events.overloaded();
    this.counted = { all, dropped };
  }
}
