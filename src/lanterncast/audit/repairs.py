"""What each failure cost."""

import numpy as np

from lanterncast.audit.commits import Commits, changed_rows
from lanterncast.audit.darkness import Darkness
from lanterncast.audit.history import History
from lanterncast.audit.quality import Stretch
from lanterncast.audit.report import Repair
from lanterncast.audit.spans import Span, Steps, covers, subtract, union, value_at, values_in
from lanterncast.model.mesh import link
from lanterncast.model.plan import Plan, children_of
from lanterncast.model.world import Action

WINDOW_S = 3.0
REBUILD_S = 10.0
"""How long after a failure commits are still charged to it, so that the rebuilt reserve is among them."""
LEAD_S = 0.5
"""A break is dated from the last good picture, which may have come a little before the failure."""


class Repairs:
    def __init__(
        self,
        history: History,
        commits: Commits,
        running: Steps,
        service: list[Steps],
        stretches: list[list[Stretch]],
        outages: dict[int, list[Span]],
        darkness: Darkness,
        counted: Span,
    ) -> None:
        self._history, self._commits, self._running, self._service = history, commits, running, service
        self._outages, self._counted, self._radio = outages, counted, history.mesh.radio
        short = [
            (s.start, s.end, s.receives)
            for own in stretches
            for s in own
            if s.reachable and s.receives < s.asks
        ]
        table = np.array(short, np.int64).reshape(-1, 3)
        self._short_of = [
            union(map(tuple, np.unique(table[table[:, 2] == layers, :2], axis=0).tolist()))
            for layers in range(len(history.mesh.layers))
        ]
        """For each layer, when it was the lowest that some reachable access point lacked."""
        self._failures = [
            (frame, action)
            for frame, action in history.faults
            if frame < counted[1] and (self._hits_mesh(action) or _stops_head_end(action))
        ]
        self._darkness = darkness
        self._spells = darkness.after([frame for frame, _ in self._failures], self._radio.frames(WINDOW_S))

    def of_relays_and_links(self) -> list[Repair]:
        return [self._measure(frame, action) for frame, action in self._failures if self._hits_mesh(action)]

    def of_the_head_end(self) -> list[Repair]:
        """An event that hit relays too is among those of relays and links."""
        return [
            self._measure(frame, action) for frame, action in self._failures if not self._hits_mesh(action)
        ]

    def _hits_mesh(self, action: Action) -> bool:
        return bool(
            (action.do in ("kill", "pause") and action.relays)
            or (action.do == "cut" and action.links)
            or (action.do == "loss" and action.links != () and action.rate > self._history.usable_loss)
        )

    def _measure(self, frame: int, action: Action) -> Repair:
        before = max(frame - self._radio.frames(LEAD_S), self._counted[0])
        end = min(frame + self._radio.frames(WINDOW_S), self._counted[1])
        reachable = self._history.situation_at(frame).reachable
        back = self._floor_back(before, frame, end)
        outages = [
            stop - start
            for relay in reachable
            for start, stop in self._outages.get(relay, ())
            if before <= start < end and frame < stop
        ]
        dark = self._darkness.access_points(self._spells[frame])
        by_reason = self._darkness.seconds_by_reason(self._spells[frame])
        return Repair(
            frame=frame,
            outage_s=self._seconds(max(outages, default=0)),
            relays_changed=len(self._changed(frame, end)),
            bystanders=self._bystanders(frame, action, before, end),
            floor_back_s=self._seconds(back - frame) if back < self._counted[1] else None,
            failure=action.in_words(self._history.mesh),
            dark_aps=len(dark),
            dark_ap_s=round(sum(by_reason.values()), 3),
            dark_longest_s=dark[0].dark_s if dark else 0.0,
            dark_ap_s_by_reason=by_reason,
            reachable_aps=sum(len(self._history.mesh.access_points_at[relay]) for relay in reachable),
        )

    def _changed(self, frame: int, end: int) -> set[int]:
        """The rows that came to differ from those before it. After `end`, a later event takes over."""
        later = (
            f for f, action in self._history.faults if f > frame and (action.relays or action.links != ())
        )
        until = max(end, min([frame + self._radio.frames(REBUILD_S), *later]))
        log, mesh = self._commits.log, self._history.mesh
        before = next((self._commits.plan(c.epoch) for c in reversed(log) if c.frame < frame), None)
        changed: set[int] = set()
        for commit in (commit for commit in log if frame <= commit.frame <= until):
            if before and (plan := self._commits.plan(commit.epoch)):
                changed |= changed_rows(mesh, before, plan, commit.changed)
        return changed

    def _floor_back(self, before: int, frame: int, end: int) -> int:
        """The end of the last dip, begun by `end`, below the floor of `before`; `frame` if there was none."""
        lower: list[Span] = []
        for short in self._short_of:
            if covers(short, before):
                break
            lower += short
        return max([frame, *(stop for start, stop in union(lower) if before < start < end)])

    def _bystanders(self, frame: int, action: Action, before: int, end: int) -> int:
        plan = self._commits.plan(value_at(self._running, frame))
        below = _at_or_below(plan, action) if plan else set(action.relays)
        count = 0
        for relay in self._history.situation_at(frame).reachable - below:
            steps, watched = self._service[relay], subtract([(before, end)], self._history.unreachable[relay])
            count += any(min(values_in(steps, span)) < value_at(steps, before) for span in watched)
        return count

    def _seconds(self, frames: int) -> float:
        return round(frames * self._radio.frame_ms / 1000, 3)


def _stops_head_end(action: Action) -> bool:
    return action.do in ("kill", "pause") and action.head_end


def _at_or_below(plan: Plan, action: Action) -> set[int]:
    links = None if action.links is None else set(action.links)
    todo = list(action.relays) + [
        relay
        for relay, row in enumerate(plan.rows)
        if row.parent is not None and (links is None or link(relay, row.parent) in links)
    ]
    children, found = children_of(plan), set(todo)
    for relay in todo:
        todo += [child for child in children[relay] if child not in found]
        found.update(children[relay])
    return found
