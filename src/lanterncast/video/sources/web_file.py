"""A film on the web, as a file that FFmpeg can read.

Invariant: it gives the bytes of one film, each in its place, however often the connection breaks, and whether
or not the server takes ranges or states a length. If the film's length or beginning has changed meanwhile, it
fails. It uses no disk, and keeps in memory only its last bytes, and an index that no range can reach.
"""

import copy
import os
import time
from collections.abc import Callable, Iterator
from http import HTTPStatus
from http.client import HTTPException, HTTPResponse
from typing import Any
from urllib.error import HTTPError

import av
from av.container import InputContainer

from lanterncast.video.sources.downloads import PIECE_BYTES, RETRY_S, Downloads
from lanterncast.video.sources.mp4_boxes import Layout, layout_of
from lanterncast.video.sources.recent_bytes import RecentBytes

NEAR_BYTES = 2**18
"""So many are read through, to save a request, and twice as many are kept to go back to."""
APART_BYTES, APART_AFTER_RETURNS = 2**24, 4
"""The same for a film whose tracks lie far apart, which shows in how often its reader goes back."""
INDEX_BYTES = 2**26
"""The most of an index that is kept. That of a film of ten hours is smaller."""
NEAR_END_S = 2
"""A film's last packet is so near its stated duration, or else its server is asked again."""

Patience = Callable[[Exception, int], bool]
"""Whether to try again, after so many failures in a row."""


class WebFile:
    def __init__(self, url: str, downloads: Downloads, patience: Patience) -> None:
        """Call `open` first."""
        self.size, self.is_read = 0, False
        """The first is 0 until it is known. The second says that its last byte has been given."""
        self.layout, self.is_unfinished = Layout(), False
        """Its reader sets the second. An answer of no length that breaks off may look like one that ends."""
        self._last_end = 0
        self._url, self._downloads, self._patience = url, downloads, patience
        self._answer: HTTPResponse | None = None
        self._at = self._returns = 0
        self._head, self._recent, self._index = b"", RecentBytes(), RecentBytes()
        self.has_ranges = self._has_failed = False

    def copy(self, at: int = 0) -> "WebFile":
        other = copy.copy(self)
        other._at, other._answer, other._has_failed, other._recent = at, None, False, RecentBytes()
        return other

    def open(self, last: "WebFile | None" = None) -> None:
        """An index at the end that no range can reach is read through to, unless the `last` lap has it."""
        answer = self._connect()
        self.size = _stated_size(answer)
        takes_ranges = _is_part(answer) or answer.getheader("Accept-Ranges") == "bytes"
        self.has_ranges = takes_ranges and self.size > 0
        self.layout = layout_of(self._read_at)
        if self.layout.media_end and not self.has_ranges:
            head = self._read_at(0, PIECE_BYTES)
            if last and last._index.end and last._head.startswith(head) and self.size in (0, last.size):
                self._index, self.size = last._index, last.size
            else:
                self._index = RecentBytes(self.seek(self.layout.media_end))
                while data := self.read(PIECE_BYTES):
                    self._index.add(data, INDEX_BYTES)
        self.seek(0)

    def seekable(self) -> bool:
        """FFmpeg would otherwise go to the end of most formats, which costs a download without ranges."""
        return self.has_ranges or self._index.end > 0

    def tell(self) -> int:
        return self._at

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        self._at = max(offset + (0, self._at, self.size)[whence], 0)
        return self._at

    def read(self, size: int) -> bytes:
        """It fails only once, since PyAV keeps one error and prints any more."""
        if self._has_failed or 0 < self.size <= self._at:
            return b""
        failures, self._has_failed = 0, True
        while True:
            try:
                data, self._has_failed = self._read(size), False
                self._at += len(data)
                self.is_read |= 0 < self.size <= self._at
                return data
            except (OSError, HTTPException) as error:
                self.close()
                if not self._patience(error, failures := failures + 1):
                    raise OSError(f"a part of it cannot be fetched: {error}") from error
                time.sleep(RETRY_S * (failures > 1))

    def close(self) -> None:
        if self._answer:
            self._answer.close()
        self._answer = None

    @property
    def _near_bytes(self) -> int:
        """Without ranges, to go back further than is kept costs all that comes before."""
        is_dear = self._returns >= APART_AFTER_RETURNS or not self.has_ranges
        return APART_BYTES if is_dear else NEAR_BYTES

    def _connect(self) -> HTTPResponse:
        self.close()
        try:
            answer = self._answer = self._downloads.ask(self._url, {"Range": f"bytes={self._at}-"})
        except HTTPError as error:
            _check_same(not self._at or error.code != HTTPStatus.REQUESTED_RANGE_NOT_SATISFIABLE)
            raise
        self._recent = RecentBytes(self._at * _is_part(answer))
        _check_same(not self.size or _stated_size(answer) in (0, self.size))
        return answer

    def _read_at(self, at: int, size: int) -> bytes:
        data, self._at = b"", at
        while len(data) < size and (more := self.read(size - len(data))):
            data += more
        return data

    def _read(self, size: int) -> bytes:
        if data := self._index.read(self._at, size) or self._recent.read(self._at, size):
            return data
        answer, ahead = self._answer, self._at - self._recent.end
        if not answer or ahead < 0 or (ahead > self._near_bytes and self.has_ranges):
            self._returns += ahead < 0
            answer = self._connect()
        while self._recent.end <= self._at and self._take(answer):
            pass
        return self._recent.read(self._at, size)

    def _take(self, answer: HTTPResponse) -> bool:
        """False at the end, which is believed too soon only if two answers have it at the same byte. A camera
        may state a length too, but it never begins with the same bytes again."""
        at = self._recent.end
        if not (data := answer.read1(PIECE_BYTES)):
            is_short = self.is_unfinished or at < max(self._at, self.layout.media_end)
            before, self._last_end = self._last_end, at
            if self.size or (is_short and at != before):
                raise OSError("its server's answer broke off")
            self.size = at
            return False
        _check_same(data.startswith(self._head[at : at + len(data)]))
        if at <= len(self._head) < PIECE_BYTES:
            self._head = self._head[:at] + data + self._head[at + len(data) :]
        self._recent.add(data, 2 * self._near_bytes)
        return True


def _is_part(answer: HTTPResponse) -> bool:
    return answer.status == HTTPStatus.PARTIAL_CONTENT


def _stated_size(answer: HTTPResponse) -> int:
    size = answer.getheader("Content-Range" if _is_part(answer) else "Content-Length", "").rpartition("/")[2]
    return int(size) if size.isdecimal() else 0


def _check_same(is_same: bool) -> None:
    if not is_same:
        raise ValueError("it has changed on its server")


def web_file_of(container: InputContainer) -> WebFile | None:
    return file if isinstance(file := container.file and container.file.file, WebFile) else None


def is_finite(container: InputContainer) -> bool:
    """Whether it is known to have an end, as a file has."""
    return bool(web_file_of(container)) or (container.size or 0) > 0


def to_its_stated_end(
    read: Iterator["av.Packet[Any]"], container: InputContainer
) -> Iterator["av.Packet[Any]"]:
    """Tells a film of no known length how far it has been read."""
    film, end_s = web_file_of(container), (container.duration or 0) / av.time_base - NEAR_END_S
    for packet in read:
        if film and not film.size and packet.pts is not None:
            film.is_unfinished = packet.pts * packet.time_base < end_s
        yield packet
