"""The air, as one replica sees it.

Physics is cheap and sockets are not. So every replica plays the whole city from the same batches, and
keeps inboxes only for the relays that it owns. Replicas that are given the same calls stay identical.
"""

from collections.abc import Iterable, Iterator, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from lanterncast.model.mesh import Link, Mesh
from lanterncast.testbed.air.clocks import Clocks
from lanterncast.testbed.air.inboxes import empty_inboxes, most_bytes, new_inboxes
from lanterncast.testbed.air.layout import ENTRY_BYTES, RELAY_BYTES
from lanterncast.testbed.air.naps import end_naps, new_naps
from lanterncast.testbed.air.orders import ATTEMPT, compact_orders, list_attempts
from lanterncast.testbed.air.payloads import new_payloads
from lanterncast.testbed.air.physics import LOST, SENT, new_channel, play
from lanterncast.testbed.air.standing import new_standing, repeat_orders

_INDEX_BITS = 24


class Air:
    def __init__(
        self, mesh: Mesh, *, seed: int, offset_ms: float, drift_ppm: float, owned: Sequence[int]
    ) -> None:
        self.frame = 0
        """The next to be played."""
        self.collisions = 0
        """Transmissions lost to one so far."""
        self._mesh = mesh
        self._seed = seed % (1 << 62)
        self._owned = np.array(owned, dtype=np.int64)
        self._clocks = Clocks(mesh, self._seed, offset_ms, drift_ppm)
        self._channel = new_channel(mesh, self._clocks, self._owned)
        self._payloads = new_payloads(mesh)
        self._inboxes = new_inboxes(mesh, self._owned)
        self._naps = new_naps(self._owned)
        self._standing = new_standing(len(owned), mesh.radio.slots)
        self._degree = np.diff(self._channel.first_edge)
        self._scratch: dict[np.dtype[Any], NDArray[Any]] = {}
        self._sent: NDArray[np.void] = np.empty(0, SENT)
        self._lost: NDArray[np.void] = np.empty(0, LOST)
        for ends, rate in mesh.link_loss:
            self.set_loss(rate, [ends])

    def wakes(self) -> Iterator[tuple[int, memoryview]]:
        """The owned relays that must answer before the next frame. An inbox lasts until the next call."""
        return self._wake(lead=0)

    def early_wakes(self) -> Iterator[tuple[int, memoryview]]:
        """Between `compact` and `step`: the dozing relays whose answers go into the `compact` after that."""
        return self._wake(lead=1)

    def _wake(self, lead: int) -> Iterator[tuple[int, memoryview]]:
        inboxes, radio, rows = self._inboxes, self._mesh.radio, np.empty_like(self._owned)
        rows = rows[: end_naps(self._naps, inboxes, self._channel.live, self.frame, lead, rows)]
        relays, ends = self._owned[rows], np.empty_like(rows)
        self._standing.frames_left[rows] = 0
        clock_ns = self.frame * radio.frame_ns + self._clocks.offset_ns[relays].astype(np.int64)
        out = self._room(np.dtype(np.uint8), most_bytes(inboxes, rows, radio.payload_bytes))
        empty_inboxes(inboxes, self._payloads, rows, clock_ns, lead, out, ends)
        view, cuts = out.data, [0, *ends.tolist()]
        return ((relay, view[cuts[k] : cuts[k + 1]]) for k, relay in enumerate(relays.tolist()))

    def compact(self, orders: Sequence[tuple[int, bytes]]) -> bytes:
        """This replica's batch, from its relays' answers, less any malformed. Call once a frame."""
        data = np.frombuffer(b"".join([order for _, order in orders]), np.uint8)
        relays = np.array([relay for relay, _ in orders], np.int64)
        ends = np.cumsum([len(order) for _, order in orders], dtype=np.int64)
        rows, naps = self._inboxes.row[relays], np.zeros((len(orders), 2), np.int64)
        batch = np.empty(len(data) + RELAY_BYTES * len(orders) + self._standing.repeat.size, np.uint8)
        limits = (self._mesh.radio.slots, len(self._mesh.layers), self._mesh.radio.slot_bytes)
        size = compact_orders(data, relays, ends, limits, self._payloads, batch, naps)
        self._standing.frames_left[rows] = 0
        size = repeat_orders(self._standing, self._inboxes.row, batch, size)
        self._naps.due_frame[rows], self._naps.mode[rows] = self.frame + naps[:, 0], naps[:, 1]
        return batch[:size].tobytes()

    def step(self, batch: bytes) -> None:
        """Plays one frame from every replica's batch, joined in a fixed order."""
        channel, payloads, frame = self._channel, self._payloads, self.frame
        data = np.frombuffer(batch, np.uint8)
        attempts = self._room(ATTEMPT, len(batch) // ENTRY_BYTES)
        timing = (frame, channel.frame_ns, self._mesh.radio.slots)
        count = list_attempts(
            data,
            *timing,
            channel.live,
            channel.offset_ns,
            channel.rate,
            payloads,
            attempts,
            channel.order_age,
        )
        attempts = attempts[:count]
        by_start = np.sort(attempts["start_ns"] << _INDEX_BITS | np.arange(count)) & (1 << _INDEX_BITS) - 1
        sent, lost = self._room(SENT, count), self._room(LOST, int(self._degree[attempts["relay"]].sum()))
        sends, losses = play(
            channel, payloads, self._inboxes, data, attempts, by_start, frame, self._seed, sent, lost
        )
        self._sent, self._lost = sent[:sends], lost[:losses]
        self._lost["frame"] = frame
        self.collisions += int(np.count_nonzero(attempts["collided"]))
        self._clocks.advance()
        self.frame += 1

    def sent(self) -> NDArray[np.void]:
        """The transmissions of the frame just played; a null `seq` or `seq_from` is -1."""
        return _copy(self._sent)

    def lost(self) -> NDArray[np.void]:
        return _copy(self._lost)

    def boot(self, relay: int) -> None:
        """Switches a radio on, with a new clock error and no memory."""
        self._clocks.restart(relay)
        self._payloads.seen[:, relay] = False
        self.silence(relay)
        if (row := self._inboxes.row[relay]) >= 0:
            self._inboxes.used[row] = self._inboxes.echoes[row] = 0
        self.resume(relay)

    def silence(self, relay: int) -> None:
        """Makes a radio deaf and mute; its clock runs on."""
        self._channel.live[relay] = False
        if (row := self._inboxes.row[relay]) >= 0:
            self._standing.frames_left[row] = 0

    def resume(self, relay: int) -> None:
        self._channel.live[relay] = True
        if (row := self._inboxes.row[relay]) >= 0:
            self._naps.due_frame[row] = self.frame

    def set_cut(self, links: Iterable[Link], cut: bool) -> None:
        self._channel.cut[self._edges(links)] = cut

    def set_loss(self, rate: float, links: Iterable[Link] | None = None, burst_ms: float = 0) -> None:
        self._channel.loss[slice(None) if links is None else self._edges(links)] = rate

    def _edges(self, links: Iterable[Link]) -> list[int]:
        first, near = self._channel.first_edge, self._mesh.neighbours
        return [first[a] + near[a].index(b) for pair in links for a, b in (pair, pair[::-1])]

    def _room(self, dtype: np.dtype[Any], size: int) -> NDArray[Any]:
        """An array of at least this size, reused from frame to frame."""
        if dtype not in self._scratch or len(self._scratch[dtype]) < size:
            self._scratch[dtype] = np.empty(2 * size + 1, dtype)
        return self._scratch[dtype]


def _copy(rows: NDArray[np.void]) -> NDArray[np.void]:
    """As bytes, which is many times faster than field by field."""
    return rows.view(np.uint8).copy().view(rows.dtype)
