"""How late a packet on a radio interface may leave.

Each hop adds half of that to a clock's bound, so a deep path needs a small *allowance*, and a busy machine a
large one. The site file has the largest, which suits the mesh that was set up. A sender takes less while the
plan is deeper than that, as after a failure or an `apply`, and says so in each frame (`gate`).

Invariant: a hearer's bound allows for the largest allowance of any packet that its reading rests on. Release
0.5.0 takes the site file's for every packet, which is never less.
"""

from collections import defaultdict

from lanterncast.nodes.relay.config import RelayConfig

LEAST_LATENESS_NS = 20_000
SHARES_A_HOP, SPARE_SHARES = 1.5, 2
"""Of the bound. A hop's lateness takes one, and the rest is for noise and drift."""
READING_NS = 3 * 10**9
"""No reading of the time rests on an older packet."""


class Allowance:
    def __init__(self, config: RelayConfig, by_sender: dict[int, int]) -> None:
        """It keeps each neighbour's in `by_sender`, for the relay's clock."""
        self._most_ns, self._guard_ns = config.lateness_ns, config.radio.guard_us * 1000
        self._by_sender, self._heard_ns = by_sender, defaultdict[int, dict[int, int]](dict)

    def own_ns(self, hops: int) -> int:
        """Takes the plan's hops. Until it has a table there are none, and it does as its neighbours do."""
        if not hops:
            return min(self._by_sender.values(), default=self._most_ns)
        share_ns = int((self._guard_ns - self._most_ns) / (SHARES_A_HOP * hops + SPARE_SHARES))
        return min(self._most_ns, max(LEAST_LATENESS_NS, share_ns))

    def hear(self, sender: int, lateness_ns: int, arrival_ns: int) -> None:
        heard = self._heard_ns[sender]
        heard[lateness_ns] = arrival_ns
        if len(heard) > 1:
            heard = self._heard_ns[sender] = {
                ns: at for ns, at in heard.items() if at > arrival_ns - READING_NS
            }
        self._by_sender[sender] = max(heard)
