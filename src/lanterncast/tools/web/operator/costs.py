"""What each failure costs the access points.

`model.blame` divides the darkness among the failures, as it does for `audit`. What it blames on none gets a
line of its own, so the lines add up to the darkness of the run, less the wait for a new roof's first picture.
"""

from collections import defaultdict
from collections.abc import Mapping, Set

import numpy as np
from msgspec import Struct

from lanterncast.model.mesh import Link
from lanterncast.model.plan import Plan
from lanterncast.model.world import Action, Why, World
from lanterncast.record.blame import LEAD_S, NOBODY, Amiss, Blame
from lanterncast.record.blame import WINDOW_S as WINDOW_S
from lanterncast.tools.web.operator.darkness import NO_SERVER, STARTING, WHYS
from lanterncast.tools.web.operator.monitor import Monitor
from lanterncast.tools.web.operator.moves import Moves

LATEST_NEWS_S = 2 * LEAD_S
"""How long after a break a relay may report it."""
NO_PATH, SERVERS, MAINTENANCE = NOBODY - 1, NOBODY - 2, NOBODY - 3
NO_KNOWN_CAUSE = "Video lost with no new failure"
WITHOUT_FAILURE = {
    NOBODY: NO_KNOWN_CAUSE,
    NO_PATH: "No usable path since launch",
    SERVERS: "A server for viewers down",
    MAINTENANCE: "Maintenance",
}
_BY_REASON = {NO_SERVER: SERVERS, Why.MAINTENANCE.value: MAINTENANCE}
MOST_NAMED = 3


class Cost(Struct, frozen=True):
    seconds: float
    failure: str
    dark_access_points: int
    dark_longest_s: float
    dark_ap_s: float
    still_dark: int
    why: list[str]
    worst_hit: list[str]
    """The access points that were dark for longest."""
    lost_layers: int
    """The access points that kept a picture, but lost a layer that they were using."""
    not_known: int = 0
    """The access points that have not been heard since, and may be dark."""

    def in_words(self) -> str:
        clauses = []
        if self.dark_access_points:
            others = self.dark_access_points - len(self.worst_hit)
            who = ", ".join(self.worst_hit) + f" and {others:,} more" * (others > 0)
            spell = f"for up to {self.dark_longest_s:.1f} s" + " so far" * (self.still_dark > 0)
            clauses.append(f"{self.dark_access_points:,} dark {spell} ({', '.join(self.why)}): {who}")
        if self.lost_layers:
            clauses.append(f"{self.lost_layers:,} lost a layer")
        if self.not_known:
            clauses.append(f"{self.not_known:,} not known")
        is_harmless = not (self.dark_access_points or self.not_known)
        return "; ".join(["nobody went dark"] * is_harmless + clauses)


class Failure:
    def __init__(self, monitor: Monitor, text: str) -> None:
        self.seconds, self.text = monitor.now_s, text
        self.renewed_s = self.seconds
        """When it last did new harm."""
        self.holds: set[int] = set()
        """The relays whose darkness is being charged to it."""
        self.awaits: set[int] = set()
        """Those that it has silenced, and that may be dark."""
        self.dark_s: dict[int, float] = defaultdict(float)
        """By relay."""
        self.whys: set[int] = set()
        self.lost_layer: set[str] = set()
        """Access points, by id, since an `apply` moves their positions."""
        self._monitor, self._mesh = monitor, monitor.mesh

    def cost(self) -> Cost:
        if len(self._mesh.relays) <= max((0, *self.dark_s, *self.holds, *self.awaits)):
            self._mesh = self._monitor.mesh  # It has come to cost a roof that was added since.
        points_at = self._mesh.access_points_at
        dark = {point: s for relay, s in self.dark_s.items() for point in points_at[relay] if s}
        worst = sorted(dark, key=lambda point: (-round(dark[point], 3), point))[:MOST_NAMED]
        return Cost(
            seconds=round(self.seconds, 2),
            failure=self.text,
            dark_access_points=len(dark),
            dark_longest_s=round(max(dark.values(), default=0), 2),
            dark_ap_s=round(sum(dark.values()), 2),
            still_dark=sum(len(points_at[relay]) for relay in self.holds),
            why=[WHYS[why] for why in sorted(self.whys)],
            worst_hit=[self._mesh.access_points[point].id for point in worst],
            lost_layers=len(self.lost_layer.difference(self._mesh.access_points[point].id for point in dark)),
            not_known=sum(len(points_at[relay]) for relay in self.awaits),
        )


def _differing(before: Mapping[Link, float], now: Mapping[Link, float]) -> set[Link]:
    if before is now:
        return set()
    return {ends for ends, value in now.items() if before.get(ends) != value} | (before.keys() - now.keys())


def _weather_of(world: World) -> Amiss:
    amiss = Amiss.of(world)
    return amiss._replace(
        links=frozenset(ends for ends in amiss.links if world.loss.get(ends, 0) > world.usable_loss)
    )


class Ledger:
    def __init__(self, monitor: Monitor) -> None:
        delay_s = monitor.run.delay_s
        self._monitor, self._blame = monitor, Blame(monitor.mesh, monitor.mesh.radio.frames(delay_s))
        self._open_s = WINDOW_S + delay_s + LATEST_NEWS_S
        self._joined = World(monitor.mesh).reachable()
        self._open: dict[int, Failure] = {}
        self._texts: list[str] = []
        """Of each failure so far. One that still stands may cost something again after its line is closed."""
        self._holders: dict[int, int] = {}
        """For each dark relay, the failure that has its darkness."""
        self._used = np.zeros(len(monitor.homes), dtype=np.intp)
        """The layers that each access point was using at the last sample."""
        self._noted: frozenset[int] | None = None
        self._noted_amiss = Amiss.of(World(monitor.mesh))
        self._weather_number, self._weather_due_s, self._weather_waits = 0, 0.0, False
        self._weather = _weather_of(monitor.run.world)
        """As last noted. Each note costs searches of the mesh, so one may wait for most of the delay."""
        self._mesh = monitor.mesh
        self._plan: Plan | None = None
        self._frame = monitor.frame
        """Of the last sample. Whatever is new has held since then, as it has for the monitor."""

    @property
    def open(self) -> list[Failure]:
        """Those whose cost may still grow."""
        return list(self._open.values())

    def add(
        self,
        text: str,
        *,
        stops_video: bool,
        stops_stream: bool = False,
        undone: Action | None = None,
        keeps_down: Set[int] = frozenset(),
    ) -> Failure:
        """`undone` is its event, if that has come and gone since the last sample.

        The relays that it `keeps_down` are its doing from now on, though another failure stopped them.
        It `stops_stream` if it took the active head-end of two.
        """
        self._open[len(self._texts)] = failure = Failure(self._monitor, text)
        if keeps_down:
            before = self._noted_amiss
            self._blame.note(self._frame, before._replace(relays=before.relays - keeps_down).about(()))
        if undone:
            self._blame.note(self._frame, self._amiss_with(undone), len(self._texts), stops_video=stops_video)
            self._note(NOBODY, stops_video=False)
        else:
            self._note(len(self._texts), stops_video=stops_video)
        if stops_stream:
            self._blame.stopped_the_stream(len(self._texts))
        self._texts.append(text)
        return failure

    def explain(self, failure: Failure, late_s: float) -> None:
        """Gives the newest failure, which was noticed so late, the darkness that has had no cause since."""
        unexplained, number = self._open.get(NOBODY), len(self._texts) - 1
        if unexplained and unexplained.seconds >= failure.seconds - late_s:
            del self._open[NOBODY]
            failure.dark_s, failure.whys, failure.holds = (
                unexplained.dark_s,
                unexplained.whys,
                unexplained.holds,
            )
            self._holders = {r: number if held == NOBODY else held for r, held in self._holders.items()}

    def add_weather(self, line: Failure | None) -> Failure:
        """Lays new changes of loss to that line, or to a new one if it is closed."""
        if line is None or line is not self._open.get(self._weather_number):
            self._weather_number, self._weather_due_s = len(self._texts), 0
            self._open[self._weather_number] = line = Failure(self._monitor, "")
            self._texts.append("")
        line.renewed_s, self._weather_waits = self._monitor.now_s, True
        return line

    def of_servers(self) -> Failure:
        """Viewer servers that fail at about the same time share a line."""
        return self._line(SERVERS, 0)

    def sample(self) -> list[Failure]:
        """Charges the time since the last sample. Returns the failures that have had their last charge."""
        monitor = self._monitor
        if self._weather_waits and monitor.now_s >= self._weather_due_s:
            self._weather, self._weather_waits = _weather_of(monitor.run.world), False
            self._weather_due_s = monitor.now_s + min(LATEST_NEWS_S, 0.8 * monitor.run.delay_s)
            self._note(self._weather_number, stops_video=True)
        elif monitor.run.world.reachable() is not self._noted:  # Every event makes a new one.
            self._weather = self._weather if self._weather_waits else _weather_of(monitor.run.world)
            if self._amiss() != self._noted_amiss:
                self._note(NOBODY, stops_video=False)
            self._noted = monitor.run.world.reachable()
        if (plan := monitor.plan) is not self._plan:
            self._plan = plan
            self._blame.switch(self._frame, lambda: plan)
        if monitor.mesh is not self._mesh:
            self._used, self._mesh = Moves(self._mesh, monitor.mesh)(self._used), monitor.mesh
            self._joined = World(monitor.mesh).reachable()
            self._blame.take_mesh(monitor.mesh)
        self._charge_darkness()
        self._charge_layers()
        self._frame = monitor.frame
        self._blame.forget(self._frame - monitor.mesh.radio.frames(LATEST_NEWS_S))
        over = [
            number
            for number, failure in self._open.items()
            if not (failure.holds or failure.awaits) and monitor.now_s > failure.renewed_s + self._open_s
        ]
        for number in over:
            if number not in WITHOUT_FAILURE:
                self._texts[number] = self._open[number].text
        return [self._open.pop(number) for number in over]

    def _note(self, failure: int, *, stops_video: bool) -> None:
        before, now = self._noted_amiss, self._amiss()
        self._noted_amiss, touched = (
            now,
            _differing(before.loss, now.loss) | _differing(before.bursts, now.bursts),
        )
        self._blame.note(self._frame, now.about(touched), failure, stops_video=stops_video)

    def _amiss(self) -> Amiss:
        world, weather = self._monitor.run.world, self._weather
        return Amiss.of(world)._replace(
            links=weather.links | world.cut, loss=weather.loss, bursts=weather.bursts
        )

    def _amiss_with(self, action: Action) -> Amiss:
        world = self._monitor.run.world
        now, unfed = self._amiss(), set(world.working_head_ends()) <= set(action.head_ends)
        relays, links = now.relays.union(action.relays), now.links.union(action.links or ())
        return now._replace(
            unfed=world.gateways.union(world.mesh.gateways) if unfed else now.unfed,
            relays=relays,
            links=links,
        )

    def _charge_darkness(self) -> None:
        """A silent roof keeps the failure that its silence began with, for what it may yet report."""
        monitor, darkness, before = self._monitor, self._monitor.darkness, self._holders
        is_charged = darkness.now | darkness.unknown | (darkness.added_s != 0)
        is_charged &= np.where(darkness.now, darkness.why, darkness.charged_why) != WHYS.index(STARTING)
        points, self._holders = np.flatnonzero(is_charged), {}
        for line in self._open.values():
            line.holds.clear()
            line.awaits.clear()
        for relay, point in dict(zip(monitor.homes[points].tolist(), points.tolist(), strict=True)).items():
            failure, added_s, is_dark = before.get(relay), float(darkness.added_s[point]), darkness.now[point]
            why = int(darkness.charged_why[point])
            known, frames = _BY_REASON.get(WHYS[why]), monitor.mesh.radio.frames(added_s)
            if failure is not None and (not is_dark or added_s < 0):
                line = self._line(failure := known or failure, relay)
                line.dark_s[relay] = max(0, round(line.dark_s[relay] + added_s, 6))
                line.whys.update([why] * (added_s > 0))
            elif frames > 0:
                span = monitor.frame - frames, monitor.frame
                pieces = [(*span, known)] if known else self._blame.for_darkness(relay, *span, failure)
                for start, end, failure in pieces:
                    line = self._line(failure, relay)
                    line.dark_s[relay] += monitor.seconds(end - start)
                    line.whys.add(why)
            if failure in (None, NOBODY) and darkness.unknown[point] and (self._open or known):
                found = known or self._blame.for_loss(relay, 1, monitor.frame, monitor.frame + 1)
                failure = failure if found == NOBODY else found
            if failure is not None and (is_dark or darkness.unknown[point]):
                self._holders[relay], line = failure, self._line(failure, relay)
                (line.holds if is_dark else line.awaits).add(relay)

    def _line(self, failure: int, relay: int) -> Failure:
        number = NO_PATH if failure == NOBODY and relay not in self._joined else failure
        if number not in self._open:
            text = WITHOUT_FAILURE.get(number) or f"{self._texts[number]}, as before"
            self._open[number] = Failure(self._monitor, text)
        return self._open[number]

    def _charge_layers(self) -> None:
        monitor, used = self._monitor, self._used
        self._used = np.minimum(monitor.served[monitor.homes], monitor.asks)
        known = monitor.known
        least = np.minimum(monitor.served[monitor.homes] - (known.unseen_layer_s < 0), monitor.asks)
        has_fallen = (least < np.minimum(used, monitor.asks)) & known.has_layers
        for point in np.flatnonzero(has_fallen).tolist() if self._open else ():
            relay, layer = int(monitor.homes[point]), max(0, int(least[point])) + 1
            is_over = least[point] < self._used[point]  # Only its totals show it, and they have no date.
            since = monitor.frame if is_over else min(monitor.run.served_since[relay], monitor.frame)
            if failure := self._open.get(self._blame.for_loss(relay, layer, since, monitor.frame + 1)):
                failure.lost_layer.add(monitor.mesh.access_points[point].id)
