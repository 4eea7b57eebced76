"""Who is within reach by the links that are believed to be up, and whom a plan leaves without video."""

from collections import defaultdict
from collections.abc import Set
from functools import partial
from typing import NamedTuple

from lanterncast.model.mesh import USABLE_LOSS, Link, Losses, Mesh
from lanterncast.model.plan import Plan
from lanterncast.model.row import Row
from lanterncast.nodes.controller.beliefs import Beliefs
from lanterncast.nodes.controller.missing import Missing
from lanterncast.nodes.controller.paths import Barred, Paths
from lanterncast.protocol.messages.cable import PROMISE_S

KEPT_PLANS = 4
"""The newest, the rescue, a repair and the one that it replaces."""


class _Roles(NamedTuple):
    rows: tuple[Row, ...]
    drained: frozenset[int]
    listeners: frozenset[int]
    wired: frozenset[int]
    """Those that send on backhaul."""


def _is_crowded(mesh: Mesh, joined: Set[int], rescue: Plan | None) -> bool:
    return any(len(mesh.neighbours[r]) > 1 and not rescue.rows[r].slots for r in joined if rescue)


class Reach:
    def __init__(self, mesh: Mesh, beliefs: Beliefs, rescue: Plan | None = None) -> None:
        self._begin_paths(mesh)
        self.reachable: Set[int] = self._in_mesh
        self.usable: Set[int] = self.reachable
        """Those that usable links reach."""
        self.owed: Set[int] = self.reachable
        """Those of them that have viewers, or could pass video on."""
        self.stranded: Set[int] = frozenset()
        """Those of them to whom the newest plan brings nothing."""
        self.cut_off: Set[int] = frozenset()
        """Those of them that it was meant to feed, but for links which have since been reported down."""
        self.is_crowded = _is_crowded(mesh, self._in_mesh, rescue)
        """Whether the frame has no room for all to send even the base layer, and so none for a patch."""
        self.grown_at = 0
        """When some relay last came back within reach."""
        self.missing = Missing(beliefs)
        self._mesh, self._beliefs, self._rescue = mesh, beliefs, rescue
        self._away_at: dict[int, int] = {}
        """When each relay went out of reach, if it has not been heard since."""
        self._cut_off_at = beliefs.cut_off_at
        self._never_heard = set(self.reachable)
        self._drained: Set[int] = frozenset()
        self._closed_until: dict[int, int] = {}
        """For each relay just undrained. Those behind it are overdue until its new row has lit them."""
        self._surveyed: tuple[object, ...] = ()
        self._beyond_rescue: Set[int] | None = None
        self._borne = self._known_weak
        """The unusable links that ordinary plans are known to cope with."""
        self._on_trial: Set[Link] = frozenset()
        self._trial_from = 0
        self._roles: list[_Roles] = []
        self._rates: tuple[Losses, dict[Link, float]] = (), {}
        self._borne_now: tuple[tuple[object, ...], frozenset[Link]] = (), frozenset()

    def _begin_paths(self, mesh: Mesh) -> None:
        self._paths = defaultdict[str, Paths](partial(Paths, mesh))
        """By the question that each answers."""
        self._in_mesh = self._paths["reachable"].follow(Barred()).joined
        self._useful = frozenset(
            r for r, points in enumerate(mesh.access_points_at) if points or len(mesh.joined_to[r]) > 1
        )
        self._owed_for: Set[int] | None = None
        self._known_weak = frozenset(pair for pair, rate in mesh.link_loss if rate > USABLE_LOSS)

    def take_mesh(self, mesh: Mesh, rescue: Plan | None) -> None:
        """Those whom it joins to the city have not been away."""
        before = self._in_mesh
        self._begin_paths(mesh)
        joined = self._in_mesh - before
        self.reachable, self._never_heard = self.reachable | joined, self._never_heard | joined
        self._mesh, self._rescue, self.is_crowded = mesh, rescue, _is_crowded(mesh, self._in_mesh, rescue)
        self._surveyed, self._beyond_rescue = (), None
        self._borne = self._borne | self._known_weak

    @property
    def beyond_rescue(self) -> Set[int]:
        """Those that are owed the base layer, and to whom the rescue plan is known to bring nothing."""
        if self._beyond_rescue is None:
            broken = self._beliefs.links.broken
            self._beyond_rescue = (
                self._left_out(self._rescue, broken, "rescue") if self._rescue else frozenset()
            )
        return self._beyond_rescue

    @property
    def lossy_everywhere(self) -> bool:
        """Whether only unusable links reach most of the city, and no link at a gateway is clear."""
        if 2 * len(self.usable) >= len(self.reachable):
            return False
        links = self._beliefs.links
        if self._rates[0] is not links.losses.rates:
            self._rates = links.losses.rates, dict(links.losses.rates)
        rates, working = self._rates[1], self._mesh.links_at(self._mesh.gateways) - links.broken
        return all(rates.get(pair, 0) > USABLE_LOSS / 2 for pair in working)

    @property
    def is_stormbound(self) -> bool:
        """The same, by loss that is not in the mesh file and that no ordinary plan has borne."""
        if not self.lossy_everywhere:
            return False
        links, usual = self._beliefs.links, self.reachable
        if self._borne_now[0] != (parts := (self._borne, links.losses.unusable)):
            self._borne_now = parts, self._borne & links.losses.unusable
        if borne := self._borne_now[1]:
            usual = self._paths["usual"].follow(Barred(links.broken, borne), self._drained).joined
        return 2 * len(self.usable) <= len(usual)

    def note_service(self, frame: int, *, ordinary: bool) -> None:
        """Call in every frame. Loss is borne once it has called for no rescue in all the promised time."""
        if not ordinary:
            self._on_trial, self._trial_from = frozenset(), frame
        elif frame >= self._trial_from + self._mesh.radio.frames(PROMISE_S):
            unusable = self._beliefs.links.losses.unusable
            self._borne = self._known_weak | (unusable & self._on_trial)
            self._on_trial, self._trial_from = unusable, frame

    def update(self, frame: int, newest: Plan, planned_down: Set[Link] = frozenset()) -> None:
        mesh, beliefs, links = self._mesh, self._beliefs, self._beliefs.links
        if beliefs.cut_off_at > self._cut_off_at:
            self._cut_off_at = beliefs.cut_off_at
            self._away_at |= dict.fromkeys(self.reachable, beliefs.cut_off_at)
        self._away_at = {relay: at for relay, at in self._away_at.items() if beliefs.word_at[relay] < at}
        self._never_heard = {relay for relay in self._never_heard if beliefs.word_at[relay] < 0}
        self.missing.clear_the_heard(frame)
        broken, unusable = links.broken, links.losses.unusable
        closed = {relay: until for relay, until in self._closed_until.items() if frame < until}
        if (broken, links.down, unusable, newest.epoch) == self._surveyed and closed == self._closed_until:
            return
        self._surveyed, self._beyond_rescue = (broken, links.down, unusable, newest.epoch), None
        before, self._drained = self._drained, self._roles_in(newest).drained
        opening = dict.fromkeys(before - self._drained, frame + mesh.radio.frames(PROMISE_S / 2))
        self._closed_until = closed | opening
        drained = self._drained | self._closed_until.keys()
        if (reachable := self._paths["reachable"].follow(broken, drained).joined) is not self.reachable:
            self._away_at |= dict.fromkeys(self.reachable - reachable, frame)
            if not reachable <= self.reachable:
                self.grown_at = frame
        self.reachable = self.usable = reachable
        if unusable:
            self.usable = self._paths["usable"].follow(Barred(broken, unusable), drained).joined
        self.missing.review(frame, newest, self.usable)
        if self.usable is not self._owed_for:
            self.owed, self._owed_for = self._useful & self.usable, self.usable
        self.stranded = self._left_out(newest, links.barred, "stranded")
        self.cut_off = self.stranded and self._left_out(newest, broken, "broken")
        self.cut_off = self.cut_off and self.cut_off - self._left_out(newest, planned_down, "planned")

    def harm(self, plan: Plan, planned_down: Set[Link], running: Plan) -> int:
        """How many more `plan` leaves without video, by the links reported down since it was begun, than
        `running` does or than it was meant to."""
        down = self._beliefs.links.reported
        if down <= planned_down:
            return 0
        cases = (plan, down), (running, down), (plan, down & planned_down)
        now, *otherwise = (len(self._left_out(each, links)) for each, links in cases)
        return now - max(otherwise)

    def below(self, plan: Plan, dark: Set[int]) -> Set[int]:
        """Those that are owed video, and that the plan's tree feeds through these."""
        rows, neighbours, found, todo = plan.rows, self._mesh.joined_to, set[int](), list(dark)
        while todo:
            relay = todo.pop()
            children = [
                near for near in neighbours[relay] if rows[near].parent == relay and near not in found
            ]
            found.update(children)
            todo += children
        return found & self.owed

    def depth(self, district: Set[int]) -> int:
        """The hops from the relays outside it to its farthest."""
        inside, broken, depth = set(district), self._beliefs.links.broken, -1
        front = {near for relay in inside for near in self._mesh.joined_to[relay]} & self.reachable - inside
        while front:
            ways = (way for relay in front for way in self._mesh.links_from[relay])
            front = {near for near, pair in ways if near in inside and pair not in broken}
            inside, depth = inside - front, depth + 1
        return depth

    def returned(self) -> set[int]:
        """Those that are silent since they came back within reach, or are `missing`. They may be dead."""
        return self.missing.on_paths().union(relay for relay in self._away_at if relay in self.reachable)

    def unheard(self) -> set[int]:
        """The same, with those that this controller has never heard."""
        return self.returned() | {relay for relay in self._never_heard if relay in self.reachable}

    def _left_out(self, plan: Plan, down: Barred | Set[Link], question: str = "") -> Set[int]:
        return self.unfed(self.owed, plan, down, question)

    def unfed(self, relays: Set[int], plan: Plan, down: Barred | Set[Link], question: str = "") -> Set[int]:
        """A `question` that is asked in frame after frame has a name, so that it keeps its own paths."""
        *_, silent, wired = self._roles_in(plan)
        silent = silent if self._drained <= silent else silent | self._drained
        return self._paths[question].follow(down, silent, wired and wired - self._drained).apart & relays

    def _roles_in(self, plan: Plan) -> _Roles:
        if not (roles := next((each for each in self._roles if each.rows is plan.rows), None)):
            listeners = frozenset(relay for relay, row in enumerate(plan.rows) if not row.slots)
            wired = frozenset(r for r in self._mesh.backhaul_at if r in listeners and plan.rows[r].backhaul)
            roles = _Roles(plan.rows, plan.drained, listeners, wired)
        self._roles = [roles, *(each for each in self._roles if each is not roles)][:KEPT_PLANS]
        return roles
