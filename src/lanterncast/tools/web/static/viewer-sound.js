// Plays the sound alone, for a connection that cannot carry the picture.

import { Speaker } from "./viewer-speaker.js";

const SOUND_SLIP_MS = 150; // each move of the offset is a break in the sound

export class SoundPlayer {
  constructor(events) {
    Object.assign(this, { events, speaker: null, blocked: false, offsetMs: NaN });
  }

  get shownMs() {
    return performance.now() - this.offsetMs;
  }

  start() {
    this.offsetMs = NaN;
  }

  stop() {}

  play({ sound }, offsetMs) {
    if (!(Math.abs(offsetMs - this.offsetMs) < SOUND_SLIP_MS)) this.offsetMs = offsetMs;
    if (this.speaker) this.speaker.play(sound, this.offsetMs);
    this.events.shown();
  }

  setSound(on) {
    if (this.speaker) this.speaker.close();
    this.speaker = on ? new Speaker(this.events.silenced) : null;
  }

  wake() {
    if (this.speaker) this.speaker.wake();
  }
}
