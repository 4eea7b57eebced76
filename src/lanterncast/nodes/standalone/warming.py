"""Loading a radio's compiled code before the first frame, which could not wait for it."""

from dataclasses import replace

from lanterncast.nodes.relay.config import RelayConfig
from lanterncast.protocol.mac.one_radio import OneRadio
from lanterncast.protocol.mac.radio import NOBODY, ORDER, SLOT, VIDEO, Order, item
from lanterncast.video.stream.packets import PREFIX_BYTES


def warm_up(config: RelayConfig) -> None:
    """A radio that is its own neighbour sends a packet of video, and hears it."""
    radio = OneRadio(replace(config, neighbours=(config.index,)), {0: bytes(32)}, 0)
    head = Order(1, 0, 1, NOBODY, length_ns=config.radio.frame_ns, slot_count=1)
    order = ORDER.pack(*head) + SLOT.pack(0, 1) + item(VIDEO, 1, 0, bytes(PREFIX_BYTES))
    radio.begin_frame(0, order)
    radio.expect(order)
    for slot in radio.slots():
        radio.hear(radio.send(slot), 0)
    radio.begin_frame(config.radio.frame_ns)
