"""What a sender does about its listeners' losses in one layer.

Invariant: a repair takes a slot from new video only for a listener that is owed the layer, and that no repair
already on its way can serve. All other repairs use slots that would have been idle, and so cost nobody
anything: those for links worse than the promise covers, and those sent ahead of need.

A request lists what its asker lacked in a stated frame, and the sender knows which repairs it has sent since.
So asking twice does no harm, and listeners that ask at different times share the same coded packets.
"""

import math
from collections import deque
from dataclasses import dataclass

from lanterncast.mac.radio import REPAIR, item
from lanterncast.model.plan import MAX_CYCLE_FRAMES
from lanterncast.relay.erasure import MAX_SPAN, encode
from lanterncast.relay.history import History
from lanterncast.wire.leases import SENDER_ORDER_FRAMES
from lanterncast.wire.requests import AT_ONCE, IF_IDLE, SOON, Request

GATHER_FRAMES = 16
"""While no slot is idle, listeners that pass nothing on are answered together, this often."""
LOOK_BACK_FRAMES = 32
"""A coded packet also covers this much of the past, for listeners that have not yet had a turn to ask in."""
AHEAD = 1.5
"""Coded packets that are sent unasked, for each one that the worst listener is expected to need."""
CROWD = 2
CODED = 1
MEMORY_FRAMES = 200


@dataclass(slots=True)
class _Want:
    seqs: list[int]
    frame: int
    due: float
    """From this frame it may take a slot from video."""
    loss: float


@dataclass(slots=True)
class _Sent:
    first: int
    last: int
    ordered: int
    gone: int
    """The frame in which it was sent, or will be."""
    due: float = math.inf


class Repairs:
    def __init__(
        self, layer: int, slots: int, payload_bytes: int, history: History, outbox: list[bytes]
    ) -> None:
        self.slots = 0
        """Those that the relay holds for this layer."""
        self.busy = False
        """`serve` has something to do."""
        self._layer, self._payload_bytes, self._history, self._outbox = layer, payload_bytes, history, outbox
        self._look_back = min(MAX_SPAN, LOOK_BACK_FRAMES * slots)
        self._heard: list[tuple[int, Request]] = []
        self._wants: dict[int, _Want] = {}
        self._losses: dict[int, tuple[int, float]] = {}
        """By listener: when it last asked, and its loss."""
        self._sent: deque[_Sent] = deque()
        self._serial = self._gathered_frame = self._frame = self._seq = 0
        self._guarded = 0.0
        """Coded packets have gone ahead of need up to this seq."""

    def hear(self, asker: int, request: Request) -> None:
        """It lists only packets that the history holds and that were sent before its frame."""
        self._heard.append((asker, request))
        self.busy = True

    def serve(self, frame: int, sent_seq: int, whole_seq: int, waiting: int) -> bool:
        """Orders repairs, and says whether they may go ahead of video.

        The radio has sent up to `sent_seq`, with no hole up to `whole_seq`, and holds `waiting` repairs.
        """
        slots, wants = self.slots, self._wants
        queued = self._review_sent(frame, waiting) if self._sent else []
        for asker, request in self._heard:
            self._take(asker, request, frame)
        self._heard.clear()
        flow = (sent_seq - self._seq) / max(1, frame - self._frame)
        self._frame, self._seq = frame, sent_seq
        hurried = any(each.due <= frame for each in queued)
        idle = int((slots - max(flow, 0)) * SENDER_ORDER_FRAMES)
        while wants:
            asker, want = min(wants.items(), key=lambda pair: (max(pair[1].due, frame), pair[1].loss))
            due = want.due <= frame
            if len(queued) >= (2 * SENDER_ORDER_FRAMES * slots if due else max(idle, not hurried)):
                break
            if frame - want.frame > MAX_CYCLE_FRAMES or not self._answer(want, sent_seq, frame, queued):
                del wants[asker]
            elif due:
                hurried, self._gathered_frame = True, frame
        if self._losses:
            self._send_ahead(whole_seq, frame, queued, max(idle, not hurried))
        self.busy = bool(wants or self._losses or self._sent)
        return hurried

    def _review_sent(self, frame: int, waiting: int) -> list[_Sent]:
        """Returns the repairs that have yet to go."""
        sent, queued = self._sent, []
        for each in reversed(sent):
            if each.ordered + 1 < frame and (waiting := waiting - 1) < 0:
                break
            each.gone = frame + (
                1 + max(waiting, 0) // self.slots if each.due <= frame else SENDER_ORDER_FRAMES
            )
            queued.append(each)
        while sent and frame - sent[0].gone > MAX_CYCLE_FRAMES:
            sent.popleft()
        return queued

    def _take(self, asker: int, request: Request, frame: int) -> None:
        _, urgency, heard_frame, loss, seqs = request
        if urgency != IF_IDLE or self._layer == 1:
            self._losses[asker] = frame, loss
        due = {AT_ONCE: frame, SOON: self._gathered_frame + GATHER_FRAMES}.get(urgency, math.inf)
        want = _Want(seqs, heard_frame, due, loss)
        for each in self._sent:
            if each.gone >= heard_frame:
                _strike(want, each)
        if (earlier := self._wants.pop(asker, None)) and earlier.frame == heard_frame:
            want.seqs = sorted({*earlier.seqs, *want.seqs})
        if want.seqs:
            self._wants[asker] = want

    def _answer(self, want: _Want, sent_seq: int, frame: int, queued: list[_Sent]) -> bool:
        """A plain packet is passed on sooner, so it is chosen where few could share a coded one."""
        packets, first = self._history.packets(), want.seqs[0]
        if first not in packets:
            return False
        last = first
        if CODED and len(self._losses) > CROWD:
            while last < min(sent_seq, first + MAX_SPAN - 1) and last + 1 in packets:
                last += 1
            first = self._reach_back(first, last)
        self._order(first, last, frame, queued)
        return True

    def _send_ahead(self, whole_seq: int, frame: int, queued: list[_Sent], room: int) -> None:
        losses = self._losses
        for asker in [asker for asker, (asked, _) in losses.items() if frame - asked > MEMORY_FRAMES]:
            del losses[asker]
        loss = max((loss for _, loss in losses.values()), default=0)
        if not (loss and AHEAD and CODED):
            return
        step = (1 - loss) / loss / AHEAD
        if step > self._look_back:
            return
        self._guarded = max(self._guarded, whole_seq - MAX_SPAN * 2)
        while (count := min(int((whole_seq - self._guarded) / step), room - len(queued))) > 0:
            self._guarded += (whole_seq - self._guarded) / count
            if (last := round(self._guarded)) in self._history.packets():
                self._order(self._reach_back(last, last), last, frame, queued)

    def _reach_back(self, first: int, last: int) -> int:
        packets = self._history.packets()
        while last - first + 1 < self._look_back and first - 1 in packets:
            first -= 1
        return first

    def _order(self, first: int, last: int, frame: int, queued: list[_Sent]) -> None:
        packets = self._history.packets()
        if first == last:
            self._outbox.append(item(REPAIR, self._layer, last, packets[last]))
        else:
            self._serial += 1
            payloads = [packets[seq] for seq in range(first, last + 1)]
            body = encode(payloads, self._serial, self._payload_bytes)
            self._outbox.append(item(REPAIR, self._layer, last, body, len(payloads)))
        sent = _Sent(first, last, frame, frame + 1 + len(queued) // self.slots)
        self._sent.append(sent)
        queued.append(sent)
        for asker, want in list(self._wants.items()):
            _strike(want, sent)
            if not want.seqs:
                del self._wants[asker]


def _strike(want: _Want, repair: _Sent) -> None:
    """A repair is worth one of the packets that it covers."""
    for seq in want.seqs:
        if repair.first <= seq <= repair.last:
            want.seqs.remove(seq)
            repair.due = min(repair.due, want.due)
            return
