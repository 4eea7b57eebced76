"""One district's radios, played frame by frame from the city's orders and its neighbours' borders."""

import threading
from collections.abc import Collection, Iterator, Mapping
from itertools import pairwise
from typing import Any

import numpy as np
from numpy.typing import NDArray

from lanterncast.emulator.air import borders
from lanterncast.emulator.air.air_messages import EVERY_DISTRICT, Played
from lanterncast.emulator.air.backhaul import BackhaulEnds
from lanterncast.emulator.air.channel import Channel
from lanterncast.emulator.air.growth import copy_memory
from lanterncast.emulator.air.physics import (
    LOST,
    SENT,
    TIME_SHIFT,
    list_slots,
    new_vicinity,
    play,
    renumbered,
)
from lanterncast.model.districts import districts_of
from lanterncast.model.lineage import founding
from lanterncast.model.mesh import Mesh
from lanterncast.protocol.mac import state
from lanterncast.protocol.mac.fields import INBOX, Octets
from lanterncast.protocol.mac.inboxes import (
    list_wakes,
    new_inboxes,
    note_naps,
    start_listening,
    write_inboxes,
)
from lanterncast.protocol.mac.layout import MOST_COVERED
from lanterncast.protocol.mac.orders import take_batch
from lanterncast.protocol.mac.radio import RECABLED

_IN_TURN = threading.Lock()
"""Threads overlap only in `play`. Changing thread at each short call made a frame 30% longer."""


class District:
    def __init__(
        self,
        mesh: Mesh,
        channel: Channel,
        number: int,
        owned: NDArray[np.int64],
        delay_s: float,
        time_events: Mapping[int, int],
    ) -> None:
        """Its radios begin with no memory. It keeps inboxes for those of its relays that are `owned`.

        `time_events` are by relay, and follow from the links that are in force.
        """
        homes = districts_of(mesh)
        relays = np.flatnonzero(homes == number)
        self.number, self._channel = number, channel
        radios, added = state.new_radios(mesh, delay_s, relays), (relays >= len(founding(mesh).relays)).sum()
        # A note's address depends on the size of the store, which therefore never grows.
        self.radios = radios._replace(store=radios.store[added * state.STORE_BYTES_PER_RELAY :])
        for relay in time_events.keys() & relays.tolist():
            self.radios.each["time_event"][self.radios.rows[relay]] = time_events[relay]
        self._backhaul = BackhaulEnds(mesh, channel, self.radios, homes) if radios.outlet_count else None
        self._owned = np.flatnonzero(np.isin(relays, owned))
        self._inboxes = new_inboxes(self.radios, channel.frame_ns, self._owned)
        self._vicinity = new_vicinity(mesh, channel, self.radios)
        others = np.setdiff1d(homes[mesh.adjacency[relays].indices], number).tolist()
        self._heard_in = np.array([mesh.adjacency @ (homes == other) for other in others], np.bool_)
        self._heard_in = self._heard_in.reshape(len(others), len(homes))
        """For each district next to it, and by number: whether a relay has a link into that."""
        self._told = *others, number, EVERY_DISTRICT
        self._addresses = np.zeros(mesh.radio.frames(state.KEPT_S), np.int64)
        """The first of each recent frame."""
        self._held: Octets = np.zeros(0, np.uint8)
        """The packets that were still on the air at the end of the last frame."""
        self._rival_keys = np.zeros(0, np.int64)
        self._aired = np.zeros(0, borders.AIRED)
        self._has_borders = len(self._vicinity.numbers) > len(relays)
        self._scratch: dict[str, NDArray[Any]] = {}
        for relay in relays[channel.boots[relays] > 0].tolist():
            self.switch(relay, booted=True)

    def switch(self, number: int, *, booted: bool = False) -> None:
        """Makes a radio live or not, as the channel says."""
        each, relay = self.radios.each, self.radios.rows[number]
        if booted:
            state.power_on(self.radios, relay)
            self.count_boot(number)
        each["live"][relay] = self._channel.live[0, number]
        if each["live"][relay]:
            start_listening(self._inboxes, relay, booted=booted)
        else:
            each["order"]["frames"][state.rows_of(self.radios, relay)] = 0

    def count_boot(self, number: int) -> None:
        rows = state.rows_of(self.radios, self.radios.rows[number])
        self.radios.each["boot"][rows] = self._channel.boots[number] % state.BOOTS

    def wakes(
        self, frame: int, order_frame: int, recabled: Collection[int] = ()
    ) -> Iterator[tuple[int, memoryview]]:
        radios, relays = self.radios, np.empty_like(self._owned)
        count, size = list_wakes(radios, self._inboxes, frame, order_frame, relays)
        relays, ends = relays[:count], np.empty(count, np.int64)
        numbers, out = radios.numbers[relays], self._room("inboxes", np.uint8, size)
        clock_ns = frame * self._channel.frame_ns + self._channel.offset_ns[numbers].astype(np.int64)
        write_inboxes(radios, self._inboxes, relays, clock_ns, frame, order_frame - frame, out, ends)
        view, cuts = out.data, [0, *ends.tolist()]
        for k in np.flatnonzero(np.isin(numbers, list(recabled))).tolist() if recabled else ():
            out[cuts[k] : cuts[k] + INBOX.itemsize].view(INBOX)["events"] |= RECABLED
        return ((number, view[cuts[k] : cuts[k + 1]]) for k, number in enumerate(numbers.tolist()))

    def note_naps(self, batch: Octets, order_frame: int) -> None:
        note_naps(self.radios, self._inboxes, batch, order_frame)

    def step(
        self, frame: int, batch: Octets, crossing: Mapping[int, bytes], retimed: Collection[int] = ()
    ) -> Played:
        channel, radios, vicinity = self._channel, self.radios, self._vicinity
        with _IN_TURN:
            state.expire_notes(radios, self._addresses, frame)
            take_batch(radios, batch, frame)
            for number in retimed:
                self._retime(number, frame)
            keys = self._room("keys", np.int64, len(vicinity.numbers) * (radios.slots.shape[1] + 1))
            own, count, receptions, earliest_ns = list_slots(channel, radios, vicinity, frame, keys)
            keys[:own].sort()
            rival_keys = np.sort(np.concatenate([self._rival_keys, keys[own:count]]))
            self._rival_keys = keys[own:count] - (channel.frame_ns << TIME_SHIFT)
            packets, late, begun = self._take_over(crossing, room=own)
            sent = self._room("sent", SENT, own)
            lost = self._room("lost", LOST, receptions + begun * len(vicinity.receptions))
        sends, losses, collisions, ended = play(
            channel,
            radios,
            self._inboxes,
            vicinity,
            frame,
            keys[:own],
            rival_keys,
            earliest_ns,
            packets,
            late,
            begun,
            sent,
            lost,
        )
        with _IN_TURN:
            records, end = packets.view(np.uint8), begun + sends
            self._held = records[ended * borders.PACKET_BYTES : end * borders.PACKET_BYTES].copy()
            told = self._borders(records, packets[:end], late, ended) if self._has_borders else {}
            carried = b""
            if self._backhaul:
                leaving, carried = self._backhaul.step(
                    self._inboxes, frame, self.number, crossing.get(self.number, b"")
                )
                told |= {to: told.get(to, b"") + data for to, data in leaving.items()}
        rows = sent[:sends].tobytes(), lost[:losses].tobytes()
        return Played(self.number, frame, told, *rows, collisions, carried)

    def _retime(self, number: int, frame: int) -> None:
        """A radio that has gained a cable goes by it, also under an order that was timed by its old clock."""
        copies = [self._channel.orders[number]]
        copies += [self.radios.each["order"][row] for row in np.flatnonzero(self.radios.numbers == number)]
        for order in copies:
            if order["length_ns"] and order["frame"] == frame & 0xFFFF:
                order["start_ns"], order["length_ns"] = frame * self._channel.frame_ns, self._channel.frame_ns
                order["rate"] = 0

    def rerate(self) -> None:
        if self._backhaul:
            self._backhaul.rerate()

    def fall_silent(self) -> None:
        """Frames pass in which no radio sends."""
        self._held, self._rival_keys = self._held[:0], self._rival_keys[:0]
        if self._backhaul:
            self._backhaul.on_the_way = self._held

    def state(self) -> dict[str, NDArray[Any]]:
        own: dict[str, Any] = {
            "addresses": self._addresses,
            "held": self._held,
            "rival_keys": self._rival_keys,
            "aired": self._aired,
        }
        if self._backhaul:
            own |= {"on_the_way": self._backhaul.on_the_way, "ways": self._backhaul.ways}
        return state.state_of(self.radios) | own

    def restore(self, arrays: Mapping[str, NDArray[Any]]) -> None:
        state.restore(self.radios, arrays)
        self._addresses[:], self._held = arrays["addresses"], arrays["held"]
        self._rival_keys, self._aired = arrays["rival_keys"], arrays["aired"]
        if self._backhaul:
            self._backhaul.on_the_way, self._backhaul.ways[:] = (
                arrays["on_the_way"],
                arrays["ways"],
            )
        self._inboxes = new_inboxes(self.radios, self._channel.frame_ns, self._owned)

    def succeed(self, old: "District", edges: NDArray[np.int64]) -> None:
        """Goes on from the same district of a smaller mesh. `edges` has its channel's in the new one."""
        before, fitted = old.radios, self.radios.each.copy()
        rows = np.arange(len(before.numbers) - before.outlet_count)
        first_link = before.first_link[: len(rows) + 1]
        relays = np.repeat(rows, np.diff(first_link))
        numbers, ports = before.numbers[relays], np.arange(len(relays)) - first_link[relays]
        ports = edges[old._channel.first_edge[numbers] + ports] - self._channel.first_edge[numbers]
        links = self.radios.first_link[relays] + ports
        if old._backhaul and self._backhaul:
            outlets = self._backhaul.rows[old._backhaul.places]
            rows, links = np.append(rows, outlets), np.append(links, self.radios.first_link[outlets])
            self._backhaul.on_the_way = old._backhaul.on_the_way
            self._backhaul.ways[: len(old._backhaul.ways)] = old._backhaul.ways
        copy_memory(before, self.radios, links, rows)
        copy_memory(old._inboxes, self._inboxes, links)
        state.refit(self.radios, fitted)
        for row in np.setdiff1d(np.flatnonzero(fitted["far"]), rows).tolist():
            state.join_outlet(self.radios, row)
        self._addresses, self._held, self._aired = old._addresses, old._held, old._aired
        self._rival_keys = renumbered(old._rival_keys, old._vicinity, self._vicinity)

    def _take_over(self, crossing: Mapping[int, bytes], room: int) -> tuple[NDArray[np.void], int, int]:
        """The packets left from earlier frames, with room for more: where the late and the held ones end."""
        data = np.frombuffer(crossing.get(self.number, b""), np.uint8)
        crossed, held = len(data) // borders.HEAD_BYTES, len(self._held) // borders.PACKET_BYTES
        packets = self._room("packets", state.PACKET, crossed + held + room)
        contests = np.frombuffer(crossing.get(EVERY_DISTRICT, b""), borders.CONTEST)
        scratch = self._room("aired since", borders.AIRED, len(self._aired) + crossed * MOST_COVERED)
        records = packets.view(np.uint8)
        late = borders.take_in(
            self._channel, self.radios, data, self._held, contests, self._aired, records, packets, scratch
        )
        return packets, late, late + held

    def _borders(self, records: Octets, packets: NDArray[np.void], late: int, ended: int) -> dict[int, bytes]:
        out = self._room("border", np.uint8, len(self._told) * borders.most_bytes(self.radios, len(packets)))
        ends = self._room("border ends", np.int64, len(self._told))
        aired = self._room("aired", borders.AIRED, ended * MOST_COVERED)
        count = borders.give_out(self.radios, records, packets, late, ended, self._heard_in, out, ends, aired)
        self._aired, view, cuts = aired[:count], out.data, pairwise([0, *ends.tolist()])
        return {to: bytes(view[a:b]) for to, (a, b) in zip(self._told, cuts, strict=False) if a < b}

    def _room(self, name: str, kind: type[np.generic] | np.dtype[Any], size: int) -> NDArray[Any]:
        """An array of at least this size, reused from frame to frame."""
        if name not in self._scratch or len(self._scratch[name]) < size:
            self._scratch[name] = np.zeros(2 * size + 1, kind)
        return self._scratch[name]
