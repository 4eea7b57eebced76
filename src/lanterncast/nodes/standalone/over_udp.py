"""A standalone relay's backhaul links.

They have no slots, so they need no priority. The relay makes up the frames that it misses, in silence.
"""

import secrets

from lanterncast.nodes.standalone.backhaul_socket import OVERHEAD_BYTES, BackhaulSocket
from lanterncast.nodes.standalone.handshake import Handshake
from lanterncast.nodes.standalone.roof_radio import RoofRadio
from lanterncast.protocol.net.own_time import TOLERANCE_S


class OverUdp:
    """A `Medium`."""

    lead_ns, behind_at_most_ns = 0, round(TOLERANCE_S * 1e9)

    def __init__(self, roof: RoofRadio, udp: BackhaulSocket) -> None:
        self._roof, self._udp, site, config = roof, udp, roof.site, roof.site.config
        nonce = None if config.has_true_time else secrets.token_bytes(8)
        far_ends = {far.relay for far in site.far_ends}
        self._waiting: list[tuple[bytes, int]] = []
        """What came after the frame that is being made up, each with its arrival by the local clock."""
        self._handshake = Handshake(
            config.index, far_ends, config.radio, site.keys, roof.left, nonce, udp.send
        )

    @property
    def ahead_ns(self) -> int:
        return self._roof.radio.ahead_ns

    @property
    def is_sure(self) -> bool:
        return self._handshake.is_sure

    async def run(self) -> None:
        self._udp.arrivals.take()  # These are from before its boot.
        await self._udp.follow_names()

    def end_frame(self) -> None:
        """Its packets count as heard in the next."""

    def begin_frame(self, start_ns: int) -> None:
        self._listen(start_ns + self._roof.site.config.radio.frame_ns)
        is_made_up = self._roof.now_ns() >= start_ns + self._roof.site.config.radio.frame_ns
        if not is_made_up:  # Or else it would pass its links' rates.
            self._send(start_ns)

    async def finish_frame(self, start_ns: int) -> None:
        """It has sent all that it had. Frames are counted by the relay's clock, as soon as that is set."""
        relay, config = self._roof.relay, self._roof.site.config
        if relay.frame and not config.has_true_time:
            frame = relay.clock.frame_at(start_ns)
            self._roof.radio.keep_time(relay.clock.timing(frame)[0] - frame * config.radio.frame_ns)

    def _listen(self, end_ns: int) -> None:
        roof, handshake = self._roof, self._handshake
        handshake.begin_frame()
        own, is_carrying = roof.radio.authenticator, roof.relay.epoch > 0
        arrived, self._waiting = self._waiting, []
        arrived += [(packet, roof.local(at_ns)) for packet, at_ns in self._udp.arrivals.take()]
        for packet, at_ns in arrived:
            if at_ns >= end_ns:
                self._waiting.append((packet, at_ns))
            elif not handshake.takes(packet, own, is_carrying=is_carrying):
                roof.radio.hear_across(packet, at_ns)
        own.is_live = handshake.is_sure

    def _send(self, start_ns: int) -> None:
        roof = self._roof
        if roof.relay.epoch:
            roof.wanted_lap(roof.relay.clock.frame_at(start_ns))
        for far_end, packet in roof.radio.send_across(OVERHEAD_BYTES):
            self._udp.send(far_end, packet)
