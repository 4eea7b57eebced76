"""Opening a URL with FFmpeg.

The TLS library in PyAV's wheel looks for the system's roots only where Red Hat keeps them, so it is told
where they are.
"""

import errno
import os
import ssl
from contextlib import suppress
from dataclasses import dataclass
from typing import cast
from urllib.parse import SplitResult, urlsplit

import av
from av.container import InputContainer

from lanterncast.video.sources.downloads import Downloads
from lanterncast.video.sources.hls import Hls, NoPlaylistError
from lanterncast.video.sources.hls_tracks import Past
from lanterncast.video.sources.timeline import HELD_S, MAX_SKEW_S
from lanterncast.video.sources.web_file import Patience, WebFile, is_finite

_WHEELS_ROOTS = "/etc/pki/tls/cert.pem"
_ROOTS = (_WHEELS_ROOTS, "/etc/ssl/certs/ca-certificates.crt", "/etc/ssl/cert.pem", "/etc/ssl/ca-bundle.pem")
_PERHAPS_A_PLAYLIST = (errno.EIO, av.error.ErrorType.INVALIDDATA.value)
"""What FFmpeg says of one whose parts it cannot fetch."""
_PERHAPS_AN_INDEX_OUT_OF_REACH = (av.ExitError, av.InvalidDataError)
"""It has read through to one for too long, or has asked for a range in vain."""
LONGEST_FILM_S = 24 * 3600
"""Some formats have no way to state that they are endless, and state more than this."""
LONG_FRAGMENT_S = 1
"""A live MP4 with longer ones is silent between them, so it is waited for as long as an opening."""


@dataclass
class _Timeout:
    """PyAV has no way to set another once a container is open, but takes this one's value at each `demux`."""

    seconds: float

    def __float__(self) -> float:
        return float(self.seconds)


def is_live_mp4(container: InputContainer) -> bool:
    return "mp4" in container.format.name.split(",") and not is_finite(container)


def is_on_the_web(url: str) -> bool:
    return url.lower().startswith(("http://", "https://"))


def _states_its_end(container: InputContainer) -> bool:
    """FFmpeg gives a live MP4 the duration of the fragments that it has read, but counts no pictures there.
    A live feed that is made from a film may state the film's duration, but is seldom joined at its start."""
    if not 0 < (container.duration or 0) / av.time_base < LONGEST_FILM_S:
        return False
    is_counted = not is_live_mp4(container) or any(stream.frames for stream in container.streams)
    return is_counted and (container.start_time or 0) / av.time_base < MAX_SKEW_S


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
        self.past = Past()
        self._film: WebFile | None = None

    def open(self, from_s: float = 0) -> InputContainer:
        """The place bears only on HLS in which FFmpeg cannot seek."""
        path, on_the_web = _split(self._url).path.lower(), is_on_the_web(self._url)
        if path.endswith(".mpd"):
            raise ValueError("DASH is not read; give the stream's HLS address")
        if self._film and self._film.is_read and (film := self._as_film()):
            return film  # Its next lap should not wait for two answers.
        if not self._hls and not (on_the_web and path.endswith(".m3u8")):
            container = self._unless_a_playlist() if on_the_web else self._with_ffmpeg()
            if container:
                return container
        is_a_guess = not (self._hls or path.endswith(".m3u8"))
        self._hls = self._hls or Hls(self._url, self._roots, self._timeout_s, self.past)
        try:
            return self._hls.open(self._options, from_s)
        except Exception as error:
            if is_a_guess or isinstance(error, NoPlaylistError):
                self._hls = None
            raise

    def close(self) -> None:
        if self._hls:
            self._hls.close()
        if self._film:
            self._film.close()

    def _unless_a_playlist(self) -> InputContainer | None:
        """FFmpeg asks first, and keeps a live feed. A camera may take one client, so none is hung up on."""
        try:
            container = self._with_ffmpeg()
        except av.FFmpegError as error:
            if isinstance(error, _PERHAPS_AN_INDEX_OUT_OF_REACH) and (film := self._as_film()):
                return film
            if error.errno in _PERHAPS_A_PLAYLIST:
                return None
            raise
        if container.format.name == "hls":
            container.close()
            return None
        if is_finite(container):
            container.close()
            return self._as_film() or self._with_ffmpeg()
        if _states_its_end(container) and (film := self._as_film()):
            container.close()
            return film
        return container

    def _as_film(self) -> InputContainer | None:
        """If its server states its length, or it states its own duration. What only names other addresses,
        as SDP does, is left to FFmpeg and its rules for those."""
        last, film = (
            self._film,
            WebFile(self._url, Downloads(self._roots, self._timeout_s[1]), self._patience),
        )
        self._film = None
        with suppress(av.FFmpegError, OSError, ValueError):
            film.open(last)
            if film.size or not film.layout.is_fragmented:
                container = av.open(
                    film, "r", container_options=self._options | {"protocol_whitelist": "none"}
                )
                if film.size or _states_its_end(container):
                    self._film = film
                    return container
                container.close()
        film.close()
        return None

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
