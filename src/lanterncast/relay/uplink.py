"""A gateway's cables to the head-ends and the controllers."""

from lanterncast.net.cables import Cables
from lanterncast.net.config import Cluster
from lanterncast.relay.gateway import CLOCK_LAG_FRAMES, Gateway
from lanterncast.relay.relay import Relay
from lanterncast.wire.cable import HEAD_END, Feed, Message, Voucher


class Uplink:
    def __init__(self, cluster: Cluster, relay: Relay) -> None:
        self._relay, self._gateway = relay, Gateway(relay)
        self.cables = Cables(cluster, "gateway", relay.config.index, self.hear)

    def report(self) -> None:
        """Call each time the radio has had its answer."""
        if report := self._relay.take_report():
            self.cables.send("controller", report)
            self.cables.send(HEAD_END, report)

    def hear(self, message: Message) -> None:
        if answer := self._gateway.hear(message):
            self.cables.send(HEAD_END if isinstance(answer, Voucher) else f"{HEAD_END} {answer.seat}", answer)


class EmulatedUplink(Uplink):
    def hear(self, message: Message) -> None:
        """A head-end that is further on follows another hub. Its successor may start in an earlier frame, and
        would then not wait out its leases."""
        if not (isinstance(message, Feed) and message.frame > self._relay.frame + CLOCK_LAG_FRAMES):
            super().hear(message)
