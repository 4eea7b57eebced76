"""A film on the web, as a file that FFmpeg can read.

Invariant: it gives the bytes of one film, each in its place, however often the connection breaks and whether
or not the server takes ranges. If the film's length or beginning has changed meanwhile, it fails.
"""

import copy
import os
import time
from collections.abc import Callable
from http import HTTPStatus
from http.client import HTTPException, HTTPResponse
from urllib.error import HTTPError

from av.container import InputContainer

from lanterncast.sources.downloads import PIECE_BYTES, RETRY_S, Downloads

NEAR_BYTES = 2**18
"""So many are read through, to save a request, and twice as many are kept to go back to."""
APART_BYTES, APART_AFTER_RETURNS = 2**24, 4
"""The same for a film whose tracks lie far apart, which shows in how often its reader goes back."""

Patience = Callable[[Exception, int], bool]
"""Whether to try again, after so many failures in a row."""


class WebFile:
    def __init__(self, url: str, downloads: Downloads, patience: Patience) -> None:
        """Call `connect` first."""
        self.size, self.is_read = 0, False
        """The second says that its last byte has been given."""
        self._url, self._downloads, self._patience = url, downloads, patience
        self._answer: HTTPResponse | None = None
        self._at = self._answer_at = 0
        self._head, self._kept, self._returns = b"", bytearray(), 0
        self._has_ranges, self._has_failed = True, False

    def copy(self, at: int = 0) -> "WebFile":
        other = copy.copy(self)
        other._at, other._answer, other._has_failed, other._kept = at, None, False, bytearray()
        return other

    def connect(self) -> HTTPResponse:
        self.close()
        try:
            answer = self._answer = self._downloads.ask(self._url, {"Range": f"bytes={self._at}-"})
        except HTTPError as error:
            _check_same(not self.size or error.code != HTTPStatus.REQUESTED_RANGE_NOT_SATISFIABLE)
            raise
        is_part = answer.status == HTTPStatus.PARTIAL_CONTENT
        self._answer_at, self._kept = self._at * is_part, bytearray()
        size = answer.getheader("Content-Range" if is_part else "Content-Length", "").rpartition("/")[2]
        if not size.isdecimal():
            raise OSError("its server no longer states its length")
        if not self.size:
            self.size, self._has_ranges = int(size), is_part or answer.getheader("Accept-Ranges") == "bytes"
        _check_same(int(size) == self.size)
        return answer

    def seekable(self) -> bool:
        return self._has_ranges

    def tell(self) -> int:
        return self._at

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        self._at = max(offset + (0, self._at, self.size)[whence], 0)
        return self._at

    def read(self, size: int) -> bytes:
        """It fails only once, since PyAV keeps one error and prints any more."""
        if self._has_failed or self._at >= self.size:
            return b""
        failures, self._has_failed = 0, True
        while True:
            try:
                data, self._has_failed = self._read(size), False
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
        return APART_BYTES if self._returns >= APART_AFTER_RETURNS else NEAR_BYTES

    def _read(self, size: int) -> bytes:
        answer, ahead = self._answer, self._at - self._answer_at
        if -len(self._kept) <= ahead < 0:
            first = len(self._kept) + ahead
            self._at += len(data := bytes(self._kept[first : first + size]))
            return data
        if not answer or ahead < 0 or (ahead > self._near_bytes and self._has_ranges):
            self._returns += ahead < 0
            answer = self.connect()
        while self._answer_at < self._at:
            self._take(answer, min(self._at - self._answer_at, PIECE_BYTES))
        self._at += len(data := self._take(answer, size))
        self.is_read |= self._at >= self.size
        return data

    def _take(self, answer: HTTPResponse, size: int) -> bytes:
        """A camera may state a length too, but it never begins with the same bytes again."""
        at = self._answer_at
        if not (data := answer.read1(size)):
            raise OSError("its server's answer broke off")
        _check_same(data.startswith(self._head[at : at + len(data)]))
        if at == len(self._head) < PIECE_BYTES:
            self._head += data
        self._answer_at += len(data)
        self._kept += data
        del self._kept[: -2 * self._near_bytes]
        return data


def _check_same(is_same: bool) -> None:
    if not is_same:
        raise ValueError("it has changed on its server")


def web_file_of(container: InputContainer) -> WebFile | None:
    return file if isinstance(file := container.file and container.file.file, WebFile) else None


def size_of(container: InputContainer) -> int:
    """0 if it is not known."""
    return file.size if (file := web_file_of(container)) else max(container.size or 0, 0)
