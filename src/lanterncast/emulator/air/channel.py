"""What every replica of the air knows of the whole city: its links, its clocks, and who may send when.

It follows from the commands and the batches alone, and costs little beside playing the radios.
"""

from collections import deque
from itertools import chain
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from lanterncast.emulator.air.clocks import Clocks
from lanterncast.model.mesh import MAX_RELAYS, Mesh, Way
from lanterncast.protocol.mac.fields import ENVELOPE, ENVELOPE_BYTES, ORDER, SLOT, Octets, copy, record_at
from lanterncast.protocol.mac.orders import move_on, read_slots
from lanterncast.system.native import native_unsigned

EDGE = np.dtype(
    [
        ("receiver", np.int32),
        ("back", np.int32),
        ("cut", np.uint8),
        ("loss", np.float32),
        ("burst_ns", np.int64),
    ],
    align=True,
)
"""A link in one direction. `back` is the place of the other direction."""
BACKHAUL_EDGE = np.dtype(
    [
        *((name, np.int64) for name in ("link_bytes", "throttled_bytes", "delay_frames")),
        *((name, EDGE[name]) for name in EDGE.names or ()),
    ],
    align=True,
)
"""The same for backhaul, with what it is rated to carry in a frame, and what it is throttled to, or 0. Link n
of the mesh has the places 2n, from its first end, and 2n + 1."""
CUT, UNBUILT = np.uint8(1), np.uint8(2)
"""The bits of `cut`: by a fault, and until the epoch that brings the link in."""
FRAMES_KEPT = 3
"""A frame's last packets end in the next, and cross a border in the one after."""
CHANGING = "edges", "live", "boots", "orders", "slots", "backhaul"


class Channel(NamedTuple):
    seed: int
    frame_ns: int
    slot_ns: int
    duration_ns: int
    first_edge: NDArray[np.int64]
    edges: NDArray[np.void]
    live: NDArray[np.bool_]
    """Both are as they are in this frame, and then as they were in those before."""
    backhaul: NDArray[np.void]
    boots: NDArray[np.int64]
    orders: NDArray[np.void]
    slots: NDArray[np.void]
    """Each relay's standing order, and its stream slots."""
    first_interferer: NDArray[np.int32]
    interferers: NDArray[np.int32]
    offset_ns: NDArray[np.float64]
    rate: NDArray[np.float64]
    noise_ns: NDArray[np.int16]
    envelopes: NDArray[np.int64]
    """Scratch."""


class ChangedEdges:
    """Ages only the edges that have changed. Copying all of a large city's would empty the caches."""

    def __init__(self) -> None:
        self._places = deque[list[int]]([[]], maxlen=FRAMES_KEPT)
        self._frames_of_all = 0

    def note(self, places: list[int] | slice = slice(None)) -> None:
        """These may have changed since the last frame. A slice stands for all."""
        if isinstance(places, slice):
            self._places, self._frames_of_all = deque([[]], maxlen=FRAMES_KEPT), FRAMES_KEPT
        else:
            self._places[-1] += places

    def age(self, edges: NDArray[np.void]) -> None:
        """Call at the end of each frame."""
        changed = set(chain.from_iterable(self._places))
        _age(edges, np.arange(edges.shape[1]) if self._frames_of_all else np.fromiter(changed, np.int64))
        self._frames_of_all = max(self._frames_of_all - 1, 0)
        self._places.append([])


@native_unsigned
def _age(edges: NDArray[np.void], places: NDArray[np.int64]) -> None:
    for place in places:
        for age in range(FRAMES_KEPT - 1, 0, -1):
            edges[age, place] = edges[age - 1, place]


def new_channel(mesh: Mesh, seed: int, clocks: Clocks) -> Channel:
    relays, links, radio = len(mesh.relays), mesh.adjacency, mesh.radio
    edges = np.zeros((FRAMES_KEPT, links.nnz), EDGE)
    edges["receiver"], edges["back"] = links.indices, np.argsort(links.indices, kind="stable")
    backhaul = np.zeros(2 * len(mesh.backhaul), BACKHAUL_EDGE)
    backhaul["receiver"] = [end for each in mesh.backhaul for end in each.ends[::-1]]
    backhaul["back"] = np.arange(len(backhaul)) ^ 1
    return Channel(
        seed,
        radio.frame_ns,
        radio.frame_ns // radio.slots,
        round(radio.frame_ns / radio.slots - radio.guard_us * 1000),
        links.indptr.astype(np.int64),
        edges,
        np.zeros((FRAMES_KEPT, relays), np.bool_),
        backhaul,
        np.zeros(relays, np.int64),
        np.zeros(relays, ORDER),
        np.zeros((relays, radio.slots), SLOT),
        np.asarray(mesh.interference.indptr, np.int32),
        np.asarray(mesh.interference.indices, np.int32),
        clocks.offset_ns,
        clocks.rate,
        clocks.noise_ns,
        np.zeros(relays, np.int64),
    )


def carry_over(old: Channel, new: Channel) -> NDArray[np.int64]:
    """Into the channel of a larger mesh. Returns each old edge's place there."""
    places = np.searchsorted(_edge_keys(new), _edge_keys(old))
    for name in ("cut", "loss", "burst_ns"):
        new.edges[name][:, places] = old.edges[name]
    count, new.backhaul[: len(old.backhaul)] = len(old.boots), old.backhaul
    new.live[:, :count], new.boots[:count] = old.live, old.boots
    new.orders[:count], new.slots[:count] = old.orders, old.slots
    return places


def carry_back(old: Channel, new: Channel) -> None:
    """Into the channel of a smaller mesh, less the radios' orders."""
    places, count = np.searchsorted(_edge_keys(old), _edge_keys(new)), len(new.boots)
    for name in ("cut", "loss", "burst_ns"):
        new.edges[name][:] = old.edges[name][:, places]
    new.live[:], new.boots[:] = old.live[:, :count], old.boots[:count]
    new.backhaul[:] = old.backhaul[: len(new.backhaul)]


def backhaul_places(mesh: Mesh) -> dict[Way, int]:
    """Returns the place of each direction of each backhaul link."""
    ways = (way for each in mesh.backhaul for way in (each.ends, each.ends[::-1]))
    return {way: place for place, way in enumerate(ways)}


def _edge_keys(channel: Channel) -> NDArray[np.int64]:
    senders = np.repeat(np.arange(len(channel.boots)), np.diff(channel.first_edge))
    return np.asarray(senders * MAX_RELAYS + channel.edges["receiver"][0])


@native_unsigned
def note_batch(channel: Channel, batch: Octets, taken: Octets) -> int:
    """Fills `taken` with the live relays' orders by number, so that it does not matter who gathered which.

    Returns its length.
    """
    channel.envelopes.fill(-1)
    at = size = 0
    while at < len(batch):
        envelope = record_at(batch, at, ENVELOPE)
        channel.envelopes[envelope["relay"]] = at
        at += ENVELOPE_BYTES + envelope["size"]
    for relay, at in enumerate(channel.envelopes):
        if at < 0 or not channel.live[0, relay]:
            move_on(channel.orders[relay])
            continue
        length = ENVELOPE_BYTES + record_at(batch, at, ENVELOPE)["size"]
        channel.orders[relay] = record_at(batch, at + ENVELOPE_BYTES, ORDER)
        read_slots(batch[at + ENVELOPE_BYTES :], channel.slots[relay])
        copy(taken, size, batch, at, length)
        size += length
    return size


@native_unsigned
def furthest_stamp(orders: NDArray[np.void]) -> int:
    """Returns the greatest horizon, which is a stamp's low half."""
    furthest = 0
    for order in orders:
        furthest = max(furthest, order["stamp"] & 0xFFFFFFFF)
    return furthest


@native_unsigned
def set_way_losses(channel: Channel, ways: NDArray[np.void], places: NDArray[np.int64]) -> None:
    """Takes rows of `losses.WAY_LOSS`, and fills `places` with those of their edges."""
    for k, way in enumerate(ways):
        places[k] = 0
        for place in range(channel.first_edge[way["sender"]], channel.first_edge[way["sender"] + 1]):
            edge = channel.edges[0, place]
            if edge["receiver"] == way["hearer"]:
                edge["loss"], edge["burst_ns"], places[k] = way["loss"], way["burst_ns"], place


@native_unsigned
def interfere(channel: Channel, relay: int, other: int) -> bool:
    for place in range(channel.first_interferer[relay], channel.first_interferer[relay + 1]):
        if channel.interferers[place] == other:
            return True
    return False
