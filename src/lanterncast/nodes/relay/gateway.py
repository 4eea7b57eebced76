"""What a gateway does with the head-ends' messages: it takes their feed, and is one of their arbiters."""

from msgspec.structs import replace

from lanterncast.nodes.relay.relay import Relay
from lanterncast.protocol.messages.cable import (
    GATEWAY,
    Claim,
    Detour,
    Feed,
    Grant,
    Inquiry,
    Message,
    Voucher,
    layers_under,
)
from lanterncast.protocol.messages.tenure import Bystander
from lanterncast.protocol.messages.vouching import Recollection

CLOCK_LAG_FRAMES = 4
"""A relay's frame is the last that it has heard, and a head-end may be so many further on."""


class Gateway:
    def __init__(self, relay: Relay) -> None:
        self._relay = relay
        self._arbiter = Bystander(GATEWAY, relay.config.index, relay.config.radio)
        self._recollection = Recollection(f"{GATEWAY} {relay.config.index}")

    def hear(self, message: Message) -> Grant | Detour | Voucher | None:
        """The answer goes to the head-ends. There is no grant until the relay knows the time."""
        if isinstance(message, Feed) and self._recollection.admits(message):
            self._relay.feed(_without_trials(message))
        elif isinstance(message, Inquiry):
            voucher = self._recollection.answer(message)
            return voucher and replace(voucher, board=self._relay.pictures.board())
        elif isinstance(message, Claim) and self._relay.frame:
            self._relay.note_claim(message)
            return self._arbiter.answer(message, self._relay.frame, CLOCK_LAG_FRAMES)
        return None


def _without_trials(feed: Feed) -> Feed:
    if feed.cap is None:
        return feed
    return replace(feed, packets=[packet for packet in feed.packets if packet[0] <= layers_under(feed.cap)])
