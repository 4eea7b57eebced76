"""The air and all its radios, as one replica sees them.

Physics is cheap and sockets are not. So every replica plays the whole city from the same batches, and
keeps inboxes only for the relays that it owns. Replicas that are given the same calls stay identical.

Relays think for a frame: after `step` has played frame f, `wakes` gives the inboxes, and `compact` makes
the answers into this replica's batch for frame f + 2.
"""

import io
from collections.abc import Iterable, Iterator, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from lanterncast.air.clocks import Clocks
from lanterncast.air.physics import LOST, SENT, count_slots, list_slots, new_channel, play
from lanterncast.mac import state
from lanterncast.mac.fields import ENVELOPE_BYTES
from lanterncast.mac.inboxes import list_wakes, new_inboxes, note_naps, start_listening, write_inboxes
from lanterncast.mac.orders import make_batch, take_batch
from lanterncast.model.mesh import Link, Mesh, Way
from lanterncast.stream.picture import DELAY_S


class Air:
    def __init__(
        self,
        mesh: Mesh,
        *,
        seed: int,
        offset_ms: float,
        drift_ppm: float,
        owned: Sequence[int],
        delay_s: float = DELAY_S,
    ) -> None:
        self.frame = 0
        """The next to be played."""
        self.collisions = 0
        """Transmissions lost to one so far."""
        self._mesh = mesh
        self._owned = np.array(owned, dtype=np.int64)
        self._clocks = Clocks(mesh, seed % (1 << 62), offset_ms, drift_ppm)
        self._channel = new_channel(mesh, seed % (1 << 62), self._clocks)
        self._radios = state.new_radios(mesh, delay_s)
        self._inboxes = new_inboxes(mesh, self._owned)
        self._addresses = np.zeros(mesh.radio.frames(state.KEPT_S), np.int64)
        """The first of each recent frame."""
        self._packets, self._held = np.zeros(0, state.PACKET), 0
        self._order_frame = 0
        self._scratch: dict[np.dtype[Any], NDArray[Any]] = {}
        self._sent: NDArray[np.void] = np.empty(0, SENT)
        self._lost: NDArray[np.void] = np.empty(0, LOST)
        for way, rate in mesh.way_loss.items():
            self.set_loss(rate, ways=[way])

    def wakes(self, extra_frames: int = 0) -> Iterator[tuple[int, memoryview]]:
        """The owned relays that must think now. An inbox lasts until the next call.

        With `extra_frames` their orders are for so much later, which leaves the batch longer to travel.
        """
        self._order_frame, relays = self.frame + 1 + extra_frames, np.empty_like(self._owned)
        count, size = list_wakes(self._radios, self._inboxes, self.frame, self._order_frame, relays)
        relays, ends = relays[:count], np.empty(count, np.int64)
        clock_ns = self.frame * self._channel.frame_ns + self._clocks.offset_ns[relays].astype(np.int64)
        out = self._room(np.dtype(np.uint8), size)
        write_inboxes(self._radios, self._inboxes, relays, clock_ns, self.frame, 1 + extra_frames, out, ends)
        view, cuts = out.data, [0, *ends.tolist()]
        return ((relay, view[cuts[k] : cuts[k + 1]]) for k, relay in enumerate(relays.tolist()))

    def compact(self, orders: Sequence[tuple[int, bytes]]) -> bytes:
        """The answers to the last `wakes`, less any malformed. Who has not answered is woken again."""
        data = np.frombuffer(b"".join([order for _, order in orders]), np.uint8)
        relays = np.array([relay for relay, _ in orders], np.int64)
        ends = np.cumsum([len(order) for _, order in orders], dtype=np.int64)
        batch = np.empty(len(data) + ENVELOPE_BYTES * len(orders), np.uint8)
        batch = batch[: make_batch(self._radios, data, relays, ends, batch)]
        note_naps(self._inboxes, batch, self._order_frame)
        return batch.tobytes()

    def step(self, batch: bytes) -> None:
        """Plays one frame from every replica's batch, joined in a fixed order."""
        channel, radios, frame = self._channel, self._radios, self.frame
        span, place = radios.span, frame % len(self._addresses)
        span[state.OLDEST] = max(span[state.OLDEST], self._addresses[place])
        self._addresses[place] = span[state.TOP]
        channel.live[0] = radios.each["live"]
        take_batch(radios, np.frombuffer(batch, np.uint8), frame)
        most_sends, most_losses = count_slots(channel, radios)
        keys = self._room(np.dtype(np.int64), most_sends)
        count, earliest_ns = list_slots(channel, radios, frame, keys)
        keys[:count].sort()
        if len(self._packets) < self._held + count:
            self._packets = np.resize(self._packets, 2 * (self._held + count))
        sent = self._room(SENT, count)
        lost = self._room(LOST, most_losses + self._held * len(channel.receptions))
        sends, losses, collisions, self._held = play(
            channel,
            radios,
            self._inboxes,
            frame,
            keys[:count],
            earliest_ns,
            self._packets,
            self._held,
            sent,
            lost,
        )
        self._sent, self._lost = sent[:sends], lost[:losses]
        self.collisions += collisions
        channel.live[1], channel.edges.view(np.uint8)[1] = channel.live[0], channel.edges.view(np.uint8)[0]
        self._clocks.advance()
        self.frame += 1

    def skip(self, frames: int) -> None:
        """So many frames pass in which no radio sends."""
        self.frame, self._held = self.frame + frames, 0
        self._clocks.skip(frames)

    def sent(self) -> NDArray[np.void]:
        """The transmissions of the frame just played; a null `seq`, or one of `covers`, is -1."""
        return _copy(self._sent)

    def lost(self) -> NDArray[np.void]:
        """The losses of the frame just played, but for its last slots, and those of the last slots before."""
        return _copy(self._lost)

    def boot(self, relay: int) -> None:
        """Switches a radio on, with a new clock error and no memory."""
        self._clocks.restart(relay)
        state.power_on(self._radios, relay)
        self._listen(relay, booted=True)

    def silence(self, relay: int) -> None:
        """Makes a radio deaf and mute; its clock runs on."""
        self._radios.each["live"][relay] = False
        self._radios.each["order"]["frames"][relay] = 0

    def resume(self, relay: int) -> None:
        self._listen(relay, booted=False)

    def set_cut(self, links: Iterable[Link], cut: bool) -> None:
        self._channel.edges["cut"][0, self._edges(links)] = cut

    def set_loss(
        self, rate: float, links: Iterable[Link] | None = None, burst_ms: float = 0, ways: Sequence[Way] = ()
    ) -> None:
        """With `ways`, only in those directions."""
        chosen = self._edges(ways)[::2] if ways else slice(None) if links is None else self._edges(links)
        edges = self._channel.edges[0]
        edges["loss"][chosen], edges["burst_ns"][chosen] = rate, round(burst_ms * 1e6)

    def snapshot(self) -> bytes:
        """Between two steps: all that another replica needs to play on from here."""
        arrays: dict[str, Any] = state.state_of(self._radios) | self._clocks.state()
        arrays |= {"edges": self._channel.edges, "live": self._channel.live, "addresses": self._addresses}
        arrays |= {"packets": self._packets[: self._held], "counts": np.array([self.frame, self.collisions])}
        np.savez(file := io.BytesIO(), **arrays)
        return file.getvalue()

    def restore(self, snapshot: bytes) -> None:
        arrays = np.load(io.BytesIO(snapshot))
        state.restore(self._radios, arrays)
        self._clocks.restore(arrays)
        self._channel.edges[:], self._addresses[:] = arrays["edges"], arrays["addresses"]
        self._channel.live[:] = arrays["live"]
        self._packets = arrays["packets"].astype(state.PACKET)
        self._held, (self.frame, self.collisions) = len(self._packets), arrays["counts"].tolist()
        self._inboxes = new_inboxes(self._mesh, self._owned)

    def _listen(self, relay: int, *, booted: bool) -> None:
        self._radios.each["live"][relay] = True
        self._channel.live[1, relay] &= not booted
        start_listening(self._inboxes, relay, booted=booted)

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
