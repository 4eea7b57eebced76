"""Which cables work, and the way round one that does not.

Every node beats on each of its cables. With the beats it spreads its *view*, the peers that it hears, and
the views that it has been told. A cable works if each end hears the other. Any message counts as a beat, so
a gateway's cables carry a beat only when they have carried nothing else.

A view is passed on only to a peer with no working cable to its node. Gateways do not hear each other, and
may be hundreds, so each is told only of the *go-betweens*: those on a way between two other kinds of node.
One of many that is on the air is not even told when another comes.

Invariant: a route only decides how a message travels. Any message may be lost, repeated or late, so a wrong
view costs time and nothing else.
"""

from collections import deque
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from functools import lru_cache
from itertools import filterfalse

from msgspec import Struct

from lanterncast.protocol.messages.cable import GATEWAY, Message, kind_of

BEAT_S = 0.03
MISSED_BEATS = 3
"""The way round is open before a gateway is taken for dead, or a follower stands."""
SLOW_EVERY_BEATS, SLOW_MISSED_BEATS = 5, 10
"""The same on the *slow* cables of a gateway that reports seldom (`messages.cadence`)."""

Route = tuple[str, ...]
"""The nodes on the way, ending with the one that it leads to."""


class View(Struct, frozen=True, array_like=True):
    version: int
    hears: frozenset[str]


class Beat(Struct, frozen=True, tag=True, omit_defaults=True):
    views: dict[str, View]
    """Those that this cable has not carried yet."""
    needs_all: bool = True
    """Said with its own view, in any format. A gateway of 0.5.0 counts the others by their views."""
    counts_gateways: bool = True
    """Said likewise. A gateway must know of the others until it is on the air (`standalone.precedence`)."""
    is_slow: bool = False
    """Said likewise by a gateway, of its cables to any peer that does not say `needs_all`."""


NO_NEWS = Beat({})


class Routed(Struct, frozen=True, tag=True):
    sender: str
    ahead: Route
    """Beyond the node that receives this. It is empty at the last."""
    message: Message


@dataclass
class _Found:
    """What follows from the views, until one changes."""

    routes: dict[str, Route]
    detours: dict[str, Route]
    kin: int
    reached: frozenset[str] | None = None


@lru_cache(maxsize=64)
def _has_lost_any(old: frozenset[str], new: frozenset[str]) -> bool:
    return not old <= new


def _matters(old: View, new: View, names: Sequence[str]) -> bool:
    """Any loss does, since another peer may have told of that node as a go-between."""
    return _has_lost_any(old.hears, new.hears) or not old.hears.issuperset(new.hears.intersection(names))


class Routes:
    def __init__(self, name: str) -> None:
        self._name, self._kind = name, kind_of(name)
        self._views = {name: View(0, frozenset())}
        self._missed: dict[str, int] = {}
        """By connected peer. Counting beats, not time, keeps a pause of this node from looking like a cut."""
        self._carried: dict[str, dict[str, View]] = {}
        self._far: set[str] = set()
        self._needs_all: set[str] = set()
        self._counts_gateways, self._uncounting = True, set[str]()
        self._is_slow, self._slow = False, set[str]()
        self._unspoken: dict[str, int] = {}
        """For each cable of a gateway, unless 0.5.0 is at its other end: the beats since it sent anything."""
        self._new: set[str] = set()
        """The peers that have been sent nothing yet."""
        self._go_betweens: set[str] = set()
        """Each that has ever been one, so that no gateway is left with an old view of it."""
        self._has_news = False
        self._found: _Found | None = None

    @property
    def is_at_rest(self) -> bool:
        """Whether beats do nothing, until a peer comes, goes, beats or is blocked."""
        return not (self._far or self._has_news)

    def connect(self, peer: str, *, near: bool) -> None:
        """`near`: on this machine, where no cable can be cut, so it needs no beats but those with news."""
        self._missed[peer], self._carried[peer], self._has_news = 0, {}, True
        (self._far.discard if near else self._far.add)(peer)
        self._new.add(peer)
        self._uncounting.discard(peer)
        self._slow.discard(peer)
        self._unspoken.pop(peer, None)
        if kind_of(peer) != GATEWAY:
            self._needs_all.add(peer)

    def disconnect(self, peer: str) -> None:
        del self._missed[peer], self._carried[peer]
        self._far.discard(peer)
        self._needs_all.discard(peer)
        self._has_news = True

    def stop_counting_gateways(self) -> None:
        """`reached` is then out of date for those."""
        if self._counts_gateways:
            self._counts_gateways = False
            self._renew_view()

    def set_slow(self, is_slow: bool) -> None:
        """For a gateway."""
        self._is_slow, self._missed = is_slow, dict.fromkeys(self._missed, 0)
        self._slow = set(self._unspoken if is_slow else ())
        self._renew_view()

    def _renew_view(self) -> None:
        own = self._views[self._name]
        self._take(self._name, View(own.version + 1, own.hears))

    def note_sent(self, peer: str) -> None:
        if peer in self._unspoken:
            self._unspoken[peer] = 0

    def note_heard(self, peer: str) -> None:
        if peer in self._missed:
            self._missed[peer] = 0

    def hear(self, peer: str, beat: Beat) -> None:
        self.note_heard(peer)
        if beat.needs_all and peer in beat.views and peer not in self._needs_all:
            self._needs_all.add(peer)
            self._has_news = True
        if peer in beat.views and not beat.needs_all and GATEWAY in (self._kind, kind_of(peer)):
            self._unspoken.setdefault(peer, 0)
            (self._slow.add if beat.is_slow or self._is_slow else self._slow.discard)(peer)
        if not beat.counts_gateways:
            self._uncounting.add(peer)
        for name, view in beat.views.items():
            known = self._views.get(name)
            if name != self._name and (known is None or view.version > known.version):
                self._take(name, view)
                self._carried.get(peer, {})[name] = view
            elif known and name == self._name and view != known and view.version >= known.version:
                self._take(name, View(view.version + 1, known.hears))  # It was an earlier process's.

    def beat(self, is_blocked: Callable[[str], bool] | None = None) -> dict[str, Beat]:
        """Call every `BEAT_S`. Returns what to send to whom. The scenario may have blocked some peers."""
        slow, unspoken, beats, silent = self._slow, self._unspoken, {}, set()
        for peer in self._far:
            if self._missed[peer] >= (SLOW_MISSED_BEATS if peer in slow else MISSED_BEATS):
                silent.add(peer)
            self._missed[peer] += 1
            if peer in unspoken:
                unspoken[peer] += 1
            has_just_spoken = unspoken.get(peer) == 1
            if not (unspoken[peer] % SLOW_EVERY_BEATS if peer in slow else has_just_spoken):
                beats[peer] = NO_NEWS
        heard = self._missed.keys() - silent
        own, hears = (
            self._views[self._name],
            frozenset(filterfalse(is_blocked, heard) if is_blocked else heard),
        )
        if hears != own.hears:
            self._take(self._name, View(own.version + 1, hears))
        if self._has_news:
            self._has_news = False
            beats.update(self._news())
        return beats

    def _take(self, name: str, view: View) -> None:
        self._views[name], self._found, self._has_news = view, None, True

    def _news(self) -> Iterator[tuple[str, Beat]]:
        """Peers that have the same news get the same object."""
        views, beats = self._views, dict[tuple[str, ...], Beat]()
        few = [name for name in views if kind_of(name) != GATEWAY]
        routes = self._find().routes
        self._go_betweens.update(name for end in few for name in routes.get(end, ()) if name not in few)
        few += self._go_betweens
        # A new peer's view may be an earlier process's, and show cables that it does not have.
        doubted, self._new = self._new if self._kind != GATEWAY else set(), set()
        for peer, carried in self._carried.items():
            heard = views[peer].hears if peer in views and peer not in doubted else ()
            own_few = (*few, peer)
            news = {
                name: view
                for name in (views if peer in self._needs_all else own_few)
                if (view := views.get(name))
                and (old := carried.get(name)) is not view
                and (name == self._name or name not in heard or peer not in view.hears)
                and (
                    old is None
                    or peer not in self._uncounting
                    or name == peer
                    or _matters(old, view, own_few)
                )
            }
            if news:
                carried.update(news)
                beat = (
                    Beat(news, False, self._counts_gateways, self._is_slow)
                    if self._name in news
                    else Beat(news)
                )
                yield peer, beats.setdefault(tuple(news), beat)

    @property
    def detours(self) -> Mapping[str, Route]:
        """The shortest route to each node that no working cable leads to directly.

        Between two of a kind it passes only that kind. A leader that reaches no controller cannot commit, and
        its heartbeats must not keep the others from standing.
        """
        return self._find().detours

    @property
    def reached(self) -> frozenset[str]:
        """The nodes that any route leads to. For a gateway, the others are those that such a node hears."""
        found = self._find()
        if found.reached is None:
            heard = [self._views[name].hears for name in found.routes] if self._kind == GATEWAY else []
            gateways = {name for names in heard for name in names if kind_of(name) == GATEWAY}
            found.reached = frozenset(gateways.union(found.routes))
        return found.reached

    @property
    def kin(self) -> int:
        """How many nodes of this one's kind, itself included, it reaches through that kind alone."""
        return self._find().kin

    def _find(self) -> _Found:
        if self._found is None:
            kin = {name: view for name, view in self._views.items() if kind_of(name) == self._kind}
            routes, to_kin = self._search(self._views), self._search(kin)
            chosen = {name: route for name, route in routes.items() if name not in kin} | to_kin
            self._found = _Found(routes, {name: way for name, way in chosen.items() if way[1:]}, len(to_kin))
        return self._found

    def _search(self, views: Mapping[str, View]) -> dict[str, Route]:
        routes: dict[str, Route] = {self._name: ()}
        frontier, left = deque(routes), views.keys() - routes.keys()
        while frontier and left:
            at = frontier.popleft()
            for name in sorted(views[at].hears & left):
                if at in views[name].hears:
                    routes[name] = (*routes[at], name)
                    frontier.append(name)
                    left.remove(name)
        return routes
