"""A standalone relay's links on the air.

It works a little ahead of the air, so that each packet waits in the transmitter when its slot comes.
"""

import asyncio
import logging
import secrets
from functools import partial

from lanterncast.nodes.standalone.allowance import Allowance
from lanterncast.nodes.standalone.challenge import Challenges
from lanterncast.nodes.standalone.interface import Interface
from lanterncast.nodes.standalone.precedence import listening_ns
from lanterncast.nodes.standalone.roof_radio import TALLY_S, RoofRadio
from lanterncast.nodes.standalone.timeliness import Timeliness
from lanterncast.protocol.mac.keyring import Lap
from lanterncast.protocol.mac.one_radio import Slot
from lanterncast.protocol.net.own_time import StartAfresh

LEAD_SHARE = 4
"""It works ahead by this part of a frame."""
FOLLOW_S = 0.25
"""So often it looks whether its interface has gone, or is back."""

log = logging.getLogger(__name__)


class OnAir:
    """A `Medium`."""

    def __init__(self, roof: RoofRadio, interface: Interface) -> None:
        self._roof, self._interface, self._config = roof, interface, (config := roof.site.config)
        self.lead_ns, self.behind_at_most_ns = config.radio.frame_ns // LEAD_SHARE, config.radio.frame_ns
        self._timeliness = Timeliness(config, roof.relay.clock)
        self._challenges = Challenges(config, roof.site.keys, roof.relay.clock, secrets.token_bytes(8))
        self._allowance = Allowance(config, roof.relay.heard_lateness_ns)
        self._offered = 0
        self._behind_ns: int | None = None
        """Since when it has heard only air from before its mark."""

    @property
    def ahead_ns(self) -> int:
        return self._timeliness.ahead_ns

    @property
    def is_sure(self) -> bool:
        return self._challenges.is_sure

    async def run(self) -> None:
        interface = self._interface
        list(interface.arrivals())  # These are from before its boot.
        asyncio.get_running_loop().add_reader(interface.socket, self.end_frame)
        while True:
            before, self._offered = interface.sent, 0
            for _ in range(round(TALLY_S / FOLLOW_S)):
                await asyncio.sleep(FOLLOW_S)
                if not interface.follow():
                    before, self._offered = interface.sent, 0
            if self._offered and not self.is_sure:
                log.warning("no neighbour answers this relay, so what it hears may be a recording")
            if not self._may_send():
                log.warning("this roof stays off the air until the air or the gateways agree with its clock")
            late = max(0, self._offered - (interface.sent - before))
            level = logging.WARNING if 10 * late > self._offered + 100 else logging.DEBUG
            log.log(level, "in %d s, %d of %d packets were too late to send", TALLY_S, late, self._offered)

    def end_frame(self) -> None:
        roof = self._roof
        for packet, at_ns, lateness_ns in self._interface.arrivals():
            arrival_ns, own = roof.local(at_ns), roof.radio.authenticator
            if not self._challenges.takes(packet, arrival_ns, own):
                witness = self._weigh if roof.time else self._doubt_mark
                roof.radio.hear(packet, arrival_ns, partial(self._believes, lateness_ns), witness)
            own.is_live = self.is_sure

    def begin_frame(self, start_ns: int) -> None:
        """Its packets wait for their slots."""

    async def finish_frame(self, start_ns: int) -> None:
        roof = self._roof
        if self._timeliness.is_contradicted:
            raise StartAfresh("the air has changed to another time")
        for slot in roof.radio.slots() if self._may_send() else ():
            if abs(slot.start_ns - start_ns) < 2 * self._config.radio.frame_ns:
                await roof.until(slot.start_ns, self.lead_ns)
                if roof.now_ns() < slot.start_ns and (packet := self._fill(slot)):
                    lateness_ns = self._allowance.own_ns(roof.relay.planned_hops)
                    self._interface.send_at(roof.steady(slot.start_ns), packet, lateness_ns)
                    self._offered += 1

    def _may_send(self) -> bool:
        """Backhaul can give an epoch to a relay whose clock is wrong. A gateway's uplink sees to its own."""
        roof = self._roof
        return not roof.time or self._config.gateway or roof.precedence.may_join(roof.now_ns())

    def _fill(self, slot: Slot) -> bytes:
        roof, radio = self._roof, self._roof.radio
        frame_ns = slot.start_ns - slot.slot * self._config.radio.frame_ns // self._config.radio.slots
        wanted = roof.wanted_lap(frame := roof.relay.clock.frame_at(frame_ns))
        if radio.is_sure_of(slot) and not radio.is_spent:
            packet = self._challenges.packet_for(frame, slot.slot, radio.authenticator.lap, wanted)
            if packet:
                return packet
        return radio.send(slot) if self.is_sure else b""

    def _weigh(self, nominal_ns: int, arrival_ns: int, lap: Lap) -> None:
        """A recording of an earlier lap can be on time, or even ahead."""
        if lap >= self._roof.radio.authenticator.lap:
            self._roof.precedence.hear(nominal_ns, arrival_ns, lap)

    def _believes(self, lateness_ns: int, sender: int, nominal_ns: int, arrival_ns: int) -> bool:
        if not self._timeliness.believes(sender, nominal_ns, arrival_ns):
            return False
        roof = self._roof
        self._allowance.hear(sender, lateness_ns, arrival_ns)
        at_ns, guard_ns = roof.steady(arrival_ns), self._config.radio.guard_us * 1000
        self._challenges.is_sure |= roof.left.vouches(at_ns, at_ns - nominal_ns, guard_ns)
        if self.is_sure:
            roof.left = roof.left._replace(sure_ns=at_ns, ahead_ns=at_ns - nominal_ns)
        return True

    def _doubt_mark(self, nominal_ns: int, arrival_ns: int, lap: Lap) -> None:
        """If all the air is from before the mark, a challenge can tell which is wrong. No old key returns."""
        roof = self._roof
        own, marked = roof.radio.authenticator, (roof.left.lap, roof.left.frame)
        heard = lap, nominal_ns // self._config.radio.frame_ns
        if lap.key_frame == own.lap.key_frame and heard < marked == (own.lap, own.not_before_frame):
            self._behind_ns = arrival_ns if self._behind_ns is None else self._behind_ns
            if arrival_ns - self._behind_ns > listening_ns(self._config):
                log.warning(
                    "the air is earlier than %s says, so the relay asks its neighbours", roof.mark.path
                )
                roof.left = roof.left._replace(sure_ns=0)
                roof.boot(lap.key_frame, lap)
