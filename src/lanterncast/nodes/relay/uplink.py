"""A gateway's cables to the head-ends and the controllers."""

from collections import deque

from lanterncast.nodes.relay.gateway import CLOCK_LAG_FRAMES, Gateway
from lanterncast.nodes.relay.relay import MAX_WAITING_FEEDS, Relay
from lanterncast.protocol.messages.cable import HEAD_END, Feed, Message, Voucher
from lanterncast.protocol.messages.cadence import has_slow_cables
from lanterncast.protocol.net.cables import Cables
from lanterncast.protocol.net.config import Cluster


class Uplink:
    def __init__(self, cluster: Cluster, relay: Relay) -> None:
        self._relay, self._gateway = relay, Gateway(relay)
        self.cables = Cables(cluster, "gateway", relay.config.index, self.hear)
        self._feed_frames, self._reports_seldom = 1, False
        self.cables.on_plug = relay.replay_facts_soon

    def report(self) -> None:
        """Call each time the radio has had its answer."""
        if report := self._relay.take_report(self.cables.way_up.spare_facts):
            self.cables.send("controller", report)
            self.cables.send(HEAD_END, report)

    def hear(self, message: Message) -> None:
        if isinstance(message, Feed) and message.every_frames != self._feed_frames:
            self._feed_frames = message.every_frames
            self._reports_seldom = has_slow_cables(message.every_frames, self._relay.config.radio)
            self._join_the_many()
        if isinstance(message, Feed):  # On a thin line, the controllers' beats would crowd out the video.
            is_thin = message.cap is not None and self.cables.way_up.is_lean
            self.cables.set_slow(self._reports_seldom or is_thin)
        if answer := self._gateway.hear(message):
            self.cables.send(
                HEAD_END if isinstance(answer, Voucher) else f"{HEAD_END} {answer.head_end_index}", answer
            )

    def _join_the_many(self) -> None:
        self.cables.stop_counting_gateways()


class EmulatedUplink(Uplink):
    def __init__(self, cluster: Cluster, relay: Relay) -> None:
        super().__init__(cluster, relay)
        self._frame = 0
        self._early: deque[Feed] = deque(maxlen=MAX_WAITING_FEEDS)
        """These came during a nap, when the relay's frame was out of date."""

    def read(self, frame: int) -> None:
        """Call as the relay wakes. To be woken by its cables too would double the wakes of many gateways."""
        self._frame = frame
        while self._early:
            if not self._is_early(feed := self._early.popleft()):
                super().hear(feed)
        if self.cables.poller:
            self.cables.poller.read()

    def hear(self, message: Message) -> None:
        if not (isinstance(message, Feed) and self._is_early(message)):
            super().hear(message)
        elif message.every_frames > 1 or self.cables.poller:
            self._early.append(message)

    def _join_the_many(self) -> None:
        super()._join_the_many()
        if not self.cables.poller:
            self.cables.poll_from_now_on()

    def _is_early(self, feed: Feed) -> bool:
        """A head-end that is further on follows another hub. Its successor may start in an earlier frame, and
        would then not wait out its leases."""
        return feed.frame > max(self._frame, self._relay.frame) + CLOCK_LAG_FRAMES
