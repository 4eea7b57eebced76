// Sound for the canvas. iPhones before iOS 26 have no AudioDecoder, so each few packets are decoded as a small
// file. Each piece is started by its own time, so sound cannot drift from the picture.

import { PACKET_MS, SOUND_RATE, soundFile } from "./viewer-webm.js";

const WARM_UP = 4; // packets before a piece, which Opus needs to settle
const PIECE = 6;
const FADE_S = 0.01; // pieces overlap, since each was decoded from another start
const SLIP_S = 0.04;
const START_MS = 1000;

export class Speaker {
  constructor(onSilenced) {
    if (navigator.audioSession) navigator.audioSession.type = "playback"; // or an iPhone's ring switch mutes it
    this.context = new AudioContext({ sampleRate: SOUND_RATE });
    this.context.resume().catch(() => {});
    Object.assign(this, { packets: [], sources: [], nextS: 0, queue: Promise.resolve() });
    this.timer = setTimeout(() => this.context.state === "suspended" && onSilenced(), START_MS);
  }

  // Call during a tap. Sound is then allowed, however long it takes to start.
  wake() {
    clearTimeout(this.timer);
    this.context.resume().catch(() => {});
  }

  close() {
    clearTimeout(this.timer);
    this.context.close();
  }

  play(packets, offsetMs) {
    this.offsetMs = offsetMs;
    if (this.context.state === "interrupted") this.context.resume().catch(() => {});
    for (const packet of packets) {
      const last = this.packets[this.packets.length - 1];
      if (last && packet.timeMs !== last.timeMs + PACKET_MS) this.packets = [];
      if (this.packets.push(packet) <= WARM_UP + PIECE) continue;
      const { timeMs } = this.packets[WARM_UP];
      const decoded = this.context.decodeAudioData(soundFile(this.packets.map(({ data }) => data)).buffer);
      const inTurn = Promise.all([decoded.catch(() => null), this.queue]);
      this.queue = inTurn.then(([buffer]) => buffer && this.speak(buffer, timeMs));
      this.packets = this.packets.slice(PIECE);
    }
  }

  speak(buffer, timeMs) {
    const context = this.context;
    // Never read outputLatency or getOutputTimestamp(): Firefox can deadlock in them, and the tab freezes for good.
    const waitS = (timeMs + this.offsetMs - performance.now()) / 1000;
    if (waitS < 0 || context.state !== "running") return;
    if (Math.abs(context.currentTime + waitS - this.nextS) > SLIP_S) {
      this.nextS = Math.round((context.currentTime + waitS) * SOUND_RATE) / SOUND_RATE;
      this.sources.forEach((source) => source.stop(this.nextS));
    }
    const source = Object.assign(context.createBufferSource(), { buffer });
    const lengthS = (PIECE * PACKET_MS) / 1000;
    source.onended = () => (this.sources = this.sources.filter((other) => other !== source));
    const fader = context.createGain();
    fader.gain.value = 0;
    fader.gain.setValueAtTime(0, this.nextS).linearRampToValueAtTime(1, this.nextS + FADE_S);
    fader.gain.setValueAtTime(1, this.nextS + lengthS).linearRampToValueAtTime(0, this.nextS + lengthS + FADE_S);
    source.connect(fader).connect(context.destination);
    source.start(this.nextS, (WARM_UP * PACKET_MS) / 1000, lengthS + FADE_S);
    this.sources.push(source);
    this.nextS += lengthS;
  }
}
