"""What a `--video` names, and how each kind of it is opened."""

import contextlib
import ipaddress
import re
import socket
import time
import warnings
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any, NamedTuple
from urllib.parse import urlsplit

import av
from av.container import InputContainer
from av.stream import Stream

from lanterncast.model.errors import UserError
from lanterncast.video.sources.fetching import Fetcher
from lanterncast.video.sources.ingest import srt
from lanterncast.video.sources.ingest.door import Door, Sender
from lanterncast.video.sources.ingest.rtmp import RtmpDoor
from lanterncast.video.sources.ingest.srt_settings import Settings, read_settings
from lanterncast.video.sources.ingest.tcp import BareDoor
from lanterncast.video.sources.ingest.udp import UdpDoor
from lanterncast.video.sources.reopening import Tape
from lanterncast.video.sources.web_file import Patience

LISTEN = "listen:"
LISTEN_SCHEMES = ("rtmp", "srt", "tcp", "udp")
MIN_KEY_CHARACTERS = 10
OPEN_TIMEOUT_S = 10
READ_TIMEOUT_S = 3
FILM_TRIES = 3
UDP_SILENCE_S = 12
"""After so long a sender of datagrams has gone. ffmpeg sends nothing between two slides, for up to 10 s."""
SECOND_HEAD_END_PORTS = 100
"""A second head-end on the first one's machine listens so many ports higher."""

CAMERA_POLL_S = 0.005

_FOLLOW_TRACKS = {"merge_pmt_versions": "1"}
"""For MPEG-TS whose tracks move to other ids."""
_QUICK_START = _FOLLOW_TRACKS | {"analyzeduration": "1000000", "fpsprobesize": "0"}
_TIMEOUTS_S = OPEN_TIMEOUT_S, READ_TIMEOUT_S
_NON_BLOCKING = {"fflags": "+4"}
"""AVFMT_FLAG_NONBLOCK, which has no name there. No timeout can end a blocking read of a camera."""

warnings.filterwarnings("ignore", category=av.UnusedOptionWarning)  # A format is known only once it is open.

Packets = Iterator["av.Packet[Any]"]


class Endpoint(NamedTuple):
    scheme: str
    host: str
    port: int
    key: str
    """RTMP's stream key, or SRT's passphrase."""
    srt: Settings = Settings()

    @property
    def kind(self) -> socket.SocketKind:
        return socket.SOCK_DGRAM if self.scheme in ("srt", "udp") else socket.SOCK_STREAM


class Inlet:
    """One source's connections, one after another."""

    def __init__(self, video: str, patience: Patience = lambda _, failures: failures < FILM_TRIES) -> None:
        """`patience` is for a film on the web that breaks off."""
        self._video = video
        self._door: Door | None = None
        self._called: Sender | None = None
        self._fetcher = Fetcher(video, _FOLLOW_TRACKS, _TIMEOUTS_S, patience)
        self.past = self._fetcher.past

    @contextlib.contextmanager
    def connection(self, from_s: float = 0) -> Iterator[InputContainer]:
        with contextlib.ExitStack() as stack:
            if self._video.startswith(LISTEN):
                self._door = self._door or _door(endpoint(self._video))
                container = _read(stack.enter_context(self._door.next_sender()))
            elif self._video.startswith("srt:"):
                place = endpoint(self._video)
                self._called = srt.call(place.host, place.port, place.srt)
                stack.callback(self._called.hang_up)
                container = _read(self._called)
            elif "://" in self._video:
                stack.callback(self._fetcher.close)
                container = self._fetcher.open(from_s)
            else:
                container = _open_with_ffmpeg(self._video)
            with container:
                yield container

    def close(self) -> None:
        if self._door:
            self._door.close()
        if self._called:
            self._called.hang_up()


def packets(container: InputContainer, streams: Sequence[Stream]) -> Packets:
    """Until the end. A camera that gives none for `READ_TIMEOUT_S` raises TimeoutError."""
    heard_s = time.monotonic()
    while streams:
        try:
            for packet in container.demux(*streams):
                yield packet
                heard_s = time.monotonic()
            return
        except BlockingIOError:
            if time.monotonic() - heard_s > READ_TIMEOUT_S:
                raise TimeoutError("timed out") from None
            time.sleep(CAMERA_POLL_S)


def seconds(packet: "av.Packet[Any]", stamp: int) -> float:
    return float(stamp * (packet.time_base or 0))


def is_live(video: str | None) -> bool:
    return video is not None and ("://" in video or video.startswith(LISTEN) or _is_camera(video))


def name_of(video: str) -> str:
    """For the log. A URL's path may hold a password, unless it is only a film's name. So may what stands in
    the place of its host, if a password has a slash in it."""
    if not (url := re.fullmatch(r"(.*?://)([^/?#]*)(.*)", video, re.DOTALL)):
        return video
    scheme, authority, rest = url.groups()
    host = re.fullmatch(r"(\[.*\]|[\w.-]*)(:\d*)?", authority.rpartition("@")[2])
    if not host or (":" in authority and "@" in rest):
        return f"{scheme}..."
    path = re.match(r"/\w+" if video.startswith(LISTEN) else r"/[\w-]+\.(mp4|mkv|mov|webm)(?=$|\?)", rest)
    return scheme + host[0] + (path[0] if path else "")


def public_name(video: str | None) -> str:
    """For the page, which anyone may read. Any part of a URL's path may be a secret."""
    if video is None:
        return "the built-in picture"
    return "/".join(name_of(video).split("/")[:3]) if "://" in video else Path(video).name


def for_second_head_end(video: str) -> str:
    if not video.startswith(LISTEN):
        return video
    url, port = urlsplit(video.removeprefix(LISTEN)), endpoint(video).port + SECOND_HEAD_END_PORTS
    return video.replace(url.netloc, f"{url.netloc.rpartition(':')[0]}:{port}", 1)


def endpoint(video: str) -> Endpoint:
    """Of a source that listens, or one that is fetched by SRT. It raises a UserError for a malformed one."""
    try:
        url = urlsplit(video.removeprefix(LISTEN), allow_fragments=False)
        host, port = url.hostname, url.port
    except ValueError:
        host = port = None
    if not host or not port or url.scheme not in LISTEN_SCHEMES:
        form = f"{LISTEN}SCHEME://HOST:PORT, with rtmp, srt, tcp or udp as SCHEME"
        raise UserError(
            f"{name_of(video)}: expected {form if video.startswith(LISTEN) else 'srt://HOST:PORT'}"
        )
    if url.scheme != "srt":
        key = "/".join(video.split("/")[4:]) if url.scheme == "rtmp" else ""
        return Endpoint(url.scheme, host, port, key)
    try:
        settings = read_settings(url.query, listens=video.startswith(LISTEN))
    except ValueError as error:
        raise UserError(f"{name_of(video)}: {error}") from None
    return Endpoint("srt", host, port, settings.passphrase, settings)


def check_form(video: str) -> None:
    """What can be known on any machine. Raises a UserError."""
    if video.startswith((LISTEN, "srt:")):
        place = endpoint(video)
        if video.startswith(LISTEN) and len(place.key) < MIN_KEY_CHARACTERS and not _is_loopback(place.host):
            secret = f"{MIN_KEY_CHARACTERS} characters or more"
            raise UserError(
                f"{name_of(video)}: anyone could send video to it; listen on 127.0.0.1, or give a key of "
                f"{secret}, as in rtmp://HOST:PORT/live/KEY or srt://HOST:PORT?passphrase=KEY"
            )


def check_here(video: str) -> None:
    """Raises a UserError if this machine lacks the library, or cannot listen there."""
    try:
        if video.removeprefix(LISTEN).startswith("srt:"):
            srt.library()
        if video.startswith(LISTEN):
            _bound(endpoint(video)).close()
    except OSError as error:
        raise UserError(f"{name_of(video)}: {error.strerror}") from error


def cause_of(error: Exception) -> str:
    return "timed out" if isinstance(error, av.ExitError) else str(getattr(error, "strerror", None) or error)


def _is_camera(video: str) -> bool:
    return video.startswith(("/dev/video", "/dev/v4l/"))


def _is_loopback(host: str) -> bool:
    try:
        addresses = socket.getaddrinfo(host, None)
    except (OSError, UnicodeError):
        return False
    return all(ipaddress.ip_address(address[0]).is_loopback for *_, address in addresses)


def _bound(place: Endpoint) -> socket.socket:
    family, _, _, _, address = socket.getaddrinfo(place.host, place.port, type=place.kind)[0]
    with socket.socket(family, place.kind) as bound:
        bound.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, place.kind == socket.SOCK_STREAM)
        bound.bind(address)
        if place.kind == socket.SOCK_STREAM:
            bound.listen()
        return bound.dup()


def _door(place: Endpoint) -> Door:
    if place.scheme == "srt":
        return srt.SrtDoor(place.host, place.port, place.srt)
    if place.scheme == "udp":
        return UdpDoor(_bound(place), UDP_SILENCE_S)
    if place.scheme == "tcp":
        return BareDoor(_bound(place))
    return RtmpDoor(_bound(place), place.key or None)


def _read(sender: Sender) -> InputContainer:
    return av.open(Tape(sender.read), "r", sender.format, container_options=_QUICK_START)


def _open_with_ffmpeg(video: str) -> InputContainer:
    if _is_camera(video):
        return av.open(video, format="v4l2", container_options=_NON_BLOCKING, timeout=_TIMEOUTS_S)
    if Path(video).exists() and not Path(video).is_file():
        raise ValueError("not a regular file")
    return av.open(f"file:{video}", container_options=_FOLLOW_TRACKS)
