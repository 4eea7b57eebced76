"""`--record`: handing a head-end's pictures to the process that writes them down.

Invariant: the head-end never touches the recording's disk, and never waits for that process. The process
dies with the head-end but leads a group of its own, so no restart waits for a disk in which it is stuck.
"""

import asyncio
import logging
import signal
import socket
from collections.abc import Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path

import msgspec

from lanterncast.nodes.head_end.recording_files import RecordingFiles, Standing
from lanterncast.protocol.net import reporting
from lanterncast.protocol.net.processes import fork, is_gone, signal_group
from lanterncast.protocol.net.transport import MAX_UNSENT_BYTES, Channel, Deframer, packed
from lanterncast.video.stream.picture import PICTURES_PER_S, EncodedPicture
from lanterncast.video.stream.sizes import Size

BACKLOG_BYTES = MAX_UNSENT_BYTES // 2
"""Wait for a disk that is slow or frozen: about 25 s of 5 Mbps. Later pictures are left out."""
UNSETTLED_S = 5
RETRY_S = 1

_Take = tuple[list[bytes], bool] | None
"""A picture's layers and whether it is a keyframe, or the end of a file."""

log = logging.getLogger(__name__)


class Recording:
    def __init__(self, name: Path, size: Size) -> None:
        self._name, self._size = name, size
        self._line = Channel[Standing](Standing, self._hear)
        self._standing, self._sent = Standing(), 0
        self._on_air = self._skipping = False
        self._rehearsed: list[EncodedPicture] = []
        self._writer: tuple[int, socket.socket] | None = None
        self.trouble: str | None = None
        reporting.tell_conductor(reporting.Recording(None))
        self._start_writer()

    async def run(self) -> None:
        while True:
            if self._writer:
                pid, connection = self._writer
                await self._line.open(connection)
                await self._line.until_closed()
                signal_group(pid, signal.SIGKILL)
                self._line, self._writer = Channel[Standing](Standing, self._hear), None
                self._sent = 0
                self._hear(Standing(trouble="its process has ended"))
                while not is_gone(pid):
                    await asyncio.sleep(RETRY_S)
            await asyncio.sleep(RETRY_S)
            self._start_writer()

    def rehearse(self, pictures: Sequence[EncodedPicture], *, is_aired: bool) -> None:
        """A standby's pictures count only if it takes over, and from their last keyframe."""
        rehearsed = self._rehearsed
        for picture in pictures:
            rehearsed = [picture] if picture.keyframe else [*rehearsed, picture]
        self.add(rehearsed if is_aired else None)
        self._rehearsed = [] if is_aired else rehearsed

    def add(self, pictures: Sequence[EncodedPicture] | None) -> None:
        """None while the head-end stands by. Each time on the air has a file of its own."""
        if pictures is None and self._on_air:
            self._line.send(None)
        self._on_air, self._rehearsed = pictures is not None, []
        for picture in pictures or ():
            is_full = self._line.unsent_bytes > BACKLOG_BYTES
            self._skipping = is_full or (self._skipping and not picture.keyframe)
            if self._line.is_open and not self._skipping:
                self._line.send((picture.layers, picture.keyframe))
                self._sent += 1
            self._judge()

    def _start_writer(self) -> None:
        try:
            ours, theirs = socket.socketpair()
            with theirs:
                self._writer = (
                    fork("lc recording", partial(_write, theirs, self._name, self._size), theirs),
                    ours,
                )
        except OSError as error:
            self._hear(Standing(trouble=f"its process cannot start: {error.strerror}"))

    def _hear(self, standing: Standing) -> None:
        if standing.file and standing.file != self._standing.file:
            log.info("recording the show in %s", standing.file)
        self._standing = standing
        self._judge()

    def _judge(self) -> None:
        is_behind = self._sent - self._standing.settled > UNSETTLED_S * PICTURES_PER_S
        is_slow = is_behind or self._line.unsent_bytes > BACKLOG_BYTES
        trouble = "its disk is too slow, or does not answer" if is_slow else self._standing.trouble
        if trouble != self.trouble:
            if trouble:
                log.warning("cannot record in %s: %s; the show goes on", self._name, trouble)
            elif self._on_air:
                log.info("the recording goes on")
            self.trouble = trouble
            reporting.tell_conductor(reporting.Recording(trouble))


def _write(line: socket.socket, name: Path, size: Size) -> None:
    files, deframer, told = RecordingFiles(name, size), Deframer(), None
    decode = msgspec.msgpack.Decoder(_Take).decode
    with suppress(ConnectionError):
        while True:
            for take in map(decode, deframer.read(line)):
                files.add(*take) if take else files.end_file()
                if (standing := files.standing) != told:
                    line.sendall(packed(told := standing))
