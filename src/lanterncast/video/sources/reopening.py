"""A second container on a source that is being read.

One container is one place in its source, and PyAV knows only the tracks that it had when it was opened. A
track that is stored elsewhere, or that begins later, therefore needs another.
"""

import io
from abc import ABC, abstractmethod
from collections.abc import Callable, Sequence
from functools import cache

import av
from av.container import InputContainer, OutputContainer
from av.stream import Stream

from lanterncast.video.sources.recent_bytes import RecentBytes
from lanterncast.video.sources.web_file import WebFile, is_finite, web_file_of

KEPT_BYTES = 2**23


class NewTracksError(ConnectionError):
    """Only a new connection can read them."""

    def __init__(self) -> None:
        super().__init__("its tracks have changed")


class Opener(ABC):
    """What a container calls for its parts, if it can also give a container for one of them."""

    @abstractmethod
    def alone(self, stream: Stream) -> InputContainer:
        """For the part that has this track, from where the first container began."""

    @abstractmethod
    def onward(self, stream: Stream) -> InputContainer:
        """The same, from about where it is now."""


class Tape:
    """A stream of bytes as a file for FFmpeg to read. Its last few are kept, for another to read again."""

    def __init__(self, read: Callable[[int], bytes], head: bytes = b"") -> None:
        self._read, self._head, self._kept = read, head, RecentBytes()
        self._first = self._next = 0
        """The places in the stream of this file's first byte and its next."""

    def read(self, size: int) -> bytes:
        kept = self._kept
        if self._head:
            data, self._head = self._head[:size], self._head[size:]
            return data
        if self._next == kept.end:
            kept.add(self._read(size), KEPT_BYTES)
        self._next = max(self._next, kept.first)
        data = kept.read(self._next, size)
        self._next += len(data)
        return data

    def from_byte(self, byte: int, head: bytes) -> "Tape":
        other = Tape(self._read, head)
        other._kept, other._next = self._kept, max(self._first + byte, self._kept.first)
        other._first = other._next - len(head)
        return other


def again(container: InputContainer) -> InputContainer:
    """From its start, for a file or a URL."""
    return _open(container, film.copy() if (film := web_file_of(container)) else container.name, {})


def can_go_back(container: InputContainer) -> bool:
    """Whether `onward` can begin at a byte that has been read."""
    return container.format.name != "hls" and bool(container.file or is_finite(container))


def alone(container: InputContainer, stream: Stream) -> InputContainer:
    """For a track that HLS has in a playlist of its own."""
    opener = container.io_open
    return opener.alone(stream) if isinstance(opener, Opener) else again(container)


def onward(container: InputContainer, stream: Stream, byte: int, studied_s: float) -> InputContainer:
    """From a packet of that stream that was just read, with the tracks that come within that time."""
    if isinstance(opener := container.io_open, Opener):
        return opener.onward(stream)
    head = _flv_head(stream) if "flv" in container.format.name else b""
    options = {"analyzeduration": str(max(round(studied_s * av.time_base), 1))}
    if isinstance(tape := container.file and container.file.file, Tape):
        return _open(container, tape.from_byte(byte, head), options)
    if film := web_file_of(container):
        return _open(container, Tape(film.copy(byte).read, head), options)
    rest = {"skip_initial_bytes": str(byte)} if container.size else {}
    if rest:
        return _open(container, Tape(_bytes_of(container, rest), head), options)
    return _open(container, container.name, options)


def _flv_head(stream: Stream) -> bytes:
    """Unlike MPEG-TS, FLV cannot be read without one."""
    with av.open(file := io.BytesIO(), "w", "flv", container_options={"flush_packets": "1"}) as muxer:
        muxer.add_stream_from_template(stream)
        muxer.start_encoding()
        return file.getvalue()


def _bytes_of(container: InputContainer, options: dict[str, str]) -> Callable[[int], bytes]:
    options = container.container_options | options
    read = av.open(
        container.name, "r", "data", container_options=options, timeout=container.read_timeout
    ).demux()
    return lambda size: next(map(bytes, read), b"")


def _open(container: InputContainer, source: str | Tape | WebFile, options: dict[str, str]) -> InputContainer:
    timeouts_s = container.open_timeout, container.read_timeout
    kind = container.format.name.partition(",")[0]
    return av.open(
        source, "r", kind, container_options=container.container_options | options, timeout=timeouts_s
    )


def has_more_streams(container: InputContainer, than: int) -> bool:
    """PyAV does not tell how many there now are. But it refuses to read one that there is not, and names the
    first such. So it is asked for the next, and for one that is far beyond."""
    _, stand_ins = _stand_ins(than + 256)
    try:
        next(container.demux(stand_ins[than], stand_ins[-1]))
    except ValueError as refusal:
        return str(than) not in str(refusal).split()
    return True


@cache
def _stand_ins(count: int) -> tuple[OutputContainer, Sequence[Stream]]:
    nowhere = av.open(io.BytesIO(), "w", "null")
    return nowhere, [nowhere.add_data_stream() for _ in range(count)]
