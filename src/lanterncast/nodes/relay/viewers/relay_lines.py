"""The servers' ends of their relays' lines, for one process.

A process that wakes starts with cold caches, which costs more than a line's work. So while pictures flow, it
reads all its lines and writes to its viewers on one *beat*.
"""

import asyncio
import select
import socket
from collections.abc import Callable
from contextlib import suppress

import msgspec

from lanterncast.nodes.relay.viewers.checking import Checker, Proofs
from lanterncast.nodes.relay.viewers.news import News
from lanterncast.nodes.relay.viewers.picture_cache import Picture, PictureCache
from lanterncast.protocol.net.transport import LENGTH, Channel
from lanterncast.video.stream.picture import PICTURES_PER_S

BEAT_S = 1 / PICTURES_PER_S
_JUST_BEFORE_S = 1e-6

_decode_news = msgspec.msgpack.Decoder(News).decode


def nearest_beat_s(time_s: float) -> float:
    return round(time_s / BEAT_S) * BEAT_S


class RelayLine(Channel[News]):
    def __init__(
        self, picture_cache: PictureCache, proofs: Proofs, hear: Callable[[News, list[Picture]], None]
    ) -> None:
        super().__init__(News, lambda _: None)
        self._picture_cache, self._checker, self._hear = picture_cache, Checker(proofs), hear

    async def open(self, connection: socket.socket) -> None:
        await super().open(connection)
        if self._transport:
            self._transport.pause_reading()

    def read(self) -> None:
        buffer = self.get_buffer(-1)
        with suppress(BlockingIOError):
            with suppress(ConnectionError):
                while count := self._connection.recv_into(buffer):
                    self.buffer_updated(count)
                    if count < len(buffer):
                        return
            self.close()

    def take(self, payload: bytes) -> None:
        end = LENGTH.size + int.from_bytes(payload[: LENGTH.size])
        try:
            news = _decode_news(payload[LENGTH.size : end])
        except (ValueError, msgspec.DecodeError, RecursionError):
            return
        signed = self._picture_cache.take(news, payload, end)
        due = len(signed) - news.ahead
        pictures = self._checker.take(signed[:due], signed[due:])
        if news.missed:
            missed = {each.label.number for each in signed[: news.missed]}
            news.missed = sum(picture.number in missed for picture in pictures)
        if self._checker.is_refusing:
            news.available = 0
        self._hear(news, pictures)


class RelayLines:
    def __init__(self, video_key: bytes | None) -> None:
        self.picture_cache, self.proofs = PictureCache(), Proofs(video_key)
        self._loop, self._poller = asyncio.get_running_loop(), select.epoll()
        self._lines: dict[int, RelayLine] = {}
        self._next: asyncio.Handle = self._loop.call_soon(self._read)

    async def serve(self, line: RelayLine, connection: socket.socket) -> None:
        """Until that line, which is open, closes."""
        if not line.is_open:
            return
        self._lines[fd := connection.fileno()] = line
        self._poller.register(fd, select.EPOLLIN)
        try:
            await line.until_closed()
        finally:
            if self._lines.get(fd) is line:
                del self._lines[fd]

    def close(self) -> None:
        self._next.cancel()
        self._loop.remove_reader(self._poller)
        self._poller.close()

    def _read(self) -> None:
        if not (ready := self._poller.poll(0, len(self._lines) + 1)):
            self._loop.add_reader(self._poller, self._read)
            return
        for fd, _ in ready:
            if (line := self._lines.get(fd)) and line.is_open:
                line.read()
        self._loop.remove_reader(self._poller)
        self._next = self._loop.call_at(
            nearest_beat_s(self._loop.time() + BEAT_S) - _JUST_BEFORE_S, self._read
        )
