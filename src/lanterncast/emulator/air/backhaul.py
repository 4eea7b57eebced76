"""One frame of the backhaul links that end in a district. It is played after the district's air.

First the packets that are due are heard, and then each outlet sends. So what crosses backhaul can go on by
backhaul in the frame of its arrival, and on the air in the next. Packets wait at their hearer's district, in
the form in which they cross a border, and with the true time of their arrival as their start. A
link takes just the whole frames that its file says, so a packet is an exact reading of the clock.

Invariant: whether a link carries a packet is decided as it is sent, and the record says so. It carries no
more than its real capacity, whatever the radio has been told.
"""

import numpy as np
from numpy.typing import NDArray

from lanterncast.emulator.air import borders
from lanterncast.emulator.air.borders import packet_end, read_packet
from lanterncast.emulator.air.channel import UNBUILT, Channel, backhaul_places
from lanterncast.emulator.air.physics import clock_reading, is_lost, mix
from lanterncast.model.backhaul import ACROSS
from lanterncast.model.mesh import Mesh
from lanterncast.protocol.mac.fields import Octets, copy, record_at, wide
from lanterncast.protocol.mac.hearing import RECEPTION, hear
from lanterncast.protocol.mac.inboxes import Inboxes
from lanterncast.protocol.mac.outlets import fill_outlet
from lanterncast.protocol.mac.state import PACKET, Radios
from lanterncast.protocol.mac.transit import TICKS, note_arrival
from lanterncast.system.native import native_borrowing

CARRIED = np.dtype(
    [
        ("frame", np.int64),
        ("relay", np.int32),
        ("to", np.int32),
        ("epoch", np.int64),
        ("layer", np.int8),
        ("seq", np.int64),
        ("bytes", np.int16),
        ("lost", np.bool_),
    ]
)
"""A row of the record."""
_WAY = np.dtype([("credit_bytes", np.int64), ("arrival_frame", np.int64)])
"""The second is that of its last packet. None overtakes another, even when the link's delay shrinks."""
_APART = 0x5BD1E995
"""It keeps the draws for backhaul apart from those for the air."""


class BackhaulEnds:
    def __init__(self, mesh: Mesh, channel: Channel, radios: Radios, homes: NDArray[np.int64]) -> None:
        self._channel, self._radios, places = (
            channel._replace(seed=channel.seed ^ _APART),
            radios,
            backhaul_places(mesh),
        )
        first = len(radios.each) - radios.outlet_count
        ends = zip(
            radios.numbers[first:].tolist(), (radios.each["far"][first:] - ACROSS).tolist(), strict=True
        )
        self.places = np.array([places[way] for way in ends], np.int64)
        """By outlet: the place of the direction in which it sends."""
        self.rows = np.full(len(channel.backhaul), -1, np.int64)
        """By such a place: the outlet's row, or -1 if that is elsewhere."""
        self.rows[self.places] = np.arange(first, len(radios.each))
        self.ways = np.zeros(len(channel.backhaul), _WAY)
        self.on_the_way: Octets = np.zeros(0, np.uint8)
        self._homes = np.append(-1, homes[channel.backhaul["receiver"]])
        self._districts = np.unique(self._homes[1 + self.places]).tolist()
        most = radios.outlet_count * mesh.radio.slots + 1
        self._packets, self._carried = np.zeros(most, PACKET), np.zeros(most, CARRIED)
        self._reception = np.zeros(1, RECEPTION)
        self.rerate()

    def rerate(self) -> None:
        """Tells the outlets what their links are rated at."""
        for name in ("link_bytes", "delay_frames"):
            self._radios.each[name][self.rows[self.places]] = self._channel.backhaul[name][self.places]

    def step(
        self, inboxes: Inboxes, frame: int, district: int, crossing: bytes
    ) -> tuple[dict[int, bytes], bytes]:
        """Takes all that has crossed into the district. Returns what leaves it, and the record's rows."""
        channel, radios, records = self._channel, self._radios, self._packets.view(np.uint8)
        waiting = np.concatenate([self.on_the_way, np.frombuffer(crossing, np.uint8)])
        left = _deliver(channel, radios, inboxes, self.rows, frame, waiting, records, self._reception)
        sent, carried = _send(channel, radios, self.places, self.ways, frame, self._packets, self._carried)
        out, told = np.empty(borders.most_bytes(radios, carried), np.uint8), dict[int, bytes]()
        homes = self._homes[self._packets["backhaul"][:carried]]
        for to in self._districts:
            if size := borders.write_packets(radios, records, homes == to, out):
                told[to] = out[:size].tobytes()
        self.on_the_way = np.concatenate([waiting[:left], np.frombuffer(told.pop(district, b""), np.uint8)])
        return told, self._carried[:sent].tobytes()


@native_borrowing
def _deliver(
    channel: Channel,
    radios: Radios,
    inboxes: Inboxes,
    rows: NDArray[np.int64],
    frame: int,
    waiting: Octets,
    scratch: Octets,
    reception: NDArray[np.void],
) -> int:
    """Moves the backhaul packets that are not yet due to the front of `waiting`, and returns their length."""
    at = left = 0
    while at < len(waiting):
        head, end = record_at(waiting, at, PACKET), packet_end(waiting, at)
        place = head["backhaul"] - 1
        if place >= 0 and head["start_ns"] > frame * channel.frame_ns:
            copy(waiting, left, waiting, at, end - at)
            left += end - at
        elif 0 <= place < len(rows) and channel.live[0, channel.backhaul[place]["receiver"]]:
            read_packet(radios, waiting, at, scratch)
            row = rows[channel.backhaul[place]["back"]]
            reception[0]["relay"], reception[0]["link"] = row, radios.first_link[row]
            reception[0]["arrival_ns"] = clock_reading(channel, radios.numbers[row], frame, wide(0))
            packet = record_at(scratch, 0, PACKET)
            note_arrival(radios, row, packet, frame, wide(TICKS))
            hear(radios, inboxes, packet, reception)
        at = end
    return left


@native_borrowing
def _send(
    channel: Channel,
    radios: Radios,
    places: NDArray[np.int64],
    ways: NDArray[np.void],
    frame: int,
    packets: NDArray[np.void],
    rows: NDArray[np.void],
) -> tuple[int, int]:
    """Returns how many packets were sent, each with one of `rows`, and how many `packets` were carried."""
    sent = carried = 0
    for row, place in enumerate(places, len(radios.each) - len(places)):
        radio, edge, nth = radios.each[row], channel.backhaul[place], wide(0)
        real_bytes = min(radio["link_bytes"], edge["throttled_bytes"] or radio["link_bytes"])
        ways[place]["credit_bytes"] = min(ways[place]["credit_bytes"], 0) + real_bytes
        while not edge["cut"] & UNBUILT:
            packet, logged = packets[carried], rows[sent]
            size = fill_outlet(radios, row, frame, nth, packet)
            if not size:
                break
            time_ns = frame * channel.frame_ns + nth * channel.slot_ns
            is_dropped = (
                edge["cut"] or ways[place]["credit_bytes"] <= 0 or not channel.live[0, edge["receiver"]]
            )
            ways[place]["credit_bytes"] -= size * (not is_dropped)
            logged["lost"] = is_dropped or is_lost(
                channel, edge, place, mix(channel.seed + time_ns) >> 1, time_ns
            )
            logged["frame"], logged["relay"], logged["to"] = frame, packet["relay"], edge["receiver"]
            logged["epoch"], logged["layer"], logged["bytes"] = (
                packet["order"]["epoch"],
                packet["layer"],
                size,
            )
            logged["seq"] = radios.video[packet["covers"][0]]["true_seq"] if packet["cover_count"] else -1
            arrival = ways[place]["arrival_frame"] = max(
                ways[place]["arrival_frame"], frame + 1 + radio["delay_frames"]
            )
            packet["backhaul"], packet["start_ns"] = place + 1, arrival * channel.frame_ns
            sent, carried, nth = sent + 1, carried + (not logged["lost"]), nth + 1
    return sent, carried
