"""A replica of the air that owns no relays, and writes `sent` and `lost` off the frame's critical path."""

import asyncio
import signal
from collections.abc import Callable
from pathlib import Path

from lanterncast.air.air_messages import RECORDER, Recorded
from lanterncast.air.replica import Replica
from lanterncast.model.mesh import Mesh
from lanterncast.net.config import Cluster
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
    recorder = _Recorder(mesh, directory, cap_bytes, claim)
    try:
        await recorder.follow(cluster, cluster.caller_name(RECORDER), cluster.hub.host)
        recorder.put_off_the_end()
    finally:
        recorder.close_record()
    await recorder.told_to_end.wait()


class _Recorder(Replica):
    def __init__(self, mesh: Mesh, directory: Path, cap_bytes: int | None, claim: Callable[[], None]) -> None:
        super().__init__(mesh, owned=[])
        self._directory, self._cap_bytes, self._claim = directory, cap_bytes, claim
        self._writer: AirWriter | None = None
        """Opened at the first frame."""
        self._epoch = 0
        self.told_to_end = asyncio.Event()

    def made(self, run_id: str) -> None:
        """The air does not run yet. Once it does, it soon waits for a recorder that is still loading."""
        tables.warm_up()

    def played(self) -> None:
        if self._writer is None:
            self._writer = AirWriter(self._directory, self.air.frame - 1, self._cap_bytes, claim=self._claim)
        sent = self.air.sent()
        self._writer.sent.add(sent)
        self._writer.lost.add(self.air.lost())
        self._writer.reached(self.air.frame)
        if self.air.frame % REPORT_EVERY_FRAMES == 0:
            self._epoch = int(sent["epoch"].max(initial=self._epoch))
            self.hub.send(
                Recorded(self.air.frame, self._epoch, int(self.air.collisions), self._writer.trouble)
            )

    def halt(self) -> None:
        """It hangs up before it saves its last rows, so that nothing else waits for the disk."""
        self.put_off_the_end()
        super().halt()

    def put_off_the_end(self) -> None:
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, self.told_to_end.set)

    def close_record(self) -> None:
        writer, self._writer = self._writer, None
        if writer:
            writer.close()
