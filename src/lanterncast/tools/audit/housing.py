"""Where each access point was, and when: `apply` adds, moves and removes them during a run."""

from collections import Counter
from collections.abc import Sequence
from functools import cached_property
from itertools import accumulate

from lanterncast.model.mesh import AccessPoint, Mesh
from lanterncast.tools.audit.spans import FOREVER, Span, Steps, covers, lasting, subtract, union

Stay = tuple[int, int, AccessPoint]


class Housing:
    def __init__(
        self,
        mesh: Mesh,
        at_launch: int | None,
        applied: Sequence[tuple[int, Mesh]],
        in_doubt: Sequence[Span] = (),
    ) -> None:
        """`mesh` has every access point that ever was, those `at_launch` first.

        Each of `in_doubt` runs from an `apply` to its refusal. Whoever that removed is owed video meanwhile.
        """
        self._in_doubt = in_doubt
        count = len(mesh.access_points[:at_launch])
        changes = [[(0, point if n < count else None)] for n, point in enumerate(mesh.access_points)]
        for frame, new in applied:
            now = {point.id: point for point in new.access_points}
            for point, own in zip(mesh.access_points, changes, strict=True):
                own += [(frame, now.get(point.id))] * (now.get(point.id) != own[-1][1])
        self.stays: list[list[Stay]] = [[(a, b, at) for a, b, at in lasting(own) if at] for own in changes]
        """For each access point, each span in which it stood unchanged."""
        self._first_relays = [point.relay for point in mesh.access_points]
        self.removals = [[frame for frame, at in own[1:] if not at] for own in changes]
        """When each left the mesh, and so lost its viewers."""
        self._by_relay: list[list[tuple[int, int, int]]] = [[] for _ in mesh.relays]
        for number, stays in enumerate(self.stays):
            for start, end, point in stays:
                self._by_relay[point.relay].append((start, end, number))

    @cached_property
    def vacant(self) -> dict[int, list[Span]]:
        """For each relay that ever had an access point, when it had none."""
        housed = ((relay, union(stay[:2] for stay in own)) for relay, own in enumerate(self._by_relay) if own)
        return {
            relay: subtract(
                [(0, FOREVER)], union(spans + [s for s in self._in_doubt if covers(spans, s[0] - 1)])
            )
            for relay, spans in housed
        }

    def relay_of(self, point: int, frame: int) -> int:
        """Where it stood then, or had last stood, or else would first stand."""
        stays = self.stays[point]
        begun = (at.relay for start, _, at in reversed(stays) if start <= frame)
        return next(begun, self._first_relays[point])

    def points_at(self, relay: int, frame: int) -> tuple[int, ...]:
        return tuple(point for start, end, point in self._by_relay[relay] if start <= frame < end)

    def count_outside(self, away: Sequence[list[Span]]) -> Steps:
        """Returns how many access points stood, from each frame on, at relays that were not `away`."""
        changes: Counter[int] = Counter()
        for relay, stays in enumerate(self._by_relay):
            for start, end in (span for stay in stays for span in subtract([stay[:2]], away[relay])):
                changes[start] += 1
                changes[end] -= 1
        return list(zip(frames := sorted(changes), accumulate(map(changes.__getitem__, frames)), strict=True))

    def divide(self, relay: int, span: Span) -> list[tuple[int, int, tuple[int, ...]]]:
        """The parts of a span in which a relay had access points, each with which."""
        edges = {edge for stay in self._by_relay[relay] for edge in stay[:2] if span[0] < edge < span[1]}
        parts = lasting((frame, self.points_at(relay, frame)) for frame in sorted({span[0], *edges}))
        return [(start, min(end, span[1]), points) for start, end, points in parts if points]
