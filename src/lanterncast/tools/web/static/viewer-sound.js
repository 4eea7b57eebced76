// Plays the sound alone, for a connection that cannot carry the picture.

import { Speaker } from "./viewer-speaker.js";

const SOUND_SLIP_MS = 150; // each move of the offset is a break in the sound

export class SoundPlayer {
  constructor(events) {
    Object.assign(this, { events, speaker: null, isOn: false, blocked: false, offsetMs: NaN });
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
    if (this.isOn) this.speaker.play(sound, this.offsetMs);
    this.events.shown();
  }

  setSound(on) {
    this.isOn = on;
    if (on) this.speaker = this.speaker || new Speaker(this.events.silenced);
  }

  wake() {
    if (this.speaker) this.speaker.wake();
  }

  // Call on a tap. WebKit starts a speaker only during one, and the line may grow thin much later.
  standBy() {
    this.speaker = this.speaker || new Speaker(() => {});
    this.wake();
  }
}
