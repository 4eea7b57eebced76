"""The newest account that each real roof has given of what its viewers get (`messages.accounts`)."""

from collections.abc import Iterator

from lanterncast.model.lineage import neighbours_by_age
from lanterncast.model.mesh import Mesh, Way
from lanterncast.protocol.messages.accounts import (
    AccountFact,
    BurstsFact,
    HoldingFact,
    ServedFact,
    account_every_s,
)

BURSTS_PERIODS = 3
"""A relay that has not named a link for so many of its accounts has stopped losing in bursts there."""


class Accounts:
    def __init__(self) -> None:
        self.served: dict[int, ServedFact] = {}
        self.holding: dict[int, HoldingFact] = {}
        """Both are by relay. Each fact is true as of its own `frame`, however long ago that was."""
        self._bursts: dict[int, BurstsFact] = {}

    def hear(self, fact: AccountFact) -> None:
        if isinstance(fact, ServedFact):
            if fact.frame >= self.served.get(fact.origin, fact).frame:
                self.served[fact.origin] = fact
        elif isinstance(fact, HoldingFact):
            if fact.frame >= self.holding.get(fact.origin, fact).frame:
                self.holding[fact.origin] = fact
        elif fact.frame >= self._bursts.get(fact.origin, fact).frame:
            self._bursts[fact.origin] = fact

    def bursty_losses(self, mesh: Mesh, frame: int) -> Iterator[tuple[Way, float]]:
        """Yields what each way that loses in bursts has really lost. Backhaul senders have `ACROSS`."""
        for relay, fact in self._bursts.items():
            if frame <= fact.frame + mesh.radio.frames(BURSTS_PERIODS * account_every_s(relay)):
                near = neighbours_by_age(mesh)[relay]
                yield from (((near[place], relay), loss) for place, loss in fact.losses if place < len(near))
