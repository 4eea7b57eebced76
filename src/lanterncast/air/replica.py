"""One copy of the air, kept in step by the hub. Shards and the recorder are built on it."""

import asyncio
import zlib
from collections.abc import Sequence

from lanterncast.air import air_messages as messages
from lanterncast.air.air import Air
from lanterncast.air.feeds import PIECE_BYTES, until_drained
from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Mesh
from lanterncast.net.braid import Braid
from lanterncast.net.config import Cluster
from lanterncast.net.connections import dial
from lanterncast.net.processes import first_of


def warm_up(mesh: Mesh) -> None:
    """Loads the compiled physics, so that frame 0 does not wait for it."""
    air = Air(mesh, seed=0, offset_ms=0, drift_ppm=0, owned=[0])
    air.boot(0)
    for _ in range(2):
        list(air.wakes())
        air.step(air.compact([]))


class Replica:
    air: Air
    """Exists from `made` on."""

    def __init__(self, mesh: Mesh, owned: Sequence[int]) -> None:
        self._mesh, self._owned = mesh, owned
        self.hub = Braid[messages.ToReplica](messages.ToReplica, self._hear)
        self.lead_frames = 0
        self._mismatched = False
        self._pieces: list[bytes] = []
        self._snapshots = asyncio.Queue[bytes]()

    async def follow(self, cluster: Cluster, name: str, host: str) -> None:
        """Returns when the hub ends the run, hangs up or goes away."""
        connection = await dial(cluster.hub, cluster.secret, name, near=host == cluster.hub.host)
        self.hub = Braid[messages.ToReplica](messages.ToReplica, self._hear)
        self._snapshots = asyncio.Queue()
        await self.hub.open(connection)
        await first_of(self.hub.until_closed(), self._send_snapshots())
        if self._mismatched:
            raise UserError(f"{name}: this machine's mesh is not the one that the air runs")

    def made(self, run_id: str) -> None:
        """The air is new, as it was before frame 0."""

    def restored(self) -> None:
        """The air has been brought to where the others are."""

    def played(self) -> None:
        """The air has just played a frame."""

    def switched(self, switch: messages.Switch) -> None:
        """A radio, here or elsewhere, has been switched."""

    def gather(self) -> None:
        """The air is ready to wake its relays."""

    def excuse(self, relays: Sequence[int]) -> None:
        """These relays will not answer."""

    def halt(self) -> None:
        self.hub.close()

    async def _send_snapshots(self) -> None:
        while snapshot := memoryview(await self._snapshots.get()):
            for start in range(0, len(snapshot), PIECE_BYTES):
                piece = zlib.compress(snapshot[start : start + PIECE_BYTES], 1)
                self.hub.send(messages.Snapshot(piece, start == 0, start + PIECE_BYTES >= len(snapshot)))
                await until_drained(self.hub)

    def _take_piece(self, piece: messages.Snapshot) -> None:
        if piece.first:
            self._pieces.clear()
        self._pieces.append(zlib.decompress(piece.deflated))
        if piece.last:
            self.air.restore(b"".join(self._pieces))
            self._pieces.clear()
            self.restored()

    def _hear(self, message: messages.ToReplica) -> None:
        match message:
            case messages.Advance():
                if message.frame:
                    self.air.step(zlib.decompress(message.batch) if message.deflated else message.batch)
                    self.played()
                for command in message.commands:
                    self._apply(command)
                self.gather()
            case messages.Lead():
                self.lead_frames = message.frames
            case messages.Excuse():
                self.excuse(message.relays)
            case messages.Halt():
                self.halt()
            case messages.AskSnapshot():
                self._snapshots.put_nowait(self.air.snapshot())
            case messages.Snapshot():
                self._take_piece(message)
            case messages.Physics(run_id, fingerprint, seed, offset_ms, drift_ppm, delay_s):
                self._mismatched = fingerprint != self._mesh.digest
                if self._mismatched:
                    self.hub.close()
                    return
                self.air = Air(
                    self._mesh,
                    seed=seed,
                    offset_ms=offset_ms,
                    drift_ppm=drift_ppm,
                    owned=self._owned,
                    delay_s=delay_s,
                )
                self.made(run_id)

    def _apply(self, command: messages.Command) -> None:
        match command:
            case messages.Switch(relay, do):
                {"boot": self.air.boot, "silence": self.air.silence, "resume": self.air.resume}[do](relay)
                self.switched(command)
            case messages.Cut(links, cut):
                self.air.set_cut(links, cut)
            case messages.Loss(rate, links, burst_ms, ways):
                self.air.set_loss(rate, links, burst_ms, ways)
