"""One layer of the stream in one relay: taken from any neighbour, put in order, mended and passed on.

Invariant: a relay sends only payloads that it has heard, each once unless a neighbour asks again.

The radio passes a packet on as soon as it arrives, so a hole delays only itself. A relay with a hole asks the
neighbour that feeds it, which resends from the layer's headroom. The same exchange bridges the gap when a
new epoch moves a relay to a quicker path, which is why a switch costs no picture. Senders that are new to
the layer lack the gap too, so the request climbs through them, a hop in two frames, to one that has it.

Breaks are dated by when packets came, which the radio does not say: they may have lain in its inbox through
a sleep or a pause. So a packet is never dated by when it is read, only by the last `hand_on` before that.
"""

from collections import deque
from collections.abc import Iterator
from struct import Struct

from lanterncast.mac.radio import NOBODY, REPAIR, VIDEO, item, nearest
from lanterncast.model.mesh import Radio
from lanterncast.video.reassembly import Reassembler

WANTED = Struct("<BHI")
"""Layer, the low bits of a seq, and a bit for each of the 32 packets from there that is wanted."""
REQUEST_SPAN = 32
MAX_REQUESTS = 3
ASK_EVERY_FRAMES = 8
SLOWER_PATH_FRAMES = 4
"""When a faster path appears the old one still fills the gap. Asking for it too would double the backlog."""
CROSSING_FRAMES = 4
"""A request for a packet sent this recently has crossed it on the air."""

PATIENCE_S = 0.45
"""A hole that is older cannot be filled in time for its picture."""
BRIDGE_S = 0.15
"""A wide gap in an upper layer has this much longer: its packets may be at the far end of a new branch."""
LONGEST_GAP_S = 0.35
NEARLY_LATE_S = 0.75
HISTORY_S = 0.8
RESTART_AFTER_S = 2


class LayerStream:
    def __init__(
        self, radio: Radio, layer: int, slots: int, pictures: Reassembler, outbox: list[bytes]
    ) -> None:
        self.keeps = False
        """Whether this relay sends the layer, or soon will."""
        self.holes: dict[int, int] = {}
        """Seqs wanted here or by a neighbour, and the frames in which they were missed."""
        self.source = 0
        self.asks = 0
        """Requests made since a hole was last filled."""
        self.bridging = False
        """A neighbour wants packets from before this relay had the layer, and it has yet to ask in turn."""
        self._layer, self.slots, self._stride = layer, slots, radio.payload_bytes
        self._late_frames = radio.frames(NEARLY_LATE_S)
        self._pictures, self._outbox = pictures, outbox
        self._expected = -1
        self._ready: list[bytes] = []
        self._early: dict[int, tuple[bytes, int]] = {}
        self._since_frame = 0
        """The earliest that a packet which is read now can have come."""
        self._arrivals: dict[int, int] = {}
        """By place in `_ready`, the same for those that came out of order."""
        self._history_span = radio.frames(HISTORY_S) * slots
        self._history: deque[tuple[int, bytes]] = deque(maxlen=self._history_span)
        self._passed: dict[int, int] = {}
        self._top = self._shed_below = self._ask_frame = self._heard_frame = 0
        self._max_gap = radio.frames(LONGEST_GAP_S) * slots
        self._reach = self._history_span if layer > 1 else self._max_gap
        """How far back it fetches for a neighbour."""
        self._bridge_frames = radio.frames(BRIDGE_S) if layer > 1 else 0
        self._patience_frames = radio.frames(PATIENCE_S)
        self._restart_frames = radio.frames(RESTART_AFTER_S)

    def receive(self, seq: int, run: bytes, sender: int, frame: int) -> None:
        """Consecutive packets from `seq` on, end to end. They are cut apart only if something is amiss."""
        if seq == self._expected and not self._early:
            self._expected, self.source = seq + 1 + (len(run) - 1) // self._stride, sender
            self._ready.append(run)
            if self.keeps:
                self._history.append((seq, run))
            return
        for number, payload in self._packets(seq, run):
            if self._receive_out_of_order(number, payload, sender, frame) and self.keeps:
                self._history.append((number, payload))

    def inject(self, seq: int, payload: bytes, frame: int) -> None:
        """A packet that did not come through the radio."""
        self.receive(seq, payload, self.source if self._expected >= 0 else NOBODY, frame)
        self._outbox.append(item(VIDEO, self._layer, seq, payload))

    def newest_seq(self) -> int:
        return max(self._top, self._expected) - 1

    def hand_on(self, frame: int) -> None:
        """Gives the reassembler the packets that are in order. All that came before `frame` has been read."""
        if self._ready:
            self._push_ready(frame)
        self._since_frame = frame

    def stop(self, frame: int) -> None:
        """No neighbour sends the layer any more. What has come is handed on first, or it would seem a gap."""
        self.hand_on(frame)
        self._pictures.skip(self._layer)

    def review_holes(self, frame: int) -> bool:
        """Gives up on those that are too old, and says whether it is time to ask for the others."""
        holes = self.holes
        while holes and frame - holes[oldest := next(iter(holes))] > self._patience_frames:
            del holes[oldest]
        while self._early and self._expected not in holes:
            self._skip_to(min([*self._early, *(seq for seq in holes if seq > self._expected)]), frame)
        return bool(holes) and frame >= self._ask_frame

    def requests(self, frame: int) -> list[bytes]:
        self._ask_frame, self.bridging = frame + ASK_EVERY_FRAMES, False
        self.asks += 1
        spans: list[list[int]] = []
        for seq in sorted(self.holes):
            if not spans or seq - spans[-1][0] >= REQUEST_SPAN:
                spans.append([seq, 0])
            spans[-1][1] |= 1 << seq - spans[-1][0]
        return [WANTED.pack(self._layer, first & 0xFFFF, wanted) for first, wanted in spans[:MAX_REQUESTS]]

    def hear_request(self, low_bits: int, wanted: int, frame: int) -> None:
        first = nearest(low_bits, self._expected)
        for seq in (first + bit for bit in range(wanted.bit_length() * self.keeps) if wanted >> bit & 1):
            crossed = frame - self._passed.get(seq, -CROSSING_FRAMES) <= CROSSING_FRAMES
            if crossed or seq < self._shed_below or seq in self.holes:
                continue
            if payload := self._recall(seq):
                self._outbox.append(item(REPAIR, self._layer, seq, payload))
                self._note_passed(seq, frame)
            elif max(0, self._expected - self._reach) <= seq < self._expected:
                self.holes[seq] = frame + self._bridge_frames
                self.bridging, self.asks, self._ask_frame = True, 0, frame

    def sheds(self, waiting: int) -> bool:
        """Queues along a path add up and drain slowly, so one that makes pictures late goes at once.

        What is shed is never resent, or the neighbours' requests would put it straight back.
        """
        if waiting <= SLOWER_PATH_FRAMES * self.slots:
            return False
        if (encoded_frame := self._pictures.encoded_frame(self._layer)) is None:
            return False
        waiting -= max(0, self._top - self._expected)
        if late := self._since_frame - encoded_frame + waiting / self.slots > self._late_frames:
            self._shed_below = self.newest_seq() + 1
        return late

    def _packets(self, seq: int, run: bytes) -> Iterator[tuple[int, bytes]]:
        return enumerate([run[at : at + self._stride] for at in range(0, len(run), self._stride)], seq)

    def _push_ready(self, frame: int) -> None:
        if self._arrivals:
            for place, payload in enumerate(self._ready):
                self._pictures.push(self._layer, [payload], self._arrivals.pop(place, self._since_frame))
        else:
            self._pictures.push(self._layer, self._ready, self._since_frame)
        self._ready, self._heard_frame = [], frame
        history, oldest = self._history, self._expected - self._history_span
        while history and history[0][0] < oldest:
            history.popleft()

    def _recall(self, seq: int) -> bytes:
        for first, run in reversed(self._history):
            if 0 <= (at := (seq - first) * self._stride) < len(run):
                return run[at : at + self._stride]
        return b""

    def _receive_out_of_order(self, seq: int, payload: bytes, sender: int, frame: int) -> bool:
        """Says whether the packet is new."""
        top = max(self._top, self._expected)
        stale = seq < self._expected and frame - self._heard_frame > self._restart_frames
        if self._expected < 0 or seq - top > self._max_gap or stale:
            self._early.clear()
            self.holes.clear()
            self._shed_below = 0
            self._skip_to(top := seq, frame)
        if seq >= top:
            if seq > top:
                wide = seq - top > 2
                if not self.holes:
                    self._ask_frame, self.asks = frame + SLOWER_PATH_FRAMES * wide, 0
                self.holes.update(dict.fromkeys(range(top, seq), frame + self._bridge_frames * wide))
            self._top, self.source = seq + 1, sender
        elif self.holes.pop(seq, None) is not None:
            self.asks = 0
            if seq == self._expected and seq + 1 in self.holes:
                self._ask_frame = frame + SLOWER_PATH_FRAMES
            self._note_passed(seq, frame)
        elif seq >= self._expected or self._recall(seq):
            return False
        if seq >= self._expected:
            self._early[seq] = payload, self._since_frame
            self._drain()
        return True

    def _skip_to(self, seq: int, frame: int) -> None:
        if self._ready:
            self._push_ready(frame)
        self._pictures.skip(self._layer)
        self._expected, self._heard_frame = seq, frame
        self._drain()

    def _drain(self) -> None:
        while self._expected in self._early:
            payload, self._arrivals[len(self._ready)] = self._early.pop(self._expected)
            self._ready.append(payload)
            self._expected += 1

    def _note_passed(self, seq: int, frame: int) -> None:
        if len(self._passed) > self._max_gap:
            self._passed = {old: at for old, at in self._passed.items() if frame - at <= CROSSING_FRAMES}
        self._passed[seq] = frame
