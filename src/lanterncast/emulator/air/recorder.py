"""Writes `sent` and `lost`, so that no shard waits for a disk. It is a replica that owns no relays.

It is sent the rows of the districts that are played on its machine, and plays only the rest (`exchange`).
"""

import asyncio
import signal
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from lanterncast.emulator.air.air_messages import RECORDER, Played, Recorded
from lanterncast.emulator.air.replica import Replica
from lanterncast.emulator.air.rows import backhaul_rows, lost_rows, sent_rows
from lanterncast.emulator.machines.priority import SECOND_NICENESS, go_first
from lanterncast.model.mesh import Mesh
from lanterncast.nodes.hosting.machine import usable_cores
from lanterncast.protocol.net.config import Cluster
from lanterncast.protocol.net.connections import REDIAL_S
from lanterncast.protocol.net.processes import first_of
from lanterncast.record import tables
from lanterncast.record.record import AirWriter

REPORT_EVERY_FRAMES = 5


async def run_recorder(
    cluster: Cluster,
    mesh: Mesh,
    directory: Path,
    cap_bytes: int | None,
    claim: Callable[[], None] = lambda: None,
) -> None:
    """Returns only on SIGTERM, since a part of the run that ends is started again."""
    go_first(mesh, SECOND_NICENESS)
    recorder = _Recorder(mesh, directory, cap_bytes, claim)

    async def follow_each_hub() -> None:
        while True:
            await recorder.follow(cluster, cluster.caller_name(RECORDER), cluster.hub.host)
            recorder.put_off_the_end()
            if recorder.has_halted:
                return
            await asyncio.sleep(REDIAL_S)

    try:
        await first_of(follow_each_hub(), recorder.told_to_end.wait())
    finally:
        recorder.close_record()
    await recorder.told_to_end.wait()


class _Recorder(Replica):
    def __init__(self, mesh: Mesh, directory: Path, cap_bytes: int | None, claim: Callable[[], None]) -> None:
        super().__init__(mesh, owned=[], spread=ThreadPoolExecutor(usable_cores()).map)
        self._directory, self._cap_bytes, self._claim = directory, cap_bytes, claim
        self._writer: AirWriter | None = None
        """Opened at the first frame."""
        self._epoch = self._collisions = self._next_frame = 0
        self._unwritten: dict[int, dict[int, Played]] = {}
        self.has_halted = False
        self.told_to_end = asyncio.Event()

    def made(self, run_id: str) -> None:
        """The air does not run yet. Once it does, it soon waits for a recorder that is still loading."""
        tables.warm_up()
        self.close_record()  # If it has fallen out of step, a gap follows.
        self._unwritten.clear()

    def played(self) -> None:
        for played in self.air.played:
            self.played_elsewhere(played)

    def played_elsewhere(self, played: Played) -> None:
        """A new recorder may get only some districts of its first frame, and begins with the next."""
        if played.frame < self._next_frame:  # A new hub may give it again.
            return
        (districts := self._unwritten.setdefault(played.frame, {}))[played.district] = played
        if len(districts) == self.district_count:
            del self._unwritten[played.frame]
            self._write(played.frame, [districts[district] for district in sorted(districts)])

    def _write(self, frame: int, districts: list[Played]) -> None:
        if self._writer is None:
            self._writer = AirWriter(
                self._directory, frame, self._cap_bytes, claim=self._claim, relays=len(self._mesh.relays)
            )
        self._writer.sent.add(sent := sent_rows(districts))
        self._writer.lost.add(lost_rows(districts))
        self._writer.backhaul.add(across := backhaul_rows(districts))
        self._next_frame = frame + 1
        self._writer.reached(frame + 1)
        self._collisions += sum(played.collisions for played in districts)
        if (frame + 1) % REPORT_EVERY_FRAMES == 0:
            self._epoch = int(across["epoch"].max(initial=sent["epoch"].max(initial=self._epoch)))
            self.hub.send(Recorded(frame + 1, self._epoch, self._collisions, self._writer.trouble))
            self._collisions = 0

    def halt(self) -> None:
        """It hangs up before it saves its last rows, so that nothing else waits for the disk."""
        self.has_halted = True
        self.put_off_the_end()
        super().halt()

    def put_off_the_end(self) -> None:
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, self.told_to_end.set)

    def close_record(self) -> None:
        writer, self._writer = self._writer, None
        if writer:
            writer.close()
