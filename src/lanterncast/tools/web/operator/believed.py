"""What the controllers believe about the mesh, from their surveys.

Invariant: every controller that hears a gateway gives verdicts, and the last stand until there are others.
"""

from collections.abc import Iterable, Mapping
from typing import NamedTuple

import numpy as np

from lanterncast.model.mesh import Link, Mesh, Way, link_to
from lanterncast.model.watches import NO_WATCHES, Watches
from lanterncast.protocol.messages.formats import FIRST, SECOND, SPOKEN
from lanterncast.protocol.net.bulletins import LOSS_STEPS, Stated, Survey, backhaul_ways, ways_of
from lanterncast.protocol.net.releases import Release
from lanterncast.tools.web.operator.accounts import Accounts

JOINING_S = 2


class Belief(NamedTuple):
    dead: frozenset[int] = frozenset()
    cut: frozenset[Link] = frozenset()
    """Other than the links of the dead."""
    unfed: frozenset[int] = frozenset()
    dark: frozenset[int] = frozenset()
    is_cabled: bool = True
    """Whether any gateway is heard."""
    releases: tuple[Stated, ...] = ()
    stated_frame: int = 0
    """When those were surveyed, by the nodes' count of frames."""
    format: int = FIRST
    """The one in use."""
    accounts: Accounts | None = None
    """What the roofs say that their viewers get, unless the emulator knows."""
    is_stale: bool = False
    """No controller answers, so all of this is only the last that was believed."""
    unstarted: frozenset[int] = frozenset()
    """Real roofs that have been added, and have never been heard. They are among the `dead`."""
    joining: frozenset[int] = frozenset()
    """Real roofs that have come on the air so lately that their links may not be reported up yet."""
    watches: Watches = NO_WATCHES
    """Those in the store."""


class Believed:
    def __init__(self, mesh: Mesh, *, has_roofs: bool = False) -> None:
        """The emulator uses only the newest format. Real roofs' is known from their first commit."""
        self.belief, self._has_roofs = Belief(format=FIRST if has_roofs else SPOKEN[-1]), has_roofs
        self.losses: Mapping[Link, float] = {}
        """In each link's worse direction. Each change makes a new one."""
        self.way_losses: Mapping[Way, float] = {}
        """By `ways_of` each link."""
        self._ways: list[Way] = []
        self._joining_frames = mesh.radio.frames(JOINING_S)
        self._relays = len(mesh.relays)
        self.take_mesh(mesh)

    def take_mesh(self, mesh: Mesh) -> None:
        """A new link is taken to lose what the file says."""
        belief, self._gateways = self.belief, frozenset(mesh.gateways) - mesh.retired - mesh.uncabled
        if _by_relay(belief.releases) or (self._has_roofs and belief.format >= SECOND):
            unstarted = belief.unstarted.union(range(self._relays, len(mesh.relays)))
            self.belief = belief._replace(dead=belief.dead | unstarted, unstarted=unstarted)
        known, self._relays = set(self._ways), len(mesh.relays)
        self._ways = [way for ends in sorted(mesh.links) for way in ways_of(ends)] + backhaul_ways(mesh)
        filed = dict(mesh.way_loss)
        for each in mesh.backhaul:
            filed |= zip(ways_of(each.name), map(each.loss_from, each.name), strict=True)
        self._rates = np.array([self.way_losses.get(way, 0.0) for way in self._ways])
        new = [self.way_losses.get(way, 0.0) if way in known else filed.get(way, 0.0) for way in self._ways]
        self._follow_losses(np.array(new))

    def hear(self, survey: Survey) -> None:
        verdicts = survey.verdicts
        self.belief = self.belief._replace(
            is_cabled=survey.is_cabled, releases=survey.releases, stated_frame=survey.frame
        )
        steps = verdicts.losses + verdicts.backhaul_losses if verdicts else []
        if (verdicts and len(steps) != len(self._ways)) or max(survey.dark, default=0) >= self._relays:
            return  # An `apply` has reached only one of us so far.
        since = survey.frame - self._joining_frames
        joining = (word.relay for word in survey.releases if (word.joined_frame or since) > since)
        self.belief = self.belief._replace(
            dark=survey.dark, joining=frozenset(r for r in joining if r is not None)
        )
        if verdicts:
            stated = _by_relay(survey.releases)
            unstarted = self.belief.unstarted.difference(stated, (fact.origin for fact in survey.served))
            refused = (
                r
                for r, release in stated.items()
                if r < self._relays and not release.speaks(self.belief.format)
            )
            dead = verdicts.dead.union(unstarted, refused)
            cut = frozenset(ends for ends in verdicts.cut if dead.isdisjoint(ends))
            unfed = verdicts.unfed & self._gateways  # One that has been removed needs no cable.
            self.belief = self.belief._replace(dead=dead, cut=cut, unfed=unfed, unstarted=unstarted)
            self._follow_losses(np.array(steps) / LOSS_STEPS)

    def _follow_losses(self, rates: np.ndarray) -> None:
        changed = np.flatnonzero(rates != self._rates).tolist()
        if changed:
            self._rates, each, worse = rates, dict(self.way_losses), dict(self.losses)
            for at in changed:
                way, rate = self._ways[at], float(rates[at])
                _put(each, way, rate)
                _put(worse, link_to(way[1], way[0]), max(rate, float(rates[at ^ 1])))
            self.way_losses, self.losses = each, worse


def _by_relay(words: Iterable[Stated]) -> dict[int, Release]:
    return {word.relay: word.release for word in words if word.relay is not None}


def _put(losses: dict[Way, float], way: Way, rate: float) -> None:
    if rate:
        losses[way] = rate
    else:
        losses.pop(way, None)
