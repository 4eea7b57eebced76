"""Which of a record's events each epoch was made for, by the reason that the leader stored with it.

The leader sees no events, only what they do. So an epoch's cause is matched with the last event of that kind
that names the same relay, link or access point. A record from before 0.5.0 has no reasons, and no match.
"""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Hashable, Iterator
from functools import lru_cache

from lanterncast.model.reason import Change
from lanterncast.model.score import received_layers
from lanterncast.model.world import Action
from lanterncast.record.blame import LEAD_S, NOBODY, WINDOW_S
from lanterncast.tools.audit import Audit
from lanterncast.tools.web.causes import Causes

PLANNER, WINDFALL = NOBODY - 1, NOBODY - 2
"""In place of an event: the epoch was for demand or a search, or it only undid something."""
_EVERY_LINK = "every link"


class Epochs:
    def __init__(self, audit: Audit) -> None:
        self._audit, self._mesh = audit, audit.mesh
        self._events = defaultdict[Hashable, list[int]](list)
        """For each thing that events name, the positions of those among the faults."""
        for number, (_, action) in enumerate(audit.history.faults):
            for subject in self._named_by(action):
                self._events[subject].append(number)
        self._planned = list(audit.commits.planned())
        self._made_for: dict[int, int] = {}
        causes = Causes()
        for epoch, reason in audit.commits.reasons():
            cause = causes.take(epoch, reason)
            frame = audit.commits.frame(cause.epoch) if cause else 0
            self._made_for[epoch] = self._event_of(cause.change, frame) if cause else WINDFALL
        self._received = lru_cache(None)(self._read_received)
        self._lately = audit.history.delay_frames + self._mesh.radio.frames(WINDOW_S)

    def thinned_by(self, frame: int, layers: int, mbps: float) -> int:
        """The event for which so many layers were thinned to this rate, shortly before that frame."""
        found = [
            (rates[1] == mbps, epoch)
            for before, epoch in self._before(frame)
            if (rates := [self._rate(each, layers) for each in (before, epoch)])[0] > rates[1] > 0
        ]
        return self._made_for.get(max(found)[1], NOBODY) if found else NOBODY

    def planned_away(self, frame: int, relay: int, layer: int) -> int:
        """The event for which a plan took this layer from the relay, shortly before that frame."""
        for before, epoch in self._before(frame + self._mesh.radio.frames(LEAD_S)):
            had, has = (self._received(each) if epoch in self._made_for else b"" for each in (before, epoch))
            if had and has and has[relay] < layer <= had[relay]:
                return self._made_for[epoch]
        return NOBODY

    def _before(self, frame: int) -> Iterator[tuple[int, int]]:
        """Each epoch that viewers may have met just then, the newest first, after its forerunner."""
        for at in reversed(range(1, bisect_right(self._planned, frame, key=lambda commit: commit[0]))):
            if self._planned[at][0] < frame - self._lately - self._mesh.radio.frames(LEAD_S):
                return
            yield self._planned[at - 1][1], self._planned[at][1]

    def _rate(self, epoch: int, layers: int) -> float:
        ladder = self._audit.commits.ladder(epoch)
        return self._mesh.rates_mbps(ladder)[layers] if ladder else 0

    def _read_received(self, epoch: int) -> bytes:
        plan = self._audit.commits.plan(epoch)
        return bytes(received_layers(self._mesh, plan)) if plan else b""

    def _named_by(self, action: Action) -> Iterator[Hashable]:
        if action.do in ("drain", "guarantee", "apply") and not action.refusal:
            names = [self._mesh.relays[relay].id for relay in action.drains] or [action.ap]
            yield from ((action.do, name) for name in names if not action.is_works)
        elif action.do == "loss":
            yield from (("loss", ends) for ends in ([_EVERY_LINK] if action.links is None else action.links))
        elif action.do == "throttle":
            yield from (("throttle", ends) for ends in action.links or () if action.mbps)
        elif action.do in ("kill", "pause", "cut"):
            yield from (("down", each) for each in (*action.relays, *(action.links or ())))
            yield from (("down", (to, to)) for _, to in action.cables)

    def _event_of(self, change: Change, frame: int) -> int:
        """`frame` is that of the first commit that was made for it."""
        if change.kind in ("drain", "guarantee", "apply"):
            names = change.relays + change.aps or ("",)
            return max(self._last((change.kind, name), frame) for name in names)
        if change.kind not in ("failure", "more loss", "less capacity"):
            return PLANNER if change.kind in ("demand", "search") else NOBODY
        mesh, history, index = self._mesh, self._audit.history, self._mesh.relay_index
        relays = [index[name] for name in change.relays if name in index]
        links = [(index[a], index[b]) for a, b in change.links if a in index and b in index]
        links += sorted(mesh.links_at(relays))
        if change.kind == "less capacity":
            return max((self._last(("throttle", ends), frame) for ends in links), default=NOBODY)
        if change.kind == "failure":
            stopped = history.situation_at(frame).down
            down = [r for r in (*relays, *(end for ends in links for end in ends)) if r in stopped]
            cut = [ends for ends in links if history.is_unusable(ends, frame) or ends[0] == ends[1]]
            if (
                stop := max((self._last(("down", each), frame) for each in (*down, *cut)), default=NOBODY)
            ) >= 0:
                return max(stop, *(self._loss_on(ends, frame) for ends in cut), NOBODY)
        losses = [self._loss_on(ends, frame) for ends in links] or [self._loss_on(_EVERY_LINK, frame)]
        return next((number for number in losses if number != NOBODY), NOBODY)

    def _loss_on(self, ends: Hashable, frame: int) -> int:
        """The event that gave the link its loss, unless that is none."""
        number = max(self._last(("loss", each), frame) for each in (ends, _EVERY_LINK))
        return number if number != NOBODY and self._audit.history.faults[number][1].rate else NOBODY

    def _last(self, subject: Hashable, frame: int) -> int:
        """An order may be in the store a moment before its event is on record."""
        numbers, faults = self._events.get(subject, []), self._audit.history.faults
        until = frame + self._mesh.radio.frames(0.1)
        at = bisect_right(numbers, until, key=lambda number: faults[number][0])
        return numbers[at - 1] if at else NOBODY
