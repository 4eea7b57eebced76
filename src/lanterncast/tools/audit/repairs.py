"""What each failure cost. `record.blame` says which failure each loss belongs to."""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from functools import partial
from heapq import merge
from itertools import chain, pairwise
from operator import itemgetter
from typing import NamedTuple

from lanterncast.model.backhaul import is_backhaul
from lanterncast.model.mesh import Mesh
from lanterncast.model.plan import Plan
from lanterncast.model.world import Action
from lanterncast.record.blame import LEAD_S, NOBODY, WINDOW_S, Blame, Shift
from lanterncast.tools.audit.commits import Commits, links_up, path_up
from lanterncast.tools.audit.darkness import Darkness, Spell
from lanterncast.tools.audit.history import History
from lanterncast.tools.audit.playout import Playout
from lanterncast.tools.audit.quality import Tally
from lanterncast.tools.audit.report import Repair
from lanterncast.tools.audit.shelf import Running
from lanterncast.tools.audit.spans import (
    FOREVER,
    Span,
    Steps,
    at_least,
    covers,
    intersect,
    joined,
    lasting,
    subtract,
    touches,
    union,
    value_at,
    values_in,
)
from lanterncast.tools.audit.spool import Service

REBUILD_S = 10.0
"""How long after a failure new plans are still charged to it, so that the rebuilt reserve is among them."""


class _Fall(NamedTuple):
    """From this frame a relay served fewer layers than before."""

    relay: int
    frame: int
    is_new_low: bool
    """Whether that is fewer than it had served at some time in the second before the failure."""


def near_failures(history: History) -> list[Span]:
    """The frames that what a failure cost can depend on, apart from what lasts into them."""
    lead, window = (history.mesh.radio.frames(seconds) for seconds in (LEAD_S, WINDOW_S))
    window += history.delay_frames
    return joined((frame - lead - window, frame + window) for frame in history.faults.frames)


def _asked_about(history: History, commits: Commits, running: Running, service: Service) -> list[Span]:
    """The frames in which it can matter to `Blame` which plan was running."""
    radio = history.mesh.radio
    lead, window, rebuild = (radio.frames(seconds) for seconds in (LEAD_S, WINDOW_S, REBUILD_S))
    window += history.delay_frames
    soon = joined((frame, frame + rebuild + 1) for frame in history.faults.frames)
    spans = near_failures(history)
    spans += [(at, at + 1) for at, epoch in running if covers(soon, at) or covers(soon, commits.frame(epoch))]
    unfed = union((start, end) for start, end, situation in lasting(history.situations) if situation.unfed)
    for relay in history.housing.vacant:
        no_matter = union(at_least(service[relay], 1) + subtract(history.unreachable[relay], unfed))
        spans += subtract([(0, FOREVER)], no_matter)
    return union((start - window - 2, end + lead + 1) for start, end in spans)


def blame_of(
    history: History,
    commits: Commits,
    running: Running,
    service: Service,
    playout: Playout | None,
    active: Steps,
    asked: list[Span] | None = None,
) -> Blame:
    """It is told of no plan that it will not be `asked` about, since a long run has too many.

    `active` is the head-end that fed the gateways from each frame on.
    """
    blame = Blame(history.mesh, history.delay_frames, playout.lag_frames if playout else None)
    asked = asked or _asked_about(history, commits, running, service)
    ran = pairwise(chain(running, [(FOREVER, 0)]))
    switches = (
        (start, (None, epoch)) for (start, epoch), (end, _) in ran if touches(asked, (start, end + 1))
    )
    steps: Iterable[tuple[int, tuple[int | None, int | Shift]]] = merge(
        switches, history.changes, key=itemgetter(0)
    )
    for frame, (number, change) in steps:
        if isinstance(change, int):
            blame.switch(frame, partial(commits.plan, change))
        elif number is not None and _harms(action := history.faults[number][1]):
            blame.shift(frame, change, number, is_order=number in history.maintenance)
            if history.head_ends > 1 and value_at(active, frame) in action.head_ends:
                blame.stopped_the_stream(number)
        else:
            blame.shift(frame, change)
    return blame


class Repairs:
    def __init__(
        self,
        history: History,
        commits: Commits,
        running: Running,
        service: Service,
        tallies: list[Tally],
        outages: dict[int, list[Span]],
        darkness: Darkness,
        blame: Blame,
        counted: Span,
    ) -> None:
        self._history, self._commits, self._running, self._service = history, commits, running, service
        self._tallies, self._outages, self._darkness, self._blame = tallies, outages, darkness, blame
        self._counted, self._mesh, radio = counted, history.mesh, history.mesh.radio
        self._window, self._lead = radio.frames(WINDOW_S) + history.delay_frames, radio.frames(LEAD_S)
        self._spells: dict[int, list[Spell]] = defaultdict(list)
        for spell in darkness.spells:
            self._spells[spell.failure].append(spell)
        suspects = history.events.links_failed.union(history.besides_loss, self._spells) - {NOBODY}
        self._failures = {
            number: frame
            for number in sorted(suspects)
            for frame, action in [history.faults[number]]
            if number in self._spells
            or (frame < counted[1] and (self._hits_mesh(number) or _stops_head_end(action)))
        }
        """The frame of each, by its position in `history.faults`."""
        self._short_of = [
            self._short(range(len(tallies)), floor) for floor in range(len(self._mesh.layers) + 1)
        ]
        self._reachable_aps = history.housing.count_outside(history.unreachable)
        self._falls = self._charge_falls()
        self._changed: dict[int, set[int]] = defaultdict(set)
        self._repaired: dict[int, set[int]] = defaultdict(set)
        for failure, relays, widens in self._charge_rows():
            self._changed[failure] |= relays
            self._repaired[failure].update(() if widens else relays)
        self.of_relays_and_links: list[Repair] = []
        self.of_the_head_end: list[Repair] = []
        """An event that hit relays too is among those of relays and links."""
        self.others: list[Repair] = []
        """Failures of controllers, and loss that left links usable, if they made anyone dark."""
        for number in self._failures:
            action = history.faults[number][1]
            kind = self.of_the_head_end if _stops_head_end(action) else self.others
            (self.of_relays_and_links if self._hits_mesh(number) else kind).append(self._measure(number))
        self.dark_ap_s_without_failure = round(
            sum(darkness.seconds_by_reason(self._spells[NOBODY]).values()), 3
        )

    def _hits_mesh(self, number: int) -> bool:
        action = self._history.faults[number][1]
        return number not in self._history.maintenance and bool(
            (action.do in ("kill", "pause") and action.relays)
            or (action.do == "cut" and action.links)
            or number in self._history.events.links_failed
        )

    def _measure(self, number: int) -> Repair:
        (frame, action), spells = self._history.faults[number], self._spells[number]
        soon = [s for s in spells if frame < s.end and s.start < frame + self._window]
        outages = [
            end - start
            for spell in soon
            for start, end in intersect(self._outages[spell.relay], [self._counted])
            if spell.start < end and start < spell.end and frame < end
        ]
        falls = [fall for fall in self._falls[number] if self._history.is_reachable(fall.relay, frame)]
        hit = [(f.relay, f.frame) for f in falls] + [(s.relay, s.start) for s in soon]
        back = self._floor_back(frame, hit)
        dark, by_reason = self._darkness.access_points(spells), self._darkness.seconds_by_reason(spells)
        return Repair(
            frame=frame,
            outage_s=self._seconds(max(outages, default=0)),
            relays_changed=len(self._changed[number]),
            relays_changed_by_repairs=len(self._repaired[number]),
            bystanders=self._bystanders(frame, action, falls),
            floor_back_s=self._seconds(back - frame) if back < self._counted[1] else None,
            failure=self._history.in_words(frame, action),
            dark_aps=len(dark),
            dark_ap_s=round(sum(by_reason.values()), 3),
            dark_longest_s=dark[0].dark_s if dark else 0.0,
            dark_ap_s_by_reason=by_reason,
            reachable_aps=value_at(self._reachable_aps, frame),
            kind=action.do,
        )

    def _charge_falls(self) -> dict[int, list[_Fall]]:
        """Each failure's own, of those that came soon enough after it."""
        near = union((frame - self._lead, frame + self._window) for frame in self._failures.values())
        near, charged = intersect(near, [self._counted]), defaultdict(list)
        falls = [
            (start, end, relay, has)
            for relay, steps in enumerate(self._service)
            for (_, _, had), (start, end, has) in pairwise(lasting(steps))
            if has < had and covers(near, start)
        ]
        blamed: dict[int, list[tuple[int, int, int]]] = defaultdict(list)
        for start, end, relay, has in sorted(falls):  # `Blame` remembers only its latest searches.
            failure = self._blame.for_loss(relay, has + 1, start, end)
            if failure in self._failures and start < self._failures[failure] + self._window:
                blamed[relay].append((start, has, failure))
        for relay, own in blamed.items():
            steps = self._service[relay]
            for start, has, failure in own:
                before = (self._failures[failure] - self._lead, self._failures[failure] + 1)
                charged[failure].append(_Fall(relay, start, has < max(values_in(steps, before))))
        return charged

    def _charge_rows(self) -> Iterator[tuple[int, frozenset[int], bool]]:
        """For each plan that ran: a failure, the rows changed for it, and whether the plan widens a layer."""
        for (_, old), (start, epoch) in pairwise(self._running):
            if not (suspects := self._answered_by(epoch, start)):
                continue
            rows: dict[int, list[int]] = defaultdict(list)
            for relay in self._commits.changed(old, epoch):
                failure = (
                    self._blame.for_loss(relay, 1, start - 1, start, on_air=True) if suspects[1:] else NOBODY
                )
                rows[failure if failure in suspects else suspects[-1]].append(relay)
            for failure, relays in rows.items():
                first = value_at(self._running, self._failures[failure])
                yield failure, self._commits.changed(first, epoch, relays), self._commits.widens(old, epoch)

    def _answered_by(self, epoch: int, start: int) -> list[int]:
        """The failures for which a plan may have been started. Soon a later event takes over from each."""
        commits = self._commits
        decided = commits.frame(epoch) if epoch in commits and not commits.is_rescue(epoch) else start
        faults, taken_over = self._history.faults, False
        found, (rebuild, window) = [], map(self._mesh.radio.frames, (REBUILD_S, WINDOW_S))
        for number in reversed(faults.numbers_in(decided - rebuild, decided + 1)):
            if number in self._failures and (not taken_over or decided <= faults.frames[number] + window):
                found.append(number)
            if not taken_over:
                action = faults[number][1]
                taken_over = bool(action.relays or action.links != ())
        return found[::-1]

    def _short(self, points: Iterable[int], floor: int) -> list[Span]:
        """When any of these was reachable, and lacked a layer of the floor that it asked for."""
        return union({span for point in points for span in self._tallies[point].short[floor]})

    def _floor_back(self, frame: int, hit: list[tuple[int, int]]) -> int:
        """When the relays that were hit, each in some frame, had the floor again; `frame` if they kept it.

        The floor is the highest of the last few seconds, so that one which another failure has just brought
        down does not count as held.
        """
        lately = [(max(frame - self._lead - self._window, self._counted[0]), frame + 1)]
        floor = max(1, *(k for k, short in enumerate(self._short_of) if not k or subtract(lately, short)))
        short = {
            relay: self._short(self._history.housing.points_at(relay, frame), floor) for relay in dict(hit)
        }
        return max([frame, *(end for relay, at in hit for start, end in short[relay] if start <= at < end)])

    def _bystanders(self, frame: int, action: Action, falls: list[_Fall]) -> int:
        hit = {f.relay for f in falls if f.is_new_low and self._history.is_reachable(f.relay, f.frame)}
        plan = self._commits.plan(value_at(self._running, frame)) if hit else None
        return sum(not _is_at_or_below(self._mesh, plan, relay, action) for relay in hit)

    def _seconds(self, frames: int) -> float:
        return round(frames * self._mesh.radio.frame_ms / 1000, 3)


def _harms(action: Action) -> bool:
    hits = action.relays or action.controllers or action.head_end or action.cables or action.links != ()
    return bool(hits and (action.do in ("kill", "pause", "cut", "isolate") or action.rate or action.mbps))


def _stops_head_end(action: Action) -> bool:
    hits = action.head_end or bool(action.cables)
    return action.do == "hand_over" or (action.do in ("kill", "pause", "isolate", "cut") and hits)


def _is_at_or_below(mesh: Mesh, plan: Plan | None, relay: int, action: Action) -> bool:
    if plan is None:
        return relay in action.relays
    links = links_up(mesh, plan, relay)
    is_hit = any(not is_backhaul(ends) if action.links is None else ends in action.links for ends in links)
    return is_hit or any(each in action.relays for each in path_up(plan, relay))
