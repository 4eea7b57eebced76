"""What the operator's orders promise: a drained relay sends no video, and no order costs a base picture."""

import dataclasses
from collections.abc import Iterable, Iterator
from functools import lru_cache

from lanterncast.model.alteration import differences, paths_by_id
from lanterncast.model.mesh import Mesh
from lanterncast.model.mesh_file import load_mesh
from lanterncast.model.world import Why
from lanterncast.tools.audit.beyond_the_air import without_disks
from lanterncast.tools.audit.commits import Commits
from lanterncast.tools.audit.extent import Extent
from lanterncast.tools.audit.findings import Clause, Findings
from lanterncast.tools.audit.history import History
from lanterncast.tools.audit.outages import MAX_OUTAGE_S
from lanterncast.tools.audit.paths import Paths
from lanterncast.tools.audit.report import Drain
from lanterncast.tools.audit.shelf import Running, running_in
from lanterncast.tools.audit.shortfalls import FAILING
from lanterncast.tools.audit.spans import (
    FOREVER,
    Span,
    covers,
    intersect,
    lasting,
    subtract,
    union,
    value_at,
)

LOSSY = "its path lost enough to cost a picture by itself"
NO_DISKS = "the controllers said that their disks took no writes"
TAKEN_BACK = "it was taken back, and the record shows no cause"


class Maintenance:
    def __init__(self, extent: Extent, history: History, commits: Commits, findings: Findings) -> None:
        self._history, self._commits, self._findings, self._mesh = history, commits, findings, history.mesh
        self._limit = self._mesh.radio.frames(MAX_OUTAGE_S)
        situations = list(lasting(history.situations))
        self._with_majority = union((start, end) for start, end, now in situations if now.majority)
        self._on_air = union((start, end) for start, end, now in situations if now.is_on_air)
        self._able = intersect(self._with_majority, self._on_air)
        """When a new plan could be committed and started."""
        self.no_disks = without_disks(extent, history)

    def check_silence(self, packets: Iterable[tuple[int, ...]], unknown: list[Span]) -> None:
        """Takes the frame, relay and epoch of each video packet from a drained relay.

        A drain has 3 s to take hold, once there is a majority. It holds at once in a plan that marks it, and
        in that plan's rescue.
        """
        drained, waited, last = self._history.drained.items(), 0, None
        due = {
            r: subtract(union((self._surely_due(a), b) for a, b in spans), unknown) for r, spans in drained
        }
        owed = {r: union((self._deadline(a, self._able), b) for a, b in spans) for r, spans in drained}
        marked = lru_cache(4)(self._commits.drained)
        for frame, relay, epoch in packets:
            if covers(due[relay], frame) or relay in marked(epoch):
                self._findings.add(Clause.DRAINED, frame, relay, "sent video, though it was drained")
            elif self.no_disks and covers(owed[relay], frame) and (frame, relay) != last:
                waited, last = waited + 1, (frame, relay)
        self._pass_over(Clause.DRAINED, NO_DISKS, waited)

    def check_harm(
        self,
        outages: dict[int, list[Span]],
        paths: Paths,
        aired: list[Span],
        quiet: list[Span],
        counted: Span,
    ) -> None:
        """`quiet` is when nothing has lately failed. An outage on sound paths is then the order's doing.

        One on a path that a failure has struck is that failure's, and promise 4 judges it.
        """
        history, reach = self._history, self._limit + self._history.delay_frames
        ordered = (history.faults.frames[number] for number in history.maintenance)
        judged = intersect(union((frame, frame + reach) for frame in ordered), [counted])
        for relay, spans in outages.items() if judged else ():
            relighting = union((end, end + reach) for _, end in history.unreachable[relay])
            for start, end in (s for s in spans if covers(judged, s[0]) and not covers(relighting, s[0])):
                if not (is_quiet := covers(quiet, start)) and paths.was_struck(relay, start, aired):
                    continue
                if not is_quiet or paths.may_cost_a_picture(relay, start):
                    why, points = LOSSY if is_quiet else FAILING, history.housing.points_at(relay, start)
                    self._findings.pass_over(Clause.ORDER_HARMS, why, points, end - start)
                else:
                    what = f"lost the base layer for {self._seconds(end - start):g} s to an operator's order"
                    self._findings.add(Clause.ORDER_HARMS, start, relay, what)

    def check_applied(self, at_launch: int | None, running: Running, judged: Span) -> None:
        """Its mesh or a later one is stored after 3 s with a majority, and runs after 3 s with air too.

        Or else its refusal is on record by then, and the mesh from before it is owed in the same way.
        """
        growth, files, mesh = self._history.growth, self._history.growth.files, self._mesh
        later = frozenset(range(growth.at_launch.relays, len(mesh.relays)))
        first = dataclasses.replace(
            growth.mesh_of(0), access_points=mesh.access_points[:at_launch], retired=later
        )
        (applied, refused_in), epochs = self._with_restorations(first), [*files, *growth.lacking]

        def reached(frame: int, must_run: bool) -> int:
            ran = value_at(running, frame)
            return max(
                (e for e in epochs if (e <= ran if must_run else self._commits.frame(e) <= frame)), default=0
            )

        def mesh_from(epoch: int) -> Mesh:
            return load_mesh(files[epoch], recorded=True) if epoch in files else first

        def undone(number: int, due: int, must_run: bool) -> Iterator[tuple[int | None, str]]:
            orders = [order for order in applied[number:] if order[0] <= due]
            wanted, newest = [each for _, each in orders], reached(due, must_run)
            in_force = mesh_from(newest)
            is_late = newest not in growth.lacking and all(
                left := [differences(in_force, each) for each in wanted]
            )
            came = (
                _is_on_the_way(in_force, each, wanted[place + 1 :])
                and not differences(mesh_from(epoch), each)
                for place, (frame, each) in enumerate(orders[:-1])
                for epoch in (0, *files)
                if reached(frame, must_run) <= epoch < newest
            )
            if is_late and not any(came):
                yield None, f"an apply had yet to {'; '.join(left[0])}"
            unstarted = self._history.situation_at(due).unstarted
            for relay in sorted(unstarted.difference(*(each.retired for each in wanted))) if must_run else ():
                yield relay, "was added, but not switched on"

        for number, (start, _) in enumerate(applied):
            for must_run, able in ((False, self._with_majority), (True, self._able)):
                due = self._deadline(start, able)
                if start < judged[0] or due >= judged[1] or refused_in[number] <= due:
                    continue
                if found := list(undone(number, due, must_run)):
                    for relay, what in found:
                        self._findings.add(Clause.NOT_APPLIED, due, relay, what)
                    break

    def check_taken_back(self, quiet: list[Span]) -> None:
        """Any `apply` may be refused, and a slow machine leaves no event. So this is only named."""
        history = self._history
        orders = [frame for frame, action in history.besides_loss.values() if action.do in ("apply", "drain")]
        for back in history.events.take_backs:
            ordered, mesh = history.applied[back.refused[0]]
            now = history.situation_at(max(ordered, back.frame - 1))
            is_amiss = (now.down | now.drained) - mesh.retired or now.cut - mesh.retired_links or now.is_lossy
            is_alone = sum(ordered - self._limit <= frame < back.frame for frame in orders) == 1
            if is_alone and not is_amiss and not subtract([(ordered, back.frame)], quiet):
                self._pass_over(Clause.NOT_APPLIED, TAKEN_BACK, back.frame - ordered)

    def check_switched_off(self) -> None:
        """No roof is switched off for an `apply` that is then refused, since it is owed video throughout.

        A roof is switched off by the `apply`, and not by a fault, if the store has a mesh without it by then.
        """
        history, files = self._history, self._history.growth.files
        for back in history.events.take_backs:
            ordered = history.applied[back.refused[0]][0]
            for frame, action in history.besides_loss.values():
                if action.do != "kill" or not ordered <= frame <= back.frame:
                    continue
                stored = max((epoch for epoch in files if self._commits.frame(epoch) <= frame), default=0)
                standing = (load_mesh(files[stored], recorded=True) if stored else self._mesh).relay_index
                for relay in (each for each in action.relays if self._mesh.relays[each].id not in standing):
                    if history.housing.points_at(relay, ordered - 1):
                        what = "was switched off for an apply that was then refused"
                        self._findings.add(Clause.ORDER_HARMS, frame, relay, what)

    def _with_restorations(self, at_launch: Mesh) -> tuple[list[tuple[int, Mesh]], list[int]]:
        """Each mesh that was ordered or is owed again, with its frame; and when each was refused."""
        given = self._history.applied
        orders, refused_in = list(given), [FOREVER] * len(given)
        for back in self._history.events.take_backs:
            for number in back.refused:
                refused_in[number] = back.frame
        for back in reversed(self._history.events.take_backs):
            before = given[back.refused[0] - 1][1] if back.refused[0] else at_launch
            orders.insert(back.place, (back.frame, before))
            refused_in.insert(back.place, FOREVER)
        return orders, refused_in

    def drains(self, running: Running, counted: Span) -> list[Drain]:
        return sorted(self._drains(running, counted), key=lambda drain: drain.frame)

    def _drains(self, running: Running, counted: Span) -> Iterator[Drain]:
        for relay, spans in self._history.drained.items():
            for start, end in intersect(spans, [(0, counted[1])]):
                idle = (
                    frame for frame, epoch in running_in(running, (start, end)) if self._marks(epoch, relay)
                )
                safe = next(idle, FOREVER)
                yield Drain(
                    self._mesh.relays[relay].id,
                    start,
                    self._seconds(end - start),
                    self._seconds(safe - start) if safe < end else None,
                    self._stranded(start),
                )

    def _stranded(self, frame: int) -> int:
        """The access points that would have no path even if all that has been added were on."""
        history, mesh = self._history, self._mesh
        now, ordered = history.situation_at(frame), history.growth.ordered_by(frame)
        coming = history.growth.unbuilt_in(frame) - history.growth.unordered_in(frame)
        off = now.down - now.unstarted.intersection(range(ordered.relays))
        joined = mesh.hops(history.unusable_in(frame) - coming, off, now.unfed, now.drained)
        dark = (
            r
            for r in history.reasons.keys() - joined
            if (why := history.why_dark(r, frame)) is Why.MAINTENANCE
            or (why is Why.CUT_OFF and history.is_reachable(r, frame - 1))  # Its way round had failed.
        )
        return sum(len(history.housing.points_at(relay, frame)) for relay in dark)

    def _marks(self, epoch: int, relay: int) -> bool:
        return relay in self._commits.drained(epoch)

    def _pass_over(self, clause: Clause, why: str, frames: int) -> None:
        """An order that waits concerns the whole mesh."""
        if frames:
            self._findings.pass_over(clause, why, range(len(self._mesh.access_points)), frames)

    def _surely_due(self, ordered: int) -> int:
        """A drain cannot be stored without disks, so from its deadline until then it is not judged."""
        return self._deadline(ordered, subtract(self._able, self.no_disks))

    def _deadline(self, ordered: int, able: list[Span]) -> int:
        able = intersect([(ordered, FOREVER)], able)
        return next((start + self._limit for start, end in able if end - start >= self._limit), FOREVER)

    def _seconds(self, frames: int) -> float:
        return round(frames * self._mesh.radio.frame_ms / 1000, 3)


def _is_on_the_way(in_force: Mesh, earlier: Mesh, later: list[Mesh]) -> bool:
    """Whether it is one of the `later`, beside old paths that only `earlier` or those have had."""
    has, had = paths_by_id(in_force), paths_by_id(earlier).union(*map(paths_by_id, later))
    return has <= had and any(paths_by_id(each) <= has for each in later)
