"""Recent video payloads, held once however many relays repeat them."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from lanterncast.model.mesh import Mesh
from lanterncast.model.native import native_borrowing
from lanterncast.testbed.air.octets import Octets, copy, same

REMEMBERED_FRAMES = 256


class Payloads(NamedTuple):
    """A ring for each layer, indexed by `cell`."""

    ring: int
    seq: NDArray[np.int64]
    length: NDArray[np.int64]
    data: Octets
    seen: NDArray[np.bool_]
    """By cell and relay: each radio's duplicate filter."""


def new_payloads(mesh: Mesh) -> Payloads:
    ring = REMEMBERED_FRAMES * max(layer.slots for layer in mesh.layers)
    cells = ring * len(mesh.layers)
    return Payloads(
        ring,
        np.full(cells, -1, np.int64),
        np.zeros(cells, np.int64),
        np.zeros((cells, mesh.radio.payload_bytes), np.uint8),
        np.zeros((cells, len(mesh.relays)), np.bool_),
    )


@native_borrowing
def cell_of(ring: int, layer: int, seq: int) -> int:
    return (layer - 1) * ring + seq % ring


@native_borrowing
def holds(payloads: Payloads, layer: int, seq: int, payload: Octets) -> bool:
    cell = cell_of(payloads.ring, layer, seq)
    if payloads.seq[cell] != seq or payloads.length[cell] != len(payload):
        return False
    return same(payload, payloads.data[cell])


@native_borrowing
def store(payloads: Payloads, layer: int, seq: int, payload: Octets) -> None:
    cell = cell_of(payloads.ring, layer, seq)
    if payloads.seq[cell] != seq:
        for relay in range(payloads.seen.shape[1]):
            payloads.seen[cell, relay] = False
    payloads.seq[cell], payloads.length[cell] = seq, len(payload)
    copy(payloads.data[cell], 0, payload, 0, len(payload))
