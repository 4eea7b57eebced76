"""When a relay asks for the packets that it lacks in one layer, and whom.

Invariant: every request states the asker's loss truly, since the sender's cap (`repairs`) rests on it. That
is the lesser of the link's loss, which overlooks a second sender, and the share of packets that were missing,
which includes those lost further up.
"""

import math
from collections.abc import Callable, Container, Mapping

from lanterncast.mac.radio import CALL, EVERYONE, REQUEST, item
from lanterncast.relay.neighbours import WORST_SERVED_LOSS
from lanterncast.relay.repairs import STALE_FRAMES
from lanterncast.wire.leases import SENDER_ORDER_FRAMES
from lanterncast.wire.notes import WANT_PACKETS
from lanterncast.wire.requests import AT_ONCE, IF_IDLE, MEMORY_FRAMES, Request, pack_request

SLOWER_PATH_FRAMES = SENDER_ORDER_FRAMES
"""A repeat, a second sender or the old path after a switch fills most holes this soon without being asked."""
RARE_LOSS = 0.02
"""With more, a packet is lost at several hops and the waits add up, so a request wakes its hearer."""


class Asking:
    def __init__(
        self,
        layer: int,
        loss_of: Callable[[int], float],
        senders: Callable[[], Mapping[int, int]],
        outbox: list[bytes],
    ) -> None:
        self.feeders: dict[int, float] = {}
        """The neighbours that were first with new packets while there were holes, and how often of late."""
        self.retired: Container[int] = ()
        """Neighbours that do not send the layer in the running epoch, whatever they brought before it."""
        self.patience_frames = SLOWER_PATH_FRAMES
        """How long it waits for a slower path. One that can ask only in its turn cannot afford to."""
        self.by_radio = False
        """The radio asks too, and so mends most holes before a request could."""
        self.hopeful = True
        """It has a use for the layer, and a link over which that can be mended."""
        self.loss = 0.0
        """As last stated."""
        self.unbroken_from = 0
        """The seq after the last gap that was given up."""
        self._layer, self._loss_of, self._senders, self._outbox = layer, loss_of, senders, outbox
        self._route = REQUEST
        self._not_before = self._frame = self._top = self._missed = self._tries = 0
        self._oldest = self._newest = self._counted = -1
        """Of those last asked for."""
        self._miss_rate = 0.0

    def switched(self) -> None:
        """Video may now flow the other way, so the old feeders count only until there is a new one."""
        total = sum(self.feeders.values())  # Minutes without a request wear every count down to 0.
        self.feeders = {other: count / total for other, count in self.feeders.items() if count}

    def wait_for_slower_path(self, frame: int) -> None:
        self._not_before = frame + self.patience_frames

    def hurry(self, route: int) -> None:
        """A neighbour wants what this relay must fetch in turn, so the next request wakes its hearer."""
        self._route, self._not_before = route, 0

    def decoded(self, seq: int) -> None:
        self._missed += seq > self._counted

    def ask(
        self, holes: Mapping[int, int], covered: Container[int], top: int, urgency: int, frame: int
    ) -> None:
        """`holes` has the frame in which each was noticed. Each that is `covered` saves one repair."""
        if frame < self._not_before:
            return
        patient = self._route == REQUEST and (self._layer > 1 or len(self.feeders) > 1 or self.by_radio)
        ripe = frame - self.patience_frames * patient
        seqs = sorted([seq for seq, noticed in holes.items() if noticed <= ripe and seq not in covered])
        if not seqs:
            return
        if frame - holes[min(holes)] > STALE_FRAMES:
            seqs = sorted(holes)[: len(seqs)]  # These solve as much, and do not wait for newer holes.
        if seqs[-1] <= self._newest and frame - self._frame < SENDER_ORDER_FRAMES and self._route == REQUEST:
            return
        self._tries = self._tries + 1 if seqs[0] == self._oldest else 0
        neighbour = self._whom()
        fresh = [seq for seq, noticed in holes.items() if noticed <= ripe and seq > self._counted]
        self._counted = max(fresh, default=self._counted)
        self._weigh(self._missed + len(fresh), top, frame)
        self._oldest, self._newest = seqs[0], max(seqs[-1], self._newest)
        if neighbour is None:
            return
        asked = self._able() if neighbour == EVERYONE else [neighbour]
        loss = self.loss = min(self._miss_rate, max(map(self._loss_of, asked)))
        self.hopeful = loss <= WORST_SERVED_LOSS and urgency != IF_IDLE
        if loss <= WORST_SERVED_LOSS or self._layer == 1:
            request = Request(self._layer, urgency, frame, loss, self.unbroken_from, seqs)
            if urgency == AT_ONCE and loss > RARE_LOSS and self._route == REQUEST:
                self._route = CALL
            route = REQUEST if neighbour == EVERYONE else self._route
            self._outbox += [item(route, WANT_PACKETS, neighbour, note) for note in pack_request(request)]
        self._route = REQUEST

    def _whom(self) -> int | None:
        """The best feeder, except that a hole which stays is put to all the senders every other time."""
        feeders, loss_of = self.feeders, self._loss_of
        for other in [other for other in feeders if other in self.retired]:
            del feeders[other]
        stays = self._tries % 2 and (self._tries > 2 or not self.patience_frames)
        if (stays or not feeders) and (able := self._able()):
            return EVERYONE if len(able) > 1 else able[0]
        if len(feeders) == 1:
            return next(iter(feeders))
        return max(feeders, key=lambda other: feeders[other] * (1 - loss_of(other)) ** 8, default=None)

    def _able(self) -> list[int]:
        return [other for other, layers in self._senders().items() if layers >= self._layer]

    def _weigh(self, missed: int, top: int, frame: int) -> None:
        kept = math.exp(min(0, self._frame - frame) / MEMORY_FRAMES)
        self._miss_rate += (1 - kept) * (missed / max(top - self._top, missed, 1) - self._miss_rate)
        self._frame, self._top, self._missed = frame, top, 0
        if len(self.feeders) > 1:
            best = max(self.feeders.values())
            self.feeders = {
                other: count * kept**2 for other, count in self.feeders.items() if count * 256 > best
            }
