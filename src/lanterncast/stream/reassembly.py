"""Packets back into pictures.

Invariant: every picture that is handed over can be decoded, and is handed over by the time that it is due.
Its number of layers falls at any picture but rises only at a keyframe, and a picture that does not follow the
last one handed over counts as a fall to 0. So does one that is late, but a relay that plays sooner than the
delay can then go on from it.

This runs in every relay on every wake, so payloads are only counted and kept by reference. Their bytes are
joined only for the layers that someone watches.
"""

import math
from collections import deque
from collections.abc import Callable
from typing import NamedTuple

from lanterncast.model.mesh import Radio
from lanterncast.model.plan import Ladder
from lanterncast.stream.packets import KEYFRAME, OFFSET_BYTES, PREFIX_BYTES, RECORD
from lanterncast.stream.picture import GAP_S, PICTURES_PER_S
from lanterncast.stream.playout import Playout

BASE_MARGIN_S, UPPER_MARGIN_S = 0.05, 0.3
"""The least buffer with which a relay starts to play the base layer alone, and with others or after a
stall."""
SLACK_FRAMES = 3
"""A relay may wake so much later than it meant to."""
MAX_RECORD_BYTES = 8 << 20

_NEVER = -(1 << 40)
_HEADER_BYTES = RECORD.size
_unpack_header = RECORD.unpack_from

_Record = tuple[int, int, int, list[bytes], int, int, int]
"""Picture number, encoder's frame, flags, the runs that hold it, its start in the first, size and slots."""


class WholePicture(NamedTuple):
    """A picture as it is handed over, still in its packets."""

    number: int
    frame: int
    keyframe: bool
    records: list[_Record]
    """One for each layer."""
    payload_bytes: int
    lag_ms: int = 0
    """From the encoder until it is due."""

    @property
    def ladder(self) -> Ladder:
        """The slots that each of its layers was encoded for."""
        return tuple(record[6] for record in self.records)

    def layers(self) -> list[bytes]:
        return [_join(record, self.payload_bytes) for record in self.records]


class _Stream:
    """One layer: its whole records, and the one still arriving."""

    __slots__ = ("missing_bytes", "next_seq", "open", "whole")

    def __init__(self, most_records: int) -> None:
        self.whole: deque[_Record] = deque(maxlen=most_records)
        self.open: _Record = (-1, 0, 0, [], 0, 0, 0)
        self.missing_bytes = self.next_seq = 0


class Reassembler:
    def __init__(
        self, radio: Radio, layer_count: int, delay_s: float, nap_frames: int = 1, prompt_frames: int = 1
    ) -> None:
        """The caller polls at least every `nap_frames`, and every `prompt_frames` from `next_frame` on."""
        self.layers = 0
        self.expected = layer_count
        """A keyframe waits until the last moment for so many layers."""
        self.timely = layer_count
        """No layer above these rises, since it would soon fall again."""
        self.is_hurried = False
        """Its viewers have waited so long that the base layer is not to wait for the others."""
        self.is_seeking = True
        """It has no picture to play, now or soon."""
        self.served: list[tuple[int, int, int]] = []
        """For each change: when it is due, the layers, and its first picture or -1. The caller drains it."""
        self.on_picture: Callable[[WholePicture], None] | None = None
        self.playout = Playout(radio, delay_s)
        self._streams = [_Stream(math.ceil((delay_s + 1) * PICTURES_PER_S)) for _ in range(layer_count)]
        self._base = self._streams[0].whole
        self._shown: deque[_Record] = deque(maxlen=2 * PICTURES_PER_S)
        """The base of the last keyframe that was handed over, and of each picture since."""
        self._stride, self._frame_ms, self._lag_ms = radio.payload_bytes, radio.frame_ms, 0
        self._lead_frames, self._prompt_frames = nap_frames + SLACK_FRAMES, prompt_frames + SLACK_FRAMES
        self._interval_frames = math.ceil(1000 / PICTURES_PER_S / radio.frame_ms)
        self._gap_frames = radio.frames(GAP_S) + self._interval_frames
        self._margins = radio.frames(BASE_MARGIN_S), radio.frames(UPPER_MARGIN_S)
        self._number = self._encoded_frame = self._changed_frame = _NEVER
        self._decodable = 0
        """The layers of the last picture that was handed over."""
        self.patience = max(0, self.playout.delay_frames - self._prompt_frames - self._interval_frames)
        """The age from which it no longer waits for what is missing before a packet."""

    @property
    def ripeness(self) -> int:
        """The age in frames from which it wants a picture's packets."""
        lag = self._lag_frames - self._lead_frames - self._interval_frames
        return 0 if self.is_seeking else max(0, lag)

    @property
    def next_frame(self) -> int:
        """Until this, no picture is at its last moment."""
        if self.is_seeking:
            return -_NEVER
        encoded_frame = self._base[0][1] if self._base else self._encoded_frame + 1
        return self.playout.due(encoded_frame) - self._prompt_frames

    @property
    def _lag_frames(self) -> int:
        playout = self.playout
        return playout.due(self._encoded_frame) - self._encoded_frame if self.layers else playout.lag_frames

    def push(self, layer: int, seq: int, run: bytes) -> None:
        """Consecutive packets from `seq` on, end to end. Only the last may be short."""
        stream, stride = self._streams[layer - 1], self._stride
        missing, record = stream.missing_bytes * (seq == stream.next_seq), stream.open
        end, run_end = 0, len(run)
        stream.next_seq = seq - (-run_end // stride)
        if missing:
            record[3].append(run)
        while end < run_end:
            if missing:
                passed = min((missing - 1) // (stride - PREFIX_BYTES), (run_end - end - 1) // stride)
                missing -= passed * (stride - PREFIX_BYTES)
                end += passed * stride
            body, end = end + PREFIX_BYTES, min(end + stride, run_end)
            if missing:
                at = body + missing
                if at > end:
                    missing = at - end if end > body else 0
                    break
                stream.whole.append(record)
                missing = 0
            else:
                at = body + int.from_bytes(run[body - OFFSET_BYTES : body], "little")
            while at + _HEADER_BYTES <= end:
                size, number, encoded_frame, flags, slots = _unpack_header(run, at)
                if size > MAX_RECORD_BYTES:
                    break
                at += _HEADER_BYTES
                record = (number, encoded_frame, flags, [run], at, size, slots)
                at += size
                if at > end:
                    missing = at - end
                else:
                    stream.whole.append(record)
        stream.missing_bytes, stream.open = missing, record

    def since_keyframe(self) -> list[WholePicture]:
        """What a viewer who comes now needs, to start at once: the base of the pictures that it missed."""
        shown = self._shown if self.layers else ()
        return [
            WholePicture(base[0], base[1], base[2] >= KEYFRAME, [base], self._stride, self._lag_ms)
            for base in shown
        ]

    def poll(self, frame: int) -> None:
        """Hands over the pictures that would be due before the next poll."""
        base, playout = self._base, self.playout
        while base:
            number, encoded_frame, flags = base[0][:3]
            if number <= self._number and encoded_frame <= self._encoded_frame:
                base.popleft()  # A radio that has been replaced hands over again what it holds.
                continue
            follows = (
                number == self._number + 1 and 0 <= encoded_frame - self._encoded_frame <= self._gap_frames
            )
            if self.is_seeking:
                in_time = frame <= encoded_frame + playout.delay_frames > self._changed_frame
                if not ((follows or flags & KEYFRAME) and in_time and encoded_frame <= frame):
                    base.popleft()
                    continue
                self.is_seeking = False
                earliest = frame + self._margins[follows or (self.expected > 1 and not self.is_hurried)]
                playout.start(encoded_frame, earliest, at_once=follows)
            due = playout.due(encoded_frame)
            if due < frame or (self.layers and not follows):
                self._break(due - (not follows))
            elif due > frame + self._lead_frames or not self._hand_over(
                due, due > frame + self._prompt_frames
            ):
                return
        if self.layers and frame > playout.due(self._encoded_frame + self._gap_frames):
            self._break(frame)

    def _hand_over(self, due: int, may_wait: bool) -> bool:
        """Hands over the oldest picture, unless it is worth waiting for more of its layers."""
        number, encoded_frame, flags = self._base[0][:3]
        most = min(flags & ~KEYFRAME, max(self.layers, self.timely)) if flags & KEYFRAME else self._decodable
        streams, count = self._streams[:most], 0
        for stream in streams:
            whole = stream.whole
            while whole and whole[0][0] < number:
                whole.popleft()
            if not (whole and whole[0][0] == number):
                if may_wait and not whole and count < min(flags & ~KEYFRAME, max(self.layers, self.expected)):
                    return False
                break
            count += 1
        if count != self.layers:
            self.playout.mark(encoded_frame)
            self._change(due, count, number)
        if flags & KEYFRAME:
            self._shown.clear()
        self._shown.append(self._base[0])
        self._lag_ms = round((due - encoded_frame) * self._frame_ms)
        records = [stream.whole.popleft() for stream in streams[:count]]
        if on_picture := self.on_picture:  # Another thread clears it when the last viewer leaves.
            on_picture(
                WholePicture(number, encoded_frame, flags >= KEYFRAME, records, self._stride, self._lag_ms)
            )
        self._number, self._encoded_frame, self._decodable = number, encoded_frame, count
        return True

    def _break(self, by_frame: int) -> None:
        """It is dated from when the next picture was due, however much later that is noticed."""
        if self.layers:
            last_due = self.playout.due(self._encoded_frame)
            self._change(max(min(last_due + self._interval_frames - 1, by_frame), self._changed_frame), 0, -1)
            self.playout.stop(self._changed_frame)
        self.is_seeking, self.playout.lag_frames = True, self.playout.delay_frames

    def _change(self, frame: int, layers: int, number: int) -> None:
        self.layers, self._changed_frame = layers, frame
        self.served.append((frame, layers, number))


def _join(record: _Record, stride: int) -> bytes:
    """A record goes on only from a full payload, so the prefixes within it lie a stride apart."""
    runs, start, size = record[3:6]
    room = -start % stride
    if size <= room:
        return runs[0][start : start + size]
    length = size + PREFIX_BYTES * math.ceil((size - room) / (stride - PREFIX_BYTES))
    data = bytearray()
    for run in runs:
        data += memoryview(run)[start : start + length - len(data)]
        start = 0
    for removed in range(PREFIX_BYTES):
        del data[room :: stride - removed]
    return bytes(data)
