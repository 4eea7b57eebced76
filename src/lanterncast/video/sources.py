"""Where the pictures come from: the built-in picture, a file, a camera, a URL, or a program that connects."""

import contextlib
import ipaddress
import logging
import re
import socket
import threading
import time
from collections import deque
from collections.abc import Generator
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Protocol
from urllib.parse import urlsplit

import av
from av.container import InputContainer

from lanterncast.model.errors import UserError
from lanterncast.video.media import Moment, moments, video_stream
from lanterncast.video.pattern import Pattern, slate
from lanterncast.video.picture import PICTURES_PER_S
from lanterncast.video.sizes import Size

LISTEN = "listen:"
LISTEN_SCHEMES = ("rtmp", "tcp", "udp")
OPEN_TIMEOUT_S = 10
READ_TIMEOUT_S = 3
RETRY_S = 0.2
BUFFER_MOMENTS = PICTURES_PER_S
READ_AHEAD_MOMENTS = PICTURES_PER_S // 2
SLATE_AFTER_TICKS = PICTURES_PER_S

log = logging.getLogger(__name__)


class Source(Protocol):
    has_sound: bool

    def moment(self, tick: int) -> Moment: ...

    def close(self) -> None: ...


def is_live(video: str | None) -> bool:
    return video is not None and ("://" in video or video.startswith(LISTEN) or _is_camera(video))


def open_source(video: str | None, size: Size) -> Source:
    if video is None:
        return _PatternSource(size)
    return _LiveSource(video, size) if is_live(video) else FileSource(video, size)


def check_source(video: str | None) -> None:
    """Raises a UserError unless a picture can be read from it, or its port is free."""
    if video is None:
        return
    if video.startswith(LISTEN):
        return _check_listening(video)
    try:
        with _open(video) as container:
            if video_stream(container) is None:
                raise UserError(f"{_name(video)}: has no video")
            if next(moments(container, Size(160, 90)), None) is None:
                raise UserError(f"{_name(video)}: no picture in it can be decoded")
    except (av.FFmpegError, ValueError) as error:
        raise UserError(f"{_name(video)}: cannot be read as video: {_cause(error)}") from error


class _PatternSource:
    has_sound = False

    def __init__(self, size: Size) -> None:
        self._pattern = Pattern(size)

    def moment(self, tick: int) -> Moment:
        return Moment(self._pattern.draw(tick), None)

    def close(self) -> None:
        pass


class FileSource:
    """Plays in a loop, from near where it would be had it played since tick 0. A thread reads ahead."""

    def __init__(self, path: str, size: Size) -> None:
        self._path, self._size = path, size
        with _open(path) as container:
            self.has_sound = bool(container.streams.audio)
            self.seconds = (container.duration or 0) / av.time_base
        self._reader = ThreadPoolExecutor(1, "source")
        self._ahead: deque[Future[Moment | None]] = deque()
        self._laps: Generator[Moment | None, None, None] | None = None

    def moment(self, tick: int) -> Moment:
        self._laps = self._laps or self._loop(tick // PICTURES_PER_S % self.seconds if self.seconds else 0)
        while len(self._ahead) < READ_AHEAD_MOMENTS:
            self._ahead.append(self._reader.submit(self._laps.__next__))
        return self._ahead.popleft().result() or Moment(slate(self._size, tick), None)

    def close(self) -> None:
        self._reader.shutdown(cancel_futures=True)
        if self._laps:
            self._laps.close()

    def _loop(self, start_s: float) -> Generator[Moment | None, None, None]:
        """Damage ends a lap early. Yields None while the file gives nothing, as when it has been removed."""
        while True:
            moment = None
            with contextlib.suppress(av.FFmpegError, ValueError), _open(self._path) as container:
                if start_s:
                    container.seek((container.start_time or 0) + int(start_s * av.time_base))
                for moment in moments(container, self._size):
                    yield moment
            if moment is None and not start_s:
                yield None
            start_s = 0


class _LiveSource:
    """A thread reads, and reconnects for ever. While nothing comes, the last picture holds, then a slate."""

    has_sound = True  # the next connection may have some

    def __init__(self, video: str, size: Size) -> None:
        self._video, self._size = video, size
        self._waiting: deque[Moment] = deque()
        self._changed = threading.Condition()
        self._closed = False
        self._last: Moment | None = None
        self._last_tick = 0
        threading.Thread(target=self._keep_reading, name="source", daemon=True).start()

    def moment(self, tick: int) -> Moment:
        with self._changed:
            if self._waiting:
                self._last, self._last_tick = self._waiting.popleft(), tick
                self._changed.notify()
                return self._last
        if self._last and tick - self._last_tick < SLATE_AFTER_TICKS:
            return Moment(self._last.picture, None)
        return Moment(slate(self._size, tick), None)

    def close(self) -> None:
        with self._changed:
            self._closed = True
            self._changed.notify()

    def _keep_reading(self) -> None:
        reported = ""
        while not self._closed:
            cause = "it ended"
            try:
                with _open(self._video) as container:
                    log.info("video from %s has started", _name(self._video))
                    reported = ""
                    for moment in moments(container, self._size):
                        if not self._offer(moment):
                            return
            except Exception as error:  # whatever a sender does, the next one must find us listening
                cause = _cause(error)
            if cause != reported:
                log.warning(
                    "no video from %s (%s); showing a slate until it returns", _name(self._video), cause
                )
                reported = cause
            time.sleep(RETRY_S)

    def _offer(self, moment: Moment) -> bool:
        with self._changed:
            if self._video.startswith(("http://", "https://")):  # it comes as fast as we read
                self._changed.wait_for(lambda: self._closed or len(self._waiting) < BUFFER_MOMENTS)
            elif len(self._waiting) >= BUFFER_MOMENTS:
                for _ in range(BUFFER_MOMENTS // 2):
                    self._waiting.popleft()
            self._waiting.append(moment)
            return not self._closed


def _open(video: str) -> InputContainer:
    if video.startswith(LISTEN):
        url, timeout_us = video.removeprefix(LISTEN), str(READ_TIMEOUT_S * 1_000_000)
        options = {"analyzeduration": "1000000", "fpsprobesize": "0", "rw_timeout": timeout_us}
        if url.startswith("udp:"):
            options |= {
                "timeout": timeout_us,
                "localaddr": urlsplit(url).hostname or "",
                "overrun_nonfatal": "1",
            }
        else:
            options["listen"] = "1"
        return av.open(url, container_options=options, timeout=(None, READ_TIMEOUT_S))
    if _is_camera(video):
        return av.open(video, format="v4l2")
    if is_live(video):
        return av.open(video, timeout=(OPEN_TIMEOUT_S, READ_TIMEOUT_S))
    if Path(video).exists() and not Path(video).is_file():
        raise ValueError("not a regular file")
    return av.open(f"file:{video}")


def _check_listening(video: str) -> None:
    try:
        url = urlsplit(video.removeprefix(LISTEN))
        host, port = url.hostname, url.port
    except ValueError:
        host = port = None
    if not host or not port or url.scheme not in LISTEN_SCHEMES:
        raise UserError(f"{video}: expected listen:SCHEME://127.0.0.1:PORT, with rtmp, tcp or udp as SCHEME")
    kind = socket.SOCK_DGRAM if url.scheme == "udp" else socket.SOCK_STREAM
    try:
        family, _, _, _, address = socket.getaddrinfo(host, port, type=kind)[0]
        if not ipaddress.ip_address(address[0]).is_loopback:
            raise UserError(
                f"{video}: anyone could send video to it; listen on 127.0.0.1 and use an SSH tunnel"
            )
        with socket.socket(family, kind) as probe:
            probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, kind == socket.SOCK_STREAM)
            probe.bind(address)
    except OSError as error:
        raise UserError(f"{video}: {error.strerror}") from error


def _is_camera(video: str) -> bool:
    return video.startswith(("/dev/video", "/dev/v4l/"))


def _name(video: str) -> str:
    """Without a URL's password or query, which may be secret."""
    return re.sub(r"(?<=://)[^/]*@|\?.*", "", video) if "://" in video else video


def _cause(error: Exception) -> str:
    return "timed out" if isinstance(error, av.ExitError) else str(getattr(error, "strerror", None) or error)
