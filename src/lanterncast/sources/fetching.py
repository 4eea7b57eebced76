"""Opening a URL with FFmpeg.

The TLS library in PyAV's wheel looks for the system's roots only where Red Hat keeps them, so it is told
where they are.
"""

import errno
import os
import ssl
from dataclasses import dataclass
from typing import cast
from urllib.parse import SplitResult, urlsplit

import av
from av.container import InputContainer

from lanterncast.sources.downloads import Downloads
from lanterncast.sources.hls import Hls, NoPlaylistError
from lanterncast.sources.timeline import HELD_S
from lanterncast.sources.web_file import Patience, WebFile, size_of

_WHEELS_ROOTS = "/etc/pki/tls/cert.pem"
_ROOTS = (_WHEELS_ROOTS, "/etc/ssl/certs/ca-certificates.crt", "/etc/ssl/cert.pem", "/etc/ssl/ca-bundle.pem")
_PERHAPS_A_PLAYLIST = (errno.EIO, av.error.ErrorType.INVALIDDATA.value)
"""What FFmpeg says of one whose parts it cannot fetch."""
LONG_FRAGMENT_S = 1
"""A live MP4 with longer ones is silent between them, so it is waited for as long as an opening."""


@dataclass
class _Timeout:
    """PyAV has no way to set another once a container is open, but takes this one's value at each `demux`."""

    seconds: float

    def __float__(self) -> float:
        return float(self.seconds)


def is_live_mp4(container: InputContainer) -> bool:
    return "mp4" in container.format.name.split(",") and not size_of(container)


def _split(url: str) -> SplitResult:
    try:
        place = urlsplit(url)
        _ = "@" in url and place.port
    except ValueError:  # Its text repeats a part of the address.
        raise ValueError("its address is malformed; in a password, write / as %2F, and so on") from None
    return place


class Fetcher:
    """One URL's connections, one after another."""

    def __init__(
        self, url: str, options: dict[str, str], timeout_s: tuple[float, float], patience: Patience
    ) -> None:
        """The timeouts are for opening and for reading. `patience` is for a film that breaks off."""
        self._patience = patience
        self._url, self._options, self._timeout_s = url, options, timeout_s
        self._roots = ssl.get_default_verify_paths().cafile or next(filter(os.path.isfile, _ROOTS), None)
        self._hls: Hls | None = None
        self._film: WebFile | None = None

    def open(self) -> InputContainer:
        place = _split(self._url)
        path, on_the_web = place.path.lower(), place.scheme in ("http", "https")
        if path.endswith(".mpd"):
            raise ValueError("DASH is not read; give the stream's HLS address")
        if self._film and self._film.is_read:  # Its next lap should not wait for two answers.
            return self._as_film()
        if not self._hls and not (on_the_web and path.endswith(".m3u8")):
            try:
                container = self._with_ffmpeg()
            except av.FFmpegError as error:
                if not (on_the_web and error.errno in _PERHAPS_A_PLAYLIST):
                    raise
            else:
                is_hls, size = container.format.name == "hls", size_of(container)
                if not (on_the_web and (is_hls or size)):
                    return container
                container.close()
                if not is_hls:
                    return self._as_film()
        is_a_guess = not (self._hls or path.endswith(".m3u8"))
        self._hls = self._hls or Hls(self._url, self._roots, self._timeout_s)
        try:
            return self._hls.open(self._options)
        except Exception as error:
            if is_a_guess or isinstance(error, NoPlaylistError):
                self._hls = None
            raise

    def close(self) -> None:
        if self._hls:
            self._hls.close()
        if self._film:
            self._film.close()

    def _as_film(self) -> InputContainer:
        """What only names other addresses, as SDP does, is left to FFmpeg and its rules for those."""
        downloads = Downloads(self._roots, self._timeout_s[1])
        film = self._film = WebFile(self._url, downloads, self._patience)
        try:
            film.connect()
            return av.open(film, "r", container_options=self._options | {"protocol_whitelist": "none"})
        except (av.FFmpegError, OSError):
            film.close()
            self._film = None
            return self._with_ffmpeg()

    def _with_ffmpeg(self) -> InputContainer:
        options = self._options | {"tls_verify": "1"}
        if self._url.startswith("rtsp"):
            options["rtsp_flags"] = "prefer_tcp"  # UDP does not cross NAT, a firewall or a tunnel.
        if self._roots:
            options["ca_file"] = self._roots
        open_s, read_s = self._timeout_s
        reading = _Timeout(read_s)
        container = av.open(self._url, container_options=options, timeout=(open_s, cast(float, reading)))
        read_so_far_s = (container.duration or 0) / av.time_base
        if is_live_mp4(container) and read_so_far_s > LONG_FRAGMENT_S:
            reading.seconds = open_s
        elif not (container.size or is_live_mp4(container)) and container.streams.audio:
            reading.seconds = max(read_s, HELD_S + 2)  # Its sender may hold the sound for the next slide.
        return container
