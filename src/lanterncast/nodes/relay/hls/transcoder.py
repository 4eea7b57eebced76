"""The transcoders of one viewer server, and the segments that they have made for all its relays.

Invariant: the server never waits for one. A segment is made only for a player, and once for all the relays
that received the same. A transcoder that dies or hangs costs a second try, and nothing else.
"""

import asyncio
import logging
import os
import socket
import subprocess
import sys
import threading
from contextlib import suppress

import psutil

from lanterncast.nodes.relay.hls.playlists import Quality
from lanterncast.nodes.relay.hls.reel import Second, SharedShift
from lanterncast.nodes.relay.hls.window import KEPT_S, LISTED_SEGMENTS
from lanterncast.protocol.net.transport import Channel

CORES_EACH, MOST_TRANSCODERS = 2, 8
"""A transcoder uses up to one core, and the rest are the cluster's."""
STUCK_S = 10
"""With no answer for so long, it is replaced. One that a signal has stopped is not waited for."""
IDLE_S = 10
"""With nothing to do for so long, it ends."""
STALE_S = 8
"""A segment that has waited so long for its turn is given up, since its player has."""
LOOK_S, TRIES = 0.2, 2

_SEGMENT_HEAD = (
    b"HTTP/1.1 200 OK\r\nContent-Type: video/mp2t\r\nContent-Length: %d\r\nCache-Control: no-store\r\n"
    b"Access-Control-Allow-Origin: *\r\nConnection: close\r\n\r\n"
)

log = logging.getLogger(__name__)


class Transcoders:
    def __init__(self) -> None:
        self.shift = SharedShift()
        self._loop = asyncio.get_running_loop()
        self._turns = asyncio.Semaphore(
            min(max(len(os.sched_getaffinity(0)) // CORES_EACH, 1), MOST_TRANSCODERS)
        )
        self._idle: dict[_Transcoder, asyncio.TimerHandle] = {}
        self._made: dict[object, asyncio.Task[bytes | None]] = {}
        self._waiting = 0

    @property
    def is_behind(self) -> bool:
        """Whether a segment that no player has asked for yet had better not be begun."""
        return self._waiting > MOST_TRANSCODERS

    def segment(self, second: Second, quality: Quality) -> asyncio.Task[bytes | None]:
        """Gives it with its HTTP head, or None if it cannot be made now."""
        second = second.within(quality.layers)
        key = second.number, second.first_tick, quality, *((s.tick, len(s.layers)) for s in second.shots)
        if (task := self._made.get(key)) is None or (task.done() and not task.result()):
            task = self._made[key] = self._loop.create_task(self._make(second, quality))
            self._loop.call_later(LISTED_SEGMENTS + KEPT_S, self._made.pop, key, None)
        return task

    def warm_up(self) -> None:
        if not (self._idle or self._turns.locked()):
            with suppress(OSError):
                self._rest(_Transcoder())

    def close(self) -> None:
        for task in self._made.values():
            task.cancel()
        for transcoder in list(self._idle):
            self._retire(transcoder)

    async def _make(self, second: Second, quality: Quality) -> bytes | None:
        stale_s, self._waiting = self._loop.time() + STALE_S, self._waiting + 1
        async with self._turns:
            self._waiting -= 1
            for _ in range(TRIES * (self._loop.time() < stale_s)):
                if data := await self._try(second, quality):
                    return _SEGMENT_HEAD % len(data) + data
        return None

    async def _try(self, second: Second, quality: Quality) -> bytes | None:
        if self._idle:
            transcoder, retiring = self._idle.popitem()
            retiring.cancel()
        else:
            try:
                transcoder = _Transcoder()
            except OSError as error:
                log.warning("cannot start a transcoder for HLS: %s", error.strerror)
                return None
        data = None
        try:
            data = await transcoder.transcode(second, quality)
        finally:
            self._rest(transcoder) if data else transcoder.close()
        return data

    def _rest(self, transcoder: "_Transcoder") -> None:
        self._idle[transcoder] = self._loop.call_later(IDLE_S, self._retire, transcoder)

    def _retire(self, transcoder: "_Transcoder") -> None:
        self._idle.pop(transcoder).cancel()
        transcoder.close()


class _Transcoder:
    def __init__(self) -> None:
        self._socket, theirs = socket.socketpair()
        with theirs:
            self._process = subprocess.Popen(
                [sys.executable, "-P", "-m", f"{__package__}.transcoding"],
                stdin=theirs.fileno(),
                env=os.environ | {"OPENBLAS_NUM_THREADS": "1"},
                process_group=0,  # Ctrl-C is for the run, which closes the line.
            )
        self._answers = asyncio.Queue[bytes]()
        self._line: Channel[bytes] | None = None

    async def transcode(self, second: Second, quality: Quality) -> bytes | None:
        if self._line is None:
            self._line = Channel[bytes](bytes, self._answers.put_nowait)
            await self._line.open(self._socket)
        self._line.send((second, quality))
        for _ in range(round(STUCK_S / LOOK_S)):
            with suppress(TimeoutError):
                return await asyncio.wait_for(self._answers.get(), LOOK_S)
            if not self._line.is_open or self._is_stopped():
                break
        return None

    def close(self) -> None:
        (self._line or self._socket).close()
        self._process.kill()
        threading.Thread(target=self._process.wait, daemon=True).start()

    def _is_stopped(self) -> bool:
        try:
            return bool(psutil.Process(self._process.pid).status() == psutil.STATUS_STOPPED)
        except (OSError, psutil.Error):  # A crowd may have taken every descriptor.
            return False
