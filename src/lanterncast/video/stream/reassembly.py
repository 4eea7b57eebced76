"""Packets back into pictures.

Invariant: every picture that is handed over can be decoded, and is handed over by the time that it is due.
Its number of layers falls at any picture but rises only at a keyframe, and a picture that does not follow the
last one handed over counts as a fall to 0. So does one that is late, but a relay that plays sooner than the
delay can then go on from it.
"""

import math
from collections.abc import Callable

from lanterncast.model.mesh import Radio
from lanterncast.model.plan import Ladder
from lanterncast.video.stream.packets import KEYFRAME, LAYER_COUNT
from lanterncast.video.stream.picture import GAP_S, PICTURES_PER_S
from lanterncast.video.stream.playout import Playout
from lanterncast.video.stream.records import Record, Scanner
from lanterncast.video.stream.signatures import GROUP_PICTURES
from lanterncast.video.stream.slices import sides

BASE_MARGIN_S, UPPER_MARGIN_S = 0.05, 0.15
"""The least buffer with which a relay starts to play the base layer alone, and with others or after a
stall."""
STAMP_LAG_S = 2.0
"""What a stamp says of the notices may be so old, since it has come down a gateway's line."""
SLACK_FRAMES = 3
"""A relay may wake so much later than it meant to."""
CUT_SPREAD_S = 1.0
"""When a plan stops a layer, its last picture to arrive is at most so old."""
EARLY_S = 0.4
"""A clock may be behind the head-end's, so a picture that seems so early is kept until its time."""

_NEVER = -(1 << 40)


class WholePicture:
    """A picture as it is handed over, still in its packets."""

    def __init__(self, records: list[Record], payload_bytes: int, lag_ms: int) -> None:
        self.records, self.payload_bytes = records, payload_bytes
        """A record for each layer."""
        self.number, self.frame = records[0].number, records[0].frame
        self.keyframe = records[0].flags >= KEYFRAME
        self.lag_ms = lag_ms
        """From the encoder until it is due."""

    @property
    def ladder(self) -> Ladder:
        """The slots that each of its layers was encoded for."""
        return tuple(record.slots for record in self.records)

    def layers(self) -> list[bytes]:
        return [record.joined(self.payload_bytes) for record in self.records]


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
        self.least_rise = 0
        """Its layers rise to no fewer than these."""
        self.allowed = layer_count
        """Any layer above these falls at once."""
        self.flowing = layer_count
        """Those above these have stopped coming, so they fall with the first that ends."""
        self._cuts: list[tuple[int, int]] = []
        """When a plan lately took layers away, and how many it left."""
        self._cut_frames, self._early_frames = radio.frames(CUT_SPREAD_S), radio.frames(EARLY_S)
        self.is_hurried = False
        """Its viewers have waited so long that the base layer is not to wait for the others."""
        self.is_seeking = True
        """It has no picture to play, now or soon."""
        self.served: list[tuple[int, int, int]] = []
        """For each change: when it is due, the layers, and its first picture or -1. The caller drains it."""
        self.on_picture: Callable[[WholePicture], None] | None = None
        self.extra_lead_frames = 0
        """While nobody takes the pictures, the caller may poll so much less often."""
        self.playout = Playout(radio, delay_s)
        most_records = math.ceil((delay_s + 1) * PICTURES_PER_S)
        self._scanners = [Scanner(radio.payload_bytes, most_records) for _ in range(layer_count)]
        self.base_scanner = self._scanners[0]
        self._base = self.base_scanner.whole
        self._past_hole: Scanner | None = None
        self._stamp_lag_frames = radio.frames(STAMP_LAG_S)
        self._shown: list[Record] = []
        """The base of the last keyframe that was handed over, and of each picture since."""
        self.payload_bytes, self._frame_ms, self._lag_ms = radio.payload_bytes, radio.frame_ms, 0
        self._least_lead_frames, self._prompt_frames = nap_frames + SLACK_FRAMES, prompt_frames + SLACK_FRAMES
        self._interval_frames = math.ceil(1000 / PICTURES_PER_S / radio.frame_ms)
        self._gap_frames = radio.frames(GAP_S) + self._interval_frames
        self._base_margin, self._upper_margin = radio.frames(BASE_MARGIN_S), radio.frames(UPPER_MARGIN_S)
        self._number = self._encoded_frame = self._changed_frame = _NEVER
        self._decodable = 0
        """The layers of the last picture that was handed over."""
        self.patience = max(0, self.playout.delay_frames - self._prompt_frames - self._interval_frames)
        """The age from which it no longer waits for what is missing before a packet."""

    @property
    def ripeness(self) -> int:
        """The age in frames from which it wants a picture's packets."""
        lag = self.lag_frames - self._lead_frames - self._interval_frames
        return 0 if self.is_seeking else max(1, lag)

    @property
    def next_frame(self) -> int:
        """Until this, no picture is at its last moment."""
        if self.is_seeking:
            return -_NEVER
        encoded_frame = self._base[0].frame if self._base else self._encoded_frame + 1
        return self.playout.due(encoded_frame) - self._prompt_frames

    @property
    def _lead_frames(self) -> int:
        extra_frames = self.extra_lead_frames
        return self._least_lead_frames + (extra_frames if extra_frames and self.on_picture is None else 0)

    @property
    def lag_frames(self) -> int:
        """From the encoder until its latest picture was due."""
        playout = self.playout
        return playout.due(self._encoded_frame) - self._encoded_frame if self.layers else playout.lag_frames

    def push(self, layer: int, seq: int, data: bytes, start: int = 0, end: int = -1) -> None:
        """Packets from `seq` on, end to end, in `data[start:end]`. Only the last may be short."""
        end = len(data) if end < 0 else end
        if layer == 1:  # It is kept for a second, and must not keep all the rest.
            data, start, end = data[start:end], 0, end - start
        self._scanners[layer - 1].push(seq, data, start, end)

    def since_keyframe(self) -> list[WholePicture]:
        """What a viewer who comes now needs, to start at once: the base of the pictures that it missed."""
        return [WholePicture([base], self.payload_bytes, self._lag_ms) for base in self._shown if self.layers]

    def board(self) -> bytes:
        """Returns the notices as they last came, though their picture may not be due yet."""
        record = self.base_scanner.with_board
        if record is None or not record.flags:
            return b""
        return next(sides(record.joined(self.payload_bytes)), (0, b""))[1]

    def look_past_hole(self, seq: int, data: bytes) -> None:
        """Takes base packets that wait behind a hole, for the sake of the notices in them."""
        scanner = self._past_hole = self._past_hole or Scanner(self.payload_bytes, 1)
        scanner.push(seq, data, 0, len(data))
        if scanner.with_board is not None:
            self.base_scanner.note_board(scanner.with_board)

    def end_notices(self, frame: int) -> None:
        """A stamp of this frame says that none stand. That ends a board which the store has forgotten."""
        record = self.base_scanner.with_board
        if record is None or record.flags:
            self.base_scanner.note_board(Record(-1, frame - self._stamp_lag_frames, 0, 0, 0))

    def ahead(self) -> list[WholePicture]:
        """Returns the bases that come next, as far as the signature of those handed over may be."""
        bases = self._base[: GROUP_PICTURES - 1]
        return [WholePicture([base], self.payload_bytes, self.playout.delay_ms) for base in bases]

    def poll(self, frame: int) -> None:
        """Hands over the pictures that would be due before the next poll."""
        base, playout = self._base, self.playout
        while base:
            number, encoded_frame, flags = base[0].number, base[0].frame, base[0].flags
            if number <= self._number and encoded_frame <= self._encoded_frame:
                base.pop(0)  # A radio that has been replaced hands over again what it holds.
                continue
            follows = (
                number == self._number + 1 and 0 <= encoded_frame - self._encoded_frame <= self._gap_frames
            )
            if self.is_seeking:
                if frame < encoded_frame <= frame + self._early_frames:
                    return
                in_time = frame <= encoded_frame + playout.delay_frames > self._changed_frame
                if not ((follows or flags & KEYFRAME) and in_time and encoded_frame <= frame):
                    base.pop(0)
                    continue
                self.is_seeking = False
                is_wide = follows or (self.expected > 1 and not self.is_hurried)
                earliest = frame + (self._upper_margin if is_wide else self._base_margin)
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

    def note_cut(self, frame: int, left: int) -> None:
        """A new plan leaves so many layers. The rest end at different pictures, but are to fall together."""
        self._cuts = [cut for cut in self._cuts if cut[0] >= frame - self.playout.delay_frames]
        self._cuts.append((frame, left))

    def _hand_over(self, due: int, may_wait: bool) -> bool:
        """Hands over the oldest picture, unless it is worth waiting for more of its layers."""
        base, count = self._base[0], 0
        number, encoded_frame, flags = base.number, base.frame, base.flags
        most = (
            min(flags & LAYER_COUNT, max(self.layers, self.timely)) if flags & KEYFRAME else self._decodable
        )
        while count < min(most, self.allowed):
            whole = self._scanners[count].whole
            while whole and whole[0].number < number:
                whole.pop(0)
            if not (whole and whole[0].number == number):
                if (
                    may_wait
                    and not whole
                    and count < min(flags & LAYER_COUNT, max(self.layers, self.expected))
                ):
                    return False
                break
            count += 1
        if count < self.least_rise:
            count = min(count, self.layers)
        if count < self.layers:
            count = min(count, self.flowing)
            for frame, left in self._cuts:
                if frame - self._cut_frames <= encoded_frame <= frame:
                    count = min(count, left)
        if count != self.layers:
            self.playout.mark(encoded_frame)
            self._change(due, count, number)
        if flags & KEYFRAME:
            self._shown.clear()
        elif len(self._shown) == 2 * PICTURES_PER_S:
            self._shown.pop(0)
        self._shown.append(base)
        self._lag_ms = round((due - encoded_frame) * self._frame_ms)
        if (on_picture := self.on_picture) is not None and count:
            records = [self._scanners[layer].whole[0] for layer in range(count)]
            on_picture(WholePicture(records, self.payload_bytes, self._lag_ms))
        for layer in range(count):
            self._scanners[layer].whole.pop(0)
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
