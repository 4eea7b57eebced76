"""Whether those behind a drain, or behind what an `apply` has removed, get the base layer by their new path.

A *detour* begins with such an order. Its *witnesses* are the relays that could hear what it takes away, since
all the others were fed through those. It *works* once each witness has said that it served the base layer for
a second, at a time when the delay can have held nothing from the old path, and while nobody behind is dark.
A way that is too thin brings video at first, and then now and again. So one that shows strain, or has starved
a relay, needs a far longer proof. A page that starts during a detour learns from its `Watch` how things were.

Invariant: only a relay's own word counts for a detour. One that is silent or restarting proves nothing.
"""

from collections.abc import Callable, Sequence, Set
from dataclasses import dataclass, field
from functools import lru_cache, reduce

import numpy as np
from numpy.typing import NDArray

from lanterncast.model.alteration import altered
from lanterncast.model.backhaul import ACROSS, is_backhaul
from lanterncast.model.lineage import founding
from lanterncast.model.mesh import Link, Mesh, link_to
from lanterncast.model.plan import Conditions, Plan, padded
from lanterncast.model.row import Row
from lanterncast.model.score import all_unusable, feeding_link, received_layers
from lanterncast.model.watches import Watch
from lanterncast.nodes.controller.deciding import MEASURED_S
from lanterncast.nodes.controller.lateness import arrival_frames
from lanterncast.protocol.messages.cable import DARK_S, PROMISE_S, STEADY_S
from lanterncast.tools.web.operator.run import RunState

UNBROKEN_S = 1
BORNE_SHARE = 1 / 3
"""Of the delay. A detour has failed if it brings no video for so long, and the old path can then be back
before viewers notice."""
STRAINING_LOSS = 0.05
"""On backhaul, beyond what the mesh file says."""

ServedSpan = Callable[[int], tuple[int, int] | None]
Feeders = dict[int, tuple[int, Link]]
"""Each relay's parent, and the link to it."""


@dataclass(eq=False)
class Detour:
    relays: frozenset[int]
    links: frozenset[Link] = frozenset()
    cables: frozenset[int] = frozenset()
    """These three are what it takes away."""
    behind: set[int] = field(default_factory=set)
    """The witnesses, and those that the tree fed through it. Nobody counts who has no other path."""
    awaited: set[int] = field(default_factory=set)
    """The witnesses that have yet to give their word."""
    owed_layers: dict[int, int] = field(default_factory=dict)
    """For each witness, the fewer of those that it had and those that the new plan gives it."""
    strained: set[int] = field(default_factory=set)
    """The witnesses that have got fewer, or whose new path has lost more than it should."""
    dark: set[int] = field(default_factory=set)
    """Those behind it that are running, and have no video now."""
    were_lit: frozenset[int] = frozenset()
    """Those that had a picture before it."""
    failed: set[int] = field(default_factory=set)
    """Those that have lost their picture by it or are about to, and have yet to give the longer proof."""
    taken_at: int | None = None
    """By when the air had left the old path."""
    arrives_at: int = 0
    """When the new path should bring video to everybody, by the mesh file's delays."""
    starved_frames: dict[int, int] = field(default_factory=dict)
    """For how long no video has reached each, in all, since it was taken or since that proof."""
    starved_at: dict[int, int] = field(default_factory=dict)
    feeders: Feeders = field(default_factory=dict)
    """How each relay was fed before."""
    broken_at: dict[int, int] = field(default_factory=dict)
    """When each was last seen to have lost both its paths to a failure, which is not the detour's doing."""
    is_watched: bool = False

    @staticmethod
    def between(before: Mesh, after: Mesh) -> "Detour":
        cables = frozenset(before.gateways).difference(after.gateways, after.retired)
        return Detour(after.retired - before.retired, after.retired_links - before.retired_links, cables)

    def overlaps(self, other: "Detour") -> bool:
        return bool(self.relays & other.relays or self.links & other.links or self.cables & other.cables)

    def without(self, other: "Detour") -> "Detour":
        return Detour(self.relays - other.relays, self.links - other.links, self.cables - other.cables)

    def gone_from(self, mesh: Mesh) -> "Detour | None":
        """Returns the part of a removal that holds in this mesh, if any."""
        relays, links = self.relays & mesh.retired, self.links & mesh.retired_links
        cables = self.cables.difference(mesh.gateways, mesh.retired)
        return Detour(relays, links, cables) if relays or links or cables else None

    def ways(self, mesh: Mesh) -> list[tuple[int, int, Link]]:
        """Returns each sender, hearer and link that it takes away."""
        ways = [(r, near, pair) for r in self.relays for near, pair in mesh.links_from[r]]
        return ways + [(a, b, pair) for pair in self.links for a, b in (pair, pair[::-1])]

    def fed_in(self, feeders: Feeders) -> set[int]:
        """Returns the relays of that tree that are fed through what it takes away."""
        children: dict[int, list[int]] = {}
        found = {*self.relays, *self.cables}
        for relay, (parent, pair) in feeders.items():
            children.setdefault(parent, []).append(relay)
            found.update([relay] * (pair in self.links))
        return _with_all_below(found, children)

    @property
    def is_settled(self) -> bool:
        """Whether it works, and no page can take its order back any more."""
        return self.works and not self.is_watched

    @property
    def works(self) -> bool:
        return self.taken_at is not None and not (self.awaited or self.dark or self.failed)

    @property
    def darkened(self) -> set[int]:
        return self.failed & self.were_lit

    def is_taken_by(self, mesh: Mesh, plan: Plan) -> bool:
        rows = plan.rows
        return (
            all(rows[relay].drained for relay in self.relays)
            and all(rows[relay].parent is not None or not rows[relay].most_layers for relay in self.cables)
            and not any(
                rows[child].parent == parent and feeding_link(mesh, plan, parent, child) == pair
                for pair in self.links
                for parent, child in (pair, pair[::-1])
            )
        )


def feeders_in(mesh: Mesh, plan: Plan) -> Feeders:
    fed = ((relay, row.parent) for relay, row in enumerate(plan.rows) if row.parent is not None)
    return {relay: (parent, feeding_link(mesh, plan, parent, relay)) for relay, parent in fed}


def removal_of(watch: Watch, mesh: Mesh) -> Detour | None:
    """Returns what a watched `apply` has removed, as far as that is gone from this mesh."""
    if watch.roofs or watch.digest != founding(mesh).digest:
        return None
    return _removal(watch, founding(mesh)).gone_from(mesh)


@lru_cache(maxsize=16)
def _removal(watch: Watch, founded: Mesh) -> Detour:
    return Detour.between(altered(founded, watch.before), altered(founded, watch.after))


class Detours:
    def __init__(self, mesh: Mesh) -> None:
        self.drains: dict[int, Detour] = {}
        """A roof that has been removed as well keeps its own until that is settled."""
        self._removals: list[Detour] = []
        """One for each `apply` that is watched or has removed anything in this page's sight, until then."""
        self.watches: Sequence[Watch] = ()
        """Set them before each sample."""
        self._mesh, self._frame, self._first_frame = mesh, 0, 0
        self._plan: Plan | None = None
        """The ordinary plan that ran at the last sample."""
        self._feeders: Feeders = {}
        """The last parent that each relay has had, and the link to it. One that is away has none now."""
        self._served = np.zeros(0, np.intp)
        self._lit_at = np.zeros(0, np.int64)
        """When each relay last had video, or came into this page's sight."""

    @property
    def removals(self) -> list[Detour]:
        """Those that stand against switching off what has been removed."""
        return [
            *self._removals,
            *(each for relay, each in self.drains.items() if relay in self._mesh.retired),
        ]

    def of_removal(self, watch: Watch) -> list[Detour]:
        """Returns none while the old paths of that `apply` stand.

        A watched drain counts too if it has taken away a path that an undrain would bring back.
        """
        if not (gone := removal_of(watch, self._mesh)):
            return []
        touched = gone.relays.union(gone.cables, *gone.links)
        drains = (each for relay, each in self.drains.items() if each.is_watched and relay in touched)
        return [*(each for each in self._removals if each.overlaps(gone)), *drains]

    def sample(self, run: RunState, served: NDArray[np.intp], span_of: ServedSpan) -> None:
        mesh, world = run.world.mesh, run.world
        seen = self._lit_at[: len(served) * bool(self._frame)]
        self._lit_at = np.append(seen, np.full(len(served) - len(seen), run.frame))
        plan = next((each for each in reversed(run.commits) if each.epoch <= run.running_epoch), None)
        self._served, self._first_frame = served, self._first_frame or run.frame
        before, self._mesh = self._mesh, mesh
        self._follow_removals(run, before)
        drains = {}
        for relay in world.drained:
            known, name = self.drains.get(relay), mesh.relays[relay].id
            watches = [watch for watch in self.watches if name in watch.roofs]
            if relay in mesh.retired and not (watches or (known and not known.is_settled)):
                continue
            has_ended = known and known.taken_at is not None and plan and not known.is_taken_by(mesh, plan)
            is_new = not known or has_ended
            drains[relay] = (
                self._begun(run, Detour(frozenset({relay})), watches) if is_new else self.drains[relay]
            )
            drains[relay].is_watched = bool(watches)
        self.drains = drains
        for detour in (*drains.values(), *self._removals):
            if detour.taken_at is None and plan and not run.rescue and detour.is_taken_by(mesh, plan):
                arrivals = arrival_frames(mesh, plan, mesh.retired_links)
                detour.taken_at, planned = run.frame, received_layers(mesh, plan)
                detour.owed_layers = {r: min(had, planned[r]) for r, had in detour.owed_layers.items()}
                detour.arrives_at = run.frame + max((arrivals.get(r, 0) for r in detour.behind), default=0)
            self._follow(run, detour, served, span_of)
        self._removals = [each for each in self._removals if not each.is_settled]
        if plan and plan is not self._plan:
            self._feeders = self._feeders | feeders_in(mesh, plan)
        self._plan, self._frame = plan, run.frame
        self._lit_at[served > 0] = run.frame

    def _follow_removals(self, run: RunState, before: Mesh) -> None:
        """What an unproven `apply` removed still counts, unless a later one has put it back."""
        mesh, earlier, self._removals = self._mesh, self._removals, []
        for detour in earlier:
            if gone := detour.gone_from(mesh):
                detour.relays, detour.links, detour.cables = gone.relays, gone.links, gone.cables
                self._removals.append(detour)
        watched = [(gone, [watch]) for watch in self.watches if (gone := removal_of(watch, mesh))]
        for part, watches in watched + ([] if mesh is before else [(Detour.between(before, mesh), [])]):
            if new := reduce(Detour.without, self._removals, part).gone_from(mesh):
                self._removals.append(self._begun(run, new, watches))
        for detour in self._removals:
            detour.is_watched = any(detour.overlaps(gone) for gone, _ in watched)

    def _begun(self, run: RunState, detour: Detour, watches: Sequence[Watch]) -> Detour:
        """Finds who is behind it. A relay that has been dark for a minute was not being fed by anything."""
        mesh, down = self._mesh, run.world.down_relays()
        plan = self._plan and padded(self._plan, mesh)  # With none, the order is older than this page.
        watches = [watch for watch in watches if watch.digest == founding(mesh).digest]
        noted = {r: (p % ACROSS, link_to(r, p)) for watch in watches for r, p in watch.feeders}
        detour.feeders = self._feeders if plan else noted
        hearers = {b for a, b, pair in detour.ways(mesh) if not plan or _sends(plan.rows[a], b, pair)}
        hearers |= detour.cables
        fed, lately = detour.fed_in(detour.feeders), run.frame - mesh.radio.frames(STEADY_S)
        detour.behind = {r for r in (fed | (hearers - down)) - detour.relays if self._lit_at[r] >= lately}
        detour.awaited = detour.behind & hearers
        detour.owed_layers = {r: int(self._served[r]) for r in detour.awaited}
        were_lit = {r for r in detour.behind - down if self._lit_at[r] >= self._frame}
        if watches:
            unseen = {r for r in detour.behind if self._lit_at[r] <= self._first_frame}
            were_lit = (were_lit - unseen) | unseen.difference(*(watch.dark for watch in watches))
        detour.were_lit = frozenset(were_lit)
        if not plan:  # It cannot tell whether a failure has only just ended.
            detour.broken_at = dict.fromkeys(detour.behind, run.frame)
        return detour

    def _follow(self, run: RunState, detour: Detour, served: NDArray[np.intp], span_of: ServedSpan) -> None:
        frames, down = self._mesh.radio.frames, run.world.down_relays()
        doubted = {relay for relay in detour.behind if not served[relay] or relay in run.belief.dark}
        if doubted or detour.awaited or detour.failed:
            detour.behind &= _with_another_path(self._mesh, frozenset(run.world.drained))
            detour.behind -= down & run.world.drained  # Those are off for maintenance.
        doubted, detour.awaited = doubted & detour.behind, detour.awaited & detour.behind
        detour.dark = doubted - down
        if detour.taken_at is None:
            return
        for relay in list(detour.awaited):
            if 0 < served[relay] < detour.owed_layers[relay] or self._is_fed_lossily(run, relay):
                detour.strained.add(relay)
            due = detour.taken_at + frames(max(run.delay_s + DARK_S, MEASURED_S * (relay in detour.strained)))
            if (span := span_of(relay)) and span[1] >= max(due, span[0] + frames(UNBROKEN_S)):
                detour.awaited.remove(relay)
        for relay in list(detour.starved_frames):
            span = span_of(relay) if relay not in doubted else None
            since = max(span[0], detour.starved_at[relay]) if span else 0
            if relay not in detour.behind or (span and span[1] >= since + frames(MEASURED_S)):
                del detour.starved_frames[relay]
        has_video = any(served[g] and g not in run.belief.dark for g in self._mesh.gateways)
        broken = set(doubted)
        for feeders in (detour.feeders, self._feeders) if has_video and doubted else ():
            broken &= self._cut_off(run, feeders, doubted)
        detour.broken_at |= dict.fromkeys(broken, run.frame)
        added = max(0, run.frame - max(self._frame, detour.arrives_at))
        for relay in doubted - _never_heard(run, doubted) if added and not run.belief.is_stale else ():
            if relay in detour.broken_at and run.frame <= detour.broken_at[relay] + frames(PROMISE_S):
                continue
            detour.starved_frames[relay] = detour.starved_frames.get(relay, 0) + added
            detour.starved_at[relay] = run.frame
        borne = max(1, frames(BORNE_SHARE * run.delay_s))
        detour.failed = {
            relay for relay, starved in detour.starved_frames.items() if starved >= borne
        } - broken

    def _is_fed_lossily(self, run: RunState, relay: int) -> bool:
        mesh, seen = self._mesh, set[int]()
        while (
            mesh.backhaul and relay in self._feeders and relay not in seen and not mesh.relays[relay].gateway
        ):
            seen.add(child := relay)
            relay, pair = self._feeders[child]
            filed = mesh.backhaul_at[relay][child].worse_loss if is_backhaul(pair) else 1
            if run.losses.get(pair, 0) >= filed + STRAINING_LOSS:
                return True
        return False

    def _cut_off(self, run: RunState, feeders: Feeders, doubted: Set[int]) -> set[int]:
        """The relays of that tree that are below a failure. What a doubted relay says of others is no proof.

        Real roofs go on reporting on what has been removed, while the emulator switches that off.
        """
        world, mesh, children = run.world, self._mesh, dict[int, list[int]]()
        down, cut = world.down_relays(), world.cut
        if run.is_emulated:
            down, cut = down - mesh.retired, cut - world.removed_links()
        found = down.intersection(mesh.gateways)
        for relay, (parent, pair) in feeders.items():
            children.setdefault(parent, []).append(relay)
            if parent not in doubted and (relay in down or pair in cut):
                found.add(relay)
        return _with_all_below(found, children)


def _never_heard(run: RunState, relays: Set[int]) -> set[int]:
    """Those that are without video only in that this page has yet to hear anything of them."""
    tallies = run.belief.accounts.tallies if run.belief.accounts else ()
    unheard = (r for r in relays if r < len(tallies) and not (tallies[r].said_frame or tallies[r].is_known))
    return set(unheard) - run.belief.dark


def _with_all_below(found: set[int], children: dict[int, list[int]]) -> set[int]:
    todo = list(found)
    while todo:
        below = set(children.get(todo.pop(), ())) - found
        found |= below
        todo += below
    return found


def _sends(row: Row, near: int, pair: Link) -> bool:
    return bool(row.layers_to(near) if is_backhaul(pair) else row.slots)


@lru_cache(maxsize=2)
def _with_another_path(mesh: Mesh, drained: frozenset[int]) -> Set[int]:
    """By the mesh file. Only an order that was given anyway leaves anybody without one."""
    unusable = mesh.retired_links | all_unusable(mesh, Conditions.of(mesh))
    return mesh.hops(unusable, mesh.retired, drained=drained).keys()
