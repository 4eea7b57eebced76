"""The doubtful links that a plan must use all the same, since nothing else joins some relay to a gateway."""

from collections import deque
from collections.abc import Container, Set

from lanterncast.model.mesh import Link, Mesh
from lanterncast.nodes.controller.paths import Paths


def lifelines(
    mesh: Mesh,
    sure: Paths,
    doubtful: Set[Link],
    down: Container[Link],
    dead: Set[int],
    unreported: Container[Link],
    flapping: Container[Link],
    presumed: Set[int] = frozenset(),
    drained: Container[int] = (),
) -> Set[Link]:
    """As few doubtful links as join all but the dead, so that no route crosses one needlessly.

    The best are those that nobody has lost in all the time that news takes. If one is down after all, that
    will be reported. Next come those that flap, and last those that may still be down, which would be no
    news. The search covers only those whom the `sure` paths, with no doubtful link, do not reach.
    No way leads through the `drained`.

    A relay that is `presumed` dead and is needed all the same serves whom it can, if it lives at all. So its
    other links are needed too, or its roofs would be fed from each other, in slots that the city must find.
    """
    apart, parents = sure.apart, dict[int, tuple[int, Link]]()
    todo, likely, flappers, last_resorts = (deque[tuple[int, int, Link]]() for _ in range(4))

    def go_on_from(relay: int) -> None:
        for other, pair in () if relay in drained else mesh.links_from[relay]:
            if other in apart and other not in parents and pair not in down:
                if pair not in doubtful:
                    todo.append((other, relay, pair))
                elif pair in unreported or not dead.isdisjoint(pair):
                    last_resorts.append((other, relay, pair))
                else:
                    (flappers if pair in flapping else likely).append((other, relay, pair))

    if apart <= dead:
        return frozenset()
    edge = {end for pair in doubtful if not apart.isdisjoint(pair) for end in pair} - apart
    for relay in sure.nearest_first(edge):
        go_on_from(relay)
    while queue := todo or likely or flappers or last_resorts:
        relay, parent, pair = queue.popleft()
        if relay not in parents:
            parents[relay] = parent, pair
            go_on_from(relay)
    needed = parents.keys() - dead
    for relay in reversed(parents):
        if relay in needed:
            needed.add(parents[relay][0])
    tree = [parents[relay] for relay in needed & parents.keys()]
    ways = (
        way for relay in presumed & apart & {parent for parent, _ in tree} for way in mesh.links_from[relay]
    )
    others = (pair for other, pair in ways if other in apart and other not in presumed)
    trusted = (pair for pair in others if not (pair in down or pair in unreported or pair in flapping))
    return doubtful & {*(pair for _, pair in tree), *trusted}
