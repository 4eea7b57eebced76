"""A relay's access points, and the viewers at each.

Invariant: an access point keeps its position for as long as it stays, and no other takes it afterwards.
So a count that was under way while `apply` changed them can never be taken for another's.
"""

from collections.abc import Sequence
from itertools import zip_longest

from lanterncast.nodes.relay.relay import Relay
from lanterncast.video.stream.reassembly import Reassembler


class AccessPoints:
    """It stands for the relay on the line to the viewers' server."""

    def __init__(self, relay: Relay) -> None:
        self._relay = relay
        self._numbers = {position: position for position in range(len(relay.config.asks))}
        """For each position that is taken, the relay's own number for it, which leaves no gaps."""
        self._counts: dict[tuple[int, bool], Sequence[int]] = {}

    @property
    def pictures(self) -> Reassembler:
        return self._relay.pictures

    @property
    def air_ms(self) -> int:
        return round(self._relay.frame * self._relay.config.radio.frame_ms)

    def ask_state(self, access_point: int) -> str:
        number = self._numbers.get(access_point)
        return "refused" if number is None else self._relay.ask_state(number)

    def change(self, names: Sequence[str | None], asks: Sequence[int]) -> None:
        taken = (position for position, name in enumerate(names) if name is not None)
        self._numbers = {position: number for number, position in enumerate(taken)}
        self._relay.set_access_points(asks)
        for position in self._numbers:
            self._add_up(position)

    def count(self, position: int, counts: Sequence[int], *, scripted: bool) -> None:
        self._counts[position, scripted] = tuple(counts)
        if position in self._numbers:
            self._add_up(position)

    def _add_up(self, position: int) -> None:
        both = (self._counts.get((position, scripted), ()) for scripted in (True, False))
        self._relay.set_viewers(self._numbers[position], list(map(sum, zip_longest(*both, fillvalue=0))))
