// The little of WebM that the page reads and writes. The relay gives each element in a cluster a one-byte id and a
// four-byte size.

const CLUSTER_FIRST_BYTE = 0x1f;
const CLUSTER_HEAD_BYTES = 12;
const VOID = 0xec;
const TIMESTAMP = 0xe7;
const BLOCK = 0xa3;
const VIDEO_TRACK = 0x81;
export const SOUND_RATE = 48000;
export const PACKET_MS = 20;

const toNumber = (bytes) => bytes.reduce((sum, byte) => sum * 256 + byte, 0);

// `clusterMs` is that of the picture before. The relay's note says when it sent this one.
export function readPicture(bytes, clusterMs) {
  const picture = { clusterMs, sound: [] };
  for (let at = 0; at < bytes.length; ) {
    if (bytes[at] === CLUSTER_FIRST_BYTE) at += CLUSTER_HEAD_BYTES;
    const id = bytes[at];
    const body = bytes.subarray(at + 5, at + 5 + (toNumber(bytes.subarray(at + 1, at + 5)) & 0x0fffffff));
    at += 5 + body.length;
    if (id === VOID) Object.assign(picture, { sentMs: toNumber(body), bytes: bytes.subarray(at) });
    if (id === TIMESTAMP) picture.clusterMs = toNumber(body);
    if (id !== BLOCK) continue;
    const block = { timeMs: picture.clusterMs + toNumber(body.subarray(1, 3)), data: body.subarray(4) };
    if (body[0] === VIDEO_TRACK) Object.assign(picture, block, { keyframe: body[3] >= 0x80 });
    else picture.sound.push(block);
  }
  return { timeMs: picture.clusterMs, ...picture }; // sound alone has no time but that
}

export function joinBytes(parts) {
  const joined = new Uint8Array(parts.reduce((sum, part) => sum + part.length, 0));
  parts.reduce((at, part) => (joined.set(part, at), at + part.length), 0);
  return joined;
}

const hex = (text) => text.match(/../g).map((pair) => parseInt(pair, 16));
const ascii = (text) => [...text].map((letter) => letter.charCodeAt(0));

function ebml(id, ...parts) {
  const body = joinBytes(parts);
  return joinBytes([hex(id), hex((0x10000000 + body.length).toString(16)), body]);
}

// A whole file of these Opus packets.
export function soundFile(packets) {
  const lengthMs = new DataView(new ArrayBuffer(4));
  lengthMs.setFloat32(0, packets.length * PACKET_MS);
  const info = [ebml("2ad7b1", hex("0f4240")), ebml("4489", new Uint8Array(lengthMs.buffer))];
  const track = [ebml("d7", [1]), ebml("73c5", [1]), ebml("83", [2]), ebml("86", ascii("A_OPUS"))];
  const opusHead = ebml("63a2", ascii("OpusHead"), hex("0102000080bb0000000000"));
  const stereo48k = ebml("e1", ebml("b5", hex("473b8000")), ebml("9f", [2]));
  const blocks = packets.map((data, at) => ebml("a3", [0x81, (at * PACKET_MS) >> 8, at * PACKET_MS, 0x80], data));
  const segment = [
    ebml("1549a966", ...info),
    ebml("1654ae6b", ebml("ae", ...track, opusHead, stereo48k)),
    ebml("1f43b675", ebml("e7", [0]), ...blocks),
  ];
  return joinBytes([ebml("1a45dfa3", ebml("4282", ascii("webm"))), ebml("18538067", ...segment)]);
}
