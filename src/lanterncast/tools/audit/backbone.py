"""Which links the reachable relays can do without, so that most changes of loss need no search of the city.

In a city of 900 relays on real links, some link becomes usable or unusable about 40 times a second.
"""

from collections import deque
from collections.abc import Container, Iterable

from lanterncast.model.mesh import Link, link
from lanterncast.model.world import World


class Backbone:
    """A forest of usable links from the fed gateways, which avoids the `fickle` ones where it can."""

    def __init__(self, world: World, fickle: Container[Link]) -> None:
        mesh = world.mesh
        self._links: set[Link | None] = set()
        self._joined: set[int] = set()
        reachable, unusable = world.reachable(), world.unusable_links()
        roots = world.gateways.union(mesh.gateways) - world.unfed_gateways()
        todo = deque[tuple[int, Link | None]]((root, None) for root in roots & reachable)
        while todo:
            relay, way_in = todo.popleft()
            if relay in self._joined:
                continue
            self._joined.add(relay)
            self._links.add(way_in)
            for other in () if relay in world.drained else mesh.neighbours[relay]:
                is_new = other not in self._joined and other in reachable
                if is_new and (ends := link(relay, other)) not in unusable:
                    (todo.append if ends in fickle else todo.appendleft)((other, ends))

    def spares(self, links: Iterable[Link]) -> bool:
        """Whether each joins two relays that the forest reaches without it, so that it cannot matter."""
        return all(ends not in self._links and self._joined.issuperset(ends) for ends in links)
