"""Which cables work, and the way round one that does not.

Every node beats on each of its cables. With the beats it spreads its *view*, the peers that it hears, and
the views that it has been told. A cable works if each end hears the other.

Invariant: a route only decides how a message travels. Any message may be lost, repeated or late, so a wrong
view costs time and nothing else.
"""

from collections import deque
from collections.abc import Callable, Iterable, Mapping

from msgspec import Struct

from lanterncast.protocol.messages.cable import Message, kind_of

BEAT_S = 0.03
MISSED_BEATS = 3
"""The way round is open before a gateway is taken for dead, or a follower stands."""

Route = tuple[str, ...]
"""The nodes on the way, ending with the one that it leads to."""


class View(Struct, frozen=True, array_like=True):
    version: int
    hears: frozenset[str]


class Beat(Struct, frozen=True, tag=True):
    views: dict[str, View]
    """Those that this cable has not carried yet."""


class Routed(Struct, frozen=True, tag=True):
    sender: str
    ahead: Route
    """Beyond the node that receives this. It is empty at the last."""
    message: Message


class Routes:
    def __init__(self, name: str) -> None:
        self._name = name
        self._views = {name: View(0, frozenset())}
        self._missed: dict[str, int] = {}
        """By connected peer. Counting beats, not time, keeps a pause of this node from looking like a cut."""
        self._carried: dict[str, dict[str, View]] = {}
        self._near: set[str] = set()
        self._routes: dict[str, Route] | None = None

    def connect(self, peer: str, *, near: bool) -> None:
        """`near`: on this machine, where no cable can be cut, so it needs no beats but those with news."""
        self._missed[peer], self._carried[peer] = 0, {}
        (self._near.add if near else self._near.discard)(peer)

    def disconnect(self, peer: str) -> None:
        del self._missed[peer], self._carried[peer]

    def hear(self, peer: str, beat: Beat) -> None:
        if peer in self._missed:
            self._missed[peer] = 0
        for name, view in beat.views.items():
            known = self._views.get(name)
            if name != self._name and (known is None or view.version > known.version):
                self._views[name], self._routes = view, None
            elif known and name == self._name and view != known and view.version >= known.version:
                self._views[name] = View(view.version + 1, known.hears)  # It was an earlier process's.

    def beat(self, is_blocked: Callable[[str], bool]) -> dict[str, Beat]:
        """Call every `BEAT_S`. Returns what to send to whom. The scenario may have blocked some peers."""
        heard = (peer for peer, missed in self._missed.items() if missed < MISSED_BEATS or peer in self._near)
        own, hears = self._views[self._name], frozenset(peer for peer in heard if not is_blocked(peer))
        if hears != own.hears:
            self._views[self._name], self._routes = View(own.version + 1, hears), None
        beats = {}
        for peer, carried in self._carried.items():
            self._missed[peer] += 1
            news = {name: view for name, view in self._views.items() if carried.get(name) is not view}
            carried.update(news)
            if news or peer not in self._near:
                beats[peer] = Beat(news)
        return beats

    @property
    def detours(self) -> Mapping[str, Route]:
        """The shortest route to each node that no working cable leads to directly.

        Between two of a kind it passes only that kind. A leader that reaches no controller cannot commit, and
        its heartbeats must not keep the others from standing.
        """
        if self._routes is None:
            kin = [name for name in self._views if kind_of(name) == kind_of(self._name)]
            routes = {name: route for name, route in self._search(self._views).items() if name not in kin}
            self._routes = {name: route for name, route in (routes | self._search(kin)).items() if route[1:]}
        return self._routes

    @property
    def reached(self) -> set[str]:
        """The nodes that any route leads to."""
        return set(self._search(self._views))

    @property
    def kin(self) -> int:
        """How many nodes of this one's kind, itself included, it reaches through that kind alone."""
        return len(self._search(name for name in self._views if kind_of(name) == kind_of(self._name)))

    def _search(self, among: Iterable[str]) -> dict[str, Route]:
        views = {name: self._views[name].hears for name in among}
        routes: dict[str, Route] = {self._name: ()}
        frontier = deque(routes)
        while frontier:
            at = frontier.popleft()
            for name in sorted(views[at] - routes.keys()):
                if at in views.get(name, ()):
                    routes[name] = (*routes[at], name)
                    frontier.append(name)
        return routes
