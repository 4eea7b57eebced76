"""Packets back into pictures.

Invariant: every picture that is handed over can be decoded. Its number of layers falls at any picture but
rises only at a keyframe, and a picture that does not follow the last one handed over counts as a fall to 0.

This runs in every relay on every frame, so payloads are only counted and kept by reference. Their bytes
are joined only for the layers that someone watches.
"""

import math
from collections import deque
from collections.abc import Callable, Sequence
from typing import NamedTuple

from lanterncast.model.mesh import Radio
from lanterncast.model.plan import Ladder
from lanterncast.stream.account import Account
from lanterncast.stream.packets import KEYFRAME, OFFSET_BYTES, RECORD
from lanterncast.stream.picture import GAP_S, LATE_S, PICTURES_PER_S
from lanterncast.stream.restraint import STUTTER_S, Restraint

QUIET_S = 0.6
"""A layer that brings nothing for this long has stopped, unless it is being mended."""
RISE_WAIT_S = 0.5
"""How long a keyframe waits for a layer that is not yet served."""
RISING_DELAY_S = 0.8
"""Under loss, an upper layer rises only if its newest picture took no longer than this."""
CLOSE_CALL_S = 0.65
"""Bursts that delay the base layer by this much will now and then break it."""
LONG_OUTAGE_S, HURRIED_WAIT_S = 2.0, 0.12
"""In an outage this long the base layer matters more than a rise, and a keyframe waits only this long."""
PROMISED_S = 3.0
"""No keyframe's wait takes an outage past this."""
STALLED_S = 0.15
"""It does not wait for one that has brought nothing while the base flowed for this long."""
EARLY_AFTER_S = 0.1
"""A picture that has waited this long for an upper layer goes to the viewers who can do without it."""
POLL_SLACK_S = 0.16
"""A relay that sends no video may sleep for this long between polls."""
MAX_RECORD_BYTES = 8 << 20
MAX_WAITING_RECORDS = 2 * PICTURES_PER_S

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
    early: bool = False
    """It is still waiting for layers, or behind a picture that is, and will come again unless it breaks."""

    @property
    def ladder(self) -> Ladder:
        """The slots that each of its layers was encoded for."""
        return tuple(record[6] for record in self.records)

    def layers(self) -> list[bytes]:
        return [_join(record, self.payload_bytes) for record in self.records]


class _Stream:
    """One layer: its whole records with the frames in which they arrived, and the one still arriving."""

    __slots__ = (
        "arrived",
        "heard_frame",
        "mending_frame",
        "missing_bytes",
        "offered",
        "open",
        "skipped",
        "whole",
    )

    def __init__(self) -> None:
        self.whole: deque[tuple[_Record, int]] = deque(maxlen=MAX_WAITING_RECORDS)
        self.open: _Record = (-1, 0, 0, [], 0, 0, 0)
        self.skipped = self.open
        """What was open at the last gap. While it still is, no picture has begun since."""
        self.missing_bytes = 0
        self.heard_frame = self.mending_frame = _NEVER
        self.arrived = 0
        """By when all the pictures that were handed over with this layer had arrived, up to this layer."""
        self.offered = _NEVER
        """The last picture that was offered early with this as its top layer."""


class Reassembler:
    def __init__(
        self, radio: Radio, layer_count: int, asks: Sequence[int] | None = None, prompt_frames: int = 0
    ) -> None:
        """With `prompt_frames`, the caller promises to poll that often near `late_frame`."""
        self._prompt_frames = prompt_frames
        self.layers = 0
        self._restraint = Restraint(radio, layer_count, [layer_count] if asks is None else asks)
        self._account = Account(layer_count)
        self.served = self._account.rows
        """Frame and layers for each change, a little after `layers` shows it. The caller drains it."""
        self.on_picture: Callable[[WholePicture], None] | None = None
        self._streams = [_Stream() for _ in range(layer_count)]
        self._base = self._streams[0].whole
        self._shown: deque[_Record] = deque(maxlen=MAX_WAITING_RECORDS)
        """The base of the last keyframe that was handed over, and of each picture since."""
        self._stride = radio.payload_bytes
        self._interval_frames = math.ceil(1000 / PICTURES_PER_S / radio.frame_ms)
        self._late_frames = radio.frames(LATE_S)
        self._gap_frames = radio.frames(GAP_S) + self._interval_frames
        self._quiet_frames = radio.frames(QUIET_S)
        self._rising_frames = radio.frames(RISING_DELAY_S)
        self._close_frames = radio.frames(CLOSE_CALL_S)
        self._rise_frames = radio.frames(RISE_WAIT_S)
        self._outage_frames = radio.frames(LONG_OUTAGE_S)
        self._hurried_frames = radio.frames(HURRIED_WAIT_S)
        self._promised_frames = radio.frames(PROMISED_S)
        self._stalled_frames = radio.frames(STALLED_S)
        self._stutter_frames = radio.frames(STUTTER_S)
        self._early_frames = radio.frames(EARLY_AFTER_S)
        self._slack_frames = radio.frames(POLL_SLACK_S)
        self._number = self._encoded_frame = self._alive_frame = _NEVER
        self._polled_frame = 0
        self._boot_frame: int | None = None

    def push(self, layer: int, runs: list[bytes], frame: int) -> None:
        """The next packets of a layer, in order and without gaps, which arrived by `frame`.

        A run is one payload, or several end to end, of which only the last may be short.
        """
        if not runs:
            return
        stream, stride = self._streams[layer - 1], self._stride
        stream.heard_frame = frame
        if layer == 1:
            self._note_life(frame)
        missing, record = stream.missing_bytes, stream.open
        for run in runs:
            end, run_end = 0, len(run)
            if missing:
                record[3].append(run)
            while end < run_end:
                if missing:
                    passed = min((missing - 1) // (stride - OFFSET_BYTES), (run_end - end - 1) // stride)
                    missing -= passed * (stride - OFFSET_BYTES)
                    end += passed * stride
                body, end = end + OFFSET_BYTES, min(end + stride, run_end)
                if missing:
                    at = body + missing
                    if at > end:
                        missing = at - end if end > body else 0
                        break
                    stream.whole.append((record, frame))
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
                        stream.whole.append((record, frame))
        stream.missing_bytes, stream.open = missing, record

    @property
    def late_frame(self) -> int:
        """While it serves any layer: no later picture is late before this."""
        return self._encoded_frame + self._late_frames

    @property
    def is_starving(self) -> bool:
        """Pictures come only in snatches, each over before it is handed on. The next must not wait at all."""
        return self._account.rose_in_vain and self.layers > 0

    def encoded_frame(self, layer: int) -> int | None:
        """When the picture now arriving in this layer left the encoder, unless its start was missed."""
        stream = self._streams[layer - 1]
        return None if stream.open is stream.skipped else stream.open[1]

    def has_keyframe(self) -> bool:
        """Whether the base of a keyframe is arriving, or is waiting to be handed over."""
        base = self._streams[0]
        arriving = base.missing_bytes > 0 and base.open[2] >= KEYFRAME
        return arriving or any(record[2] >= KEYFRAME for record, _ in base.whole)

    def since_keyframe(self) -> list[WholePicture]:
        """What a viewer who comes now needs, to start at once: the base of the pictures that it missed."""
        shown = self._shown if self.layers else ()
        return [WholePicture(base[0], base[1], base[2] >= KEYFRAME, [base], self._stride) for base in shown]

    def slots(self, layer: int) -> int:
        """What the picture last begun in this layer was encoded for, or 0 if none has been."""
        return self._streams[layer - 1].open[6]

    def mending(self, layer: int, frame: int) -> None:
        """This layer has not stopped: it is held up by holes that should soon be filled."""
        stream = self._streams[layer - 1]
        stream.heard_frame = stream.mending_frame = frame
        if layer == 1:
            self._note_life(frame)
        self._restraint.hole(frame)

    def lost(self, frame: int) -> None:
        """Some link has lost a packet. Beside a second sender that seldom leaves a hole."""
        self._restraint.loss(frame)

    def set_bursts(self, in_bursts: bool) -> None:
        """Whether the relay's links have lately lost packets in bursts."""
        self._restraint.in_bursts = in_bursts

    def skip(self, layer: int) -> None:
        """Some packets of this layer are lost for good, or the layer has stopped: do not wait for them."""
        stream = self._streams[layer - 1]
        stream.missing_bytes, stream.heard_frame, stream.skipped = 0, _NEVER, stream.open

    def trouble(self, frame: int) -> None:
        """The leader found in this frame that something had failed or returned, or that loss had changed."""
        self._restraint.trouble(frame)

    def switch(self, frame: int) -> None:
        """An epoch starts."""
        self._restraint.switch(frame)

    def poll(self, frame: int) -> None:
        """Hands over the pictures that are whole, or can wait no longer."""
        if self._boot_frame is None:
            self._boot_frame = frame
        base = self._base
        while base:
            number, encoded_frame, flags = base[0][0][:3]
            in_time = 0 <= frame - encoded_frame <= self._late_frames
            if self.layers and not (
                in_time
                and number == self._number + 1
                and encoded_frame - self._encoded_frame <= self._gap_frames
            ):
                self._fall(0, frame)
            if not (in_time and (self.layers or flags & KEYFRAME)):
                base.popleft()
            elif not self._hand_over(frame):
                if (on_picture := self.on_picture) and frame - base[0][1] > self._early_frames:
                    self._offer_early(on_picture, self._streams[: self._ceiling(frame)])
                break
        else:
            if self.layers and frame - self._encoded_frame > self._late_frames + self._interval_frames:
                self._fall(0, frame)
        if self._account.pencilled:
            dues = (self._due(stream, frame) for stream in self._streams[: self.layers])
            self._account.settle(min(dues, default=math.inf))
        self._polled_frame = frame

    def _hand_over(self, frame: int) -> bool:
        """Hands over the oldest picture, unless it is worth waiting for more of its layers."""
        number, encoded_frame, flags = self._base[0][0][:3]
        count, most = 0, self._ceiling(frame) if flags & KEYFRAME else self.layers
        for stream in self._streams[: min(flags & ~KEYFRAME, most)]:
            whole = stream.whole
            while whole and whole[0][0][0] < number:
                whole.popleft()
            if whole and whole[0][0][0] == number:
                if count >= max(self.layers, 1) and self._is_behind(stream, frame):
                    break
                count += 1
            elif not whole and self._worth_waiting(stream, count + 1, frame):
                return False
            else:
                break
        if count < self.layers:
            self._fall(count := self._restraint.floor(self.layers, count, frame), frame)
        elif count > self.layers:
            self._restraint.change(self.layers, count, frame)
            self._account.rise(self.layers, count, frame)
            self.layers = count
        if not count:
            self._base.popleft()
            return True
        if flags >= KEYFRAME:
            self._shown.clear()
        self._shown.append(self._base[0][0])
        if self._base[0][1] - encoded_frame > self._close_frames:
            self._restraint.close_call(frame)
        streams = self._streams[:count]
        if on_picture := self.on_picture:
            records = [stream.whole[0][0] for stream in streams]
            on_picture(WholePicture(number, encoded_frame, flags >= KEYFRAME, records, self._stride))
        arrived = _NEVER
        for stream in streams:
            if (own := stream.whole.popleft()[1]) > arrived:
                arrived = own
            if arrived > stream.arrived:
                stream.arrived = arrived
        self._number, self._encoded_frame = number, encoded_frame
        return True

    def _is_behind(self, stream: _Stream, frame: int) -> bool:
        """Under loss, a layer that is only just in time would fall again at once, and waste two changes."""
        record, arrived = stream.whole[-1]
        return arrived - record[1] > self._rising_frames and self._restraint.loss_stands(frame)

    def _worth_waiting(self, stream: _Stream, layer: int, frame: int) -> bool:
        number, encoded_frame = self._base[0][0][:2]
        next_poll_frame = frame + max(frame - self._polled_frame, self._slack_frames)
        if self.layers and self._prompt_frames:
            next_poll_frame = frame + self._prompt_frames
        return (
            (stream.open[0] < number or (stream.open[0] == number and stream.missing_bytes > 0))
            and frame - stream.heard_frame <= self._quiet_frames
            and next_poll_frame - encoded_frame <= self._late_frames
            and (layer <= self.layers or self._may_rise(stream, frame))
        )

    def _may_rise(self, stream: _Stream, frame: int) -> bool:
        """After a break every layer has been silent, so silence then counts only from the keyframe."""
        arrived = self._base[0][1]
        if self.layers and frame - stream.mending_frame <= self._stalled_frames:
            return True
        silent_since = stream.heard_frame if self.layers else max(stream.heard_frame, arrived)
        return (
            frame - arrived <= self._rise_wait_frames(frame)
            and self._streams[0].heard_frame - silent_since <= self._stalled_frames
        )

    def _rise_wait_frames(self, frame: int) -> int:
        dark_frames = frame - max(self._encoded_frame, self._boot_frame or 0)
        if self._account.rose_in_vain or 0 <= self._promised_frames - dark_frames <= self._slack_frames:
            return -1
        return self._hurried_frames if dark_frames > self._outage_frames else self._rise_frames

    def _offer_early(self, on_picture: Callable[[WholePicture], None], streams: list[_Stream]) -> None:
        """Each waiting picture with the layers that it has, whenever it has gained one."""
        layers = [{record[0]: record for record, _ in stream.whole} for stream in streams]
        for number, encoded_frame, flags, *_ in layers[0].values():
            count = [*(number in layer for layer in layers), False].index(False)
            records = [layer[number] for layer in layers[:count]]
            top = self._streams[count - 1]
            if number > top.offered:
                top.offered = number
                on_picture(
                    WholePicture(number, encoded_frame, flags >= KEYFRAME, records, self._stride, early=True)
                )

    def _ceiling(self, frame: int) -> int:
        return self._restraint.ceiling(self.layers, frame)

    def _note_life(self, frame: int) -> None:
        """Only a long silence of the base is a sign of failure. Loss alone can starve the other layers."""
        if _NEVER < self._alive_frame < frame - self._stutter_frames:
            self._restraint.silence(self._alive_frame, frame)
        self._alive_frame = max(frame, self._alive_frame)

    def _fall(self, layers: int, frame: int) -> None:
        self._restraint.change(self.layers, layers, frame)
        for left in reversed(range(layers, self.layers)):
            self._account.fall(left, self._due(self._streams[left], frame))
        self.layers = layers

    def _due(self, stream: _Stream, frame: int) -> int:
        """When the next picture was due with this layer, or `frame` if that is still to come."""
        return min(stream.arrived + self._interval_frames, frame)


def _join(record: _Record, stride: int) -> bytes:
    """A record goes on only from a full payload, so the offsets within it lie a stride apart."""
    runs, start, size = record[3:6]
    room = -start % stride
    if size <= room:
        return runs[0][start : start + size]
    length = size + OFFSET_BYTES * math.ceil((size - room) / (stride - OFFSET_BYTES))
    data = bytearray()
    for run in runs:
        data += memoryview(run)[start : start + length - len(data)]
        start = 0
    for removed in range(OFFSET_BYTES):
        del data[room :: stride - removed]
    return bytes(data)
