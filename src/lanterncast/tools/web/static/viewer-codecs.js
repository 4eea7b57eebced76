// Plays the stream on a canvas with WebCodecs' software decoder, for a browser whose <video> cannot.

import { Speaker } from "./viewer-speaker.js";

const CODEC = { codec: "vp09.00.41.08", optimizeForLatency: true, hardwareAcceleration: "prefer-software" };
const SLIP_MS = 150;
const MAX_DECODE_QUEUE = 45;

export class CodecsPlayer {
  // Browsers other than Safari offer WebCodecs only to localhost and https.
  static async isSupported() {
    return "VideoDecoder" in window && (await VideoDecoder.isConfigSupported(CODEC)).supported;
  }

  constructor(canvas, events) {
    Object.assign(this, { canvas, events, decoder: null, speaker: null, waiting: [], blocked: false, shownMs: NaN });
  }

  start() {
    this.stop();
    this.offsetMs = this.soundOffsetMs = -Infinity;
    this.canvas.hidden = false;
  }

  stop() {
    this.waiting = [];
    this.canvas.hidden = true;
    this.closeDecoder();
  }

  // The sound's offset moves only in steps, since each move is a break in it. At a slow `pace` the picture's glides.
  play(picture, offsetMs, pace) {
    if (pace < 1 || Math.abs(offsetMs - this.offsetMs) > SLIP_MS) this.offsetMs = offsetMs;
    if (pace === 1 || Math.abs(offsetMs - this.soundOffsetMs) > SLIP_MS / 2) this.soundOffsetMs = this.offsetMs;
    if (this.speaker) this.speaker.play(picture.sound, this.soundOffsetMs);
    this.waiting.push(picture);
    this.playDue();
  }

  setSound(on) {
    if (this.speaker) this.speaker.close();
    this.speaker = on ? new Speaker(this.events.silenced) : null;
  }

  wake() {
    if (this.speaker) this.speaker.wake();
  }

  playDue() {
    clearTimeout(this.timer);
    while (this.waiting.length) {
      const waitMs = this.waiting[0].timeMs + this.offsetMs - performance.now();
      if (waitMs > 1 && this.decoder) {
        this.timer = setTimeout(() => this.playDue(), waitMs);
        return;
      }
      this.decode(this.waiting.shift(), -waitMs);
    }
  }

  decode({ timeMs, keyframe, data }, overdueMs) {
    if (this.decoder && this.decoder.decodeQueueSize > MAX_DECODE_QUEUE && overdueMs < SLIP_MS && keyframe) {
      this.closeDecoder();
      this.events.overloaded();
    }
    if (!this.decoder && keyframe) {
      this.decoder = new VideoDecoder({ output: (frame) => this.draw(frame), error: this.events.failed });
      this.decoder.configure(CODEC);
    }
    if (!this.decoder) return;
    try {
      this.decoder.decode(new EncodedVideoChunk({ type: keyframe ? "key" : "delta", timestamp: timeMs * 1000, data }));
    } catch (error) {
      this.events.failed();
    }
  }

  closeDecoder() {
    if (this.decoder && this.decoder.state === "configured") this.decoder.close();
    this.decoder = null;
  }

  draw(frame) {
    const { width, height } = frame.visibleRect;
    if (this.canvas.width !== width) Object.assign(this.canvas, { width, height });
    this.canvas.getContext("2d").drawImage(frame, 0, 0, width, height);
    this.shownMs = frame.timestamp / 1000;
    frame.close();
    this.events.shown();
  }
}
