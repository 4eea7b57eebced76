"""Which readings of its neighbours' packets a relay in software may believe."""

from lanterncast.nodes.relay.clock import BOUND_STEPS, Clock
from lanterncast.nodes.relay.config import RelayConfig
from lanterncast.protocol.mac.radio import FASTEST_DRIFT


class Timeliness:
    """An operating system can hold a packet up on its way in, and that would set the clock wrong.

    So a packet is believed only if it keeps time with the one before it from the same sender. A gateway has
    the true time instead (`precedence`).
    """

    def __init__(self, config: RelayConfig, clock: Clock) -> None:
        self.ahead_ns = 0
        """The local clock is about so far ahead of the air's."""
        self.is_contradicted = False
        """The air keeps a time that the clock's bound rules out, so all that it has learnt is wrong."""
        self._config, self._clock = config, clock
        self._last: dict[int, tuple[int, int]] = {}
        """By sender: a packet's nominal time, and how much later it arrived."""

    def believes(self, sender: int, nominal_ns: int, arrival_ns: int) -> bool:
        ahead_ns, clock = arrival_ns - nominal_ns, self._clock
        if self._config.has_true_time:
            return abs(ahead_ns) <= self._config.radio.guard_us * 500
        last, self._last[sender] = self._last.get(sender), (nominal_ns, ahead_ns)
        rate = min(abs(clock.rate) + clock.rate_bound, FASTEST_DRIFT)
        if not last or abs(ahead_ns - last[1]) > self._config.lateness_ns + rate * (nominal_ns - last[0]):
            return False
        radio, self.ahead_ns = self._config.radio, ahead_ns
        frame = nominal_ns // radio.frame_ns
        error_ns = abs(clock.timing(frame)[0] - frame * radio.frame_ns - ahead_ns)
        self.is_contradicted |= error_ns > radio.guard_us * 500 * (
            1 + clock.steps_before(frame) / BOUND_STEPS
        )
        return not self.is_contradicted
