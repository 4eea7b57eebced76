"""The newest account that each real roof has given of what its viewers get (`messages.accounts`)."""

from lanterncast.protocol.messages.accounts import HoldingFact, ServedFact


class Accounts:
    def __init__(self) -> None:
        self.served: dict[int, ServedFact] = {}
        self.holding: dict[int, HoldingFact] = {}
        """Both are by relay. Each fact is true as of its own `frame`, however long ago that was."""

    def hear(self, fact: ServedFact | HoldingFact) -> None:
        if isinstance(fact, ServedFact):
            if fact.frame >= self.served.get(fact.origin, fact).frame:
                self.served[fact.origin] = fact
        elif fact.frame >= self.holding.get(fact.origin, fact).frame:
            self.holding[fact.origin] = fact
