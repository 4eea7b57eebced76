"""HLS: Python fetches the playlists and segments, and FFmpeg plays them.

FFmpeg cannot be told where the roots for a segment's certificate are, and it forgets at each connection what
it has played.

Invariant: no segment of a live playlist is played twice, and one is in hand when the one before it ends.
"""

import io
import re
import threading
import time
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass
from urllib.error import HTTPError
from urllib.parse import urljoin

import av
from av.container import InputContainer
from cryptography.hazmat.primitives import padding
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

from lanterncast.video.boxes import made_whole
from lanterncast.video.downloads import Downloads, PiecesReader

FIRST_SEGMENTS, LATER_SEGMENTS = 2, 3
"""How many new ones a live playlist must have to be joined, and joined again. FFmpeg begins three back."""
PATIENT_SEGMENTS = 4
"""A live playlist that has not grown for so long has stopped."""
POLL_S = 0.5
OPENING_TRIES = 3
MAX_PLAYLIST_BYTES = 32 * 2**20

_NAMES = re.compile(r'^[^#\s].*?(?=\s*$)|(?<=URI=")[^"]+', re.MULTILINE)
_SOUNDS = re.compile(r'^#EXT-X-MEDIA:(?=.*TYPE=AUDIO).*URI="([^"]+)', re.MULTILINE)
_ANY_NAME = {"extension_picky": "0", "allowed_segment_extensions": "ALL"}
"""FFmpeg's rules for names keep a playlist from reading local files, which none can here."""
_ENCRYPTED = "crypto+"


class NoPlaylistError(ValueError):
    pass


@dataclass
class _Live:
    """What is known of a playlist that has been seen without an end."""

    wanted: int
    """Its `edge` from which it may be joined."""
    edge: int
    """The number that its next segment will have."""
    text: str
    grew_s: float
    is_played: bool = False


class Hls:
    """One source's connections, one after another."""

    def __init__(self, url: str, roots: str | None, timeout_s: tuple[float, float]) -> None:
        """The timeouts are for opening and for reading."""
        self._url, self._timeout_s, self._downloads = url, timeout_s, Downloads(roots, timeout_s[0])
        self._variants: dict[str, bool] = {}
        """Whether each is left out of this connection. FFmpeg keeps asking for those."""
        self._live: dict[int, _Live] = {}
        """By the order in which they are opened, since an address may be new at each connection."""
        self._joined: dict[str, _Live | None] = {}
        """This connection's playlists, by address."""
        self._sounds: list[str] = []
        self._pictures: list[tuple[int, set[str]]] = []
        """The variants that this connection has joined: the place of each, and what it names."""
        self._unplayable: set[int] = set()
        self._probed: str | None = None
        """While it opens, the segment that FFmpeg last asked for."""
        self._is_outdated = threading.Event()
        """A track that this connection lacks has come back, or the connection is over."""

    def open(self, segment_options: dict[str, str]) -> InputContainer:
        """FFmpeg gives up on all variants if the first segment of one fails, so that one is left out."""
        self._is_outdated, self._unplayable = threading.Event(), set()
        options = {"http_persistent": "0", "http_multiple": "0"} | _ANY_NAME
        options["seg_format_options"] = ":".join(map("=".join, segment_options.items()))
        while True:
            self._joined, self._variants, self._downloads.timeout_s = {}, {}, self._timeout_s[0]
            self._pictures, self._probed = [], ""
            try:
                container = av.open(self._url, format="hls", container_options=options, io_open=self._open)
                break
            except (av.FFmpegError, OSError):
                blamed = {place for place, names in self._pictures if self._probed in names}
                if not 0 < len(blamed) < len(self._pictures):
                    raise
                self._unplayable |= blamed
        self._probed = None
        self._downloads.timeout_s = self._timeout_s[1]
        for url, is_left_out in self._variants.items():
            if is_left_out and (url in self._sounds or not container.streams.video):
                threading.Thread(target=self._await, args=(url, self._is_outdated), daemon=True).start()
        return container

    def close(self) -> None:
        self._is_outdated.set()

    def _await(self, url: str, is_outdated: threading.Event) -> None:
        """FFmpeg takes no new track into a connection, so it is ended once the playlist could be joined."""
        edges: set[int] = set()
        while not is_outdated.wait(POLL_S):
            with suppress(OSError, ValueError):
                edges.add(_edge(text := self._playlist(url)))
                if not self._live if "#EXT-X-ENDLIST" in text else len(edges) > 1:
                    is_outdated.set()

    def _open(self, url: str, flags: int, options: dict[str, str]) -> io.BytesIO | PiecesReader:
        if self._is_outdated.is_set():
            raise ValueError("a track that it lacked is back")
        if live := self._joined.get(url):
            return io.BytesIO(self._reloaded(url, live).encode())
        if self._joined and url not in self._variants:
            self._probed = None if self._probed is None else url.removeprefix(_ENCRYPTED)
            return PiecesReader(made_whole(self._segment(url, options)))
        self._joined[url] = None
        if self._variants.get(url) or (place := len(self._joined)) in self._unplayable:
            self._variants[url] = True
            return io.BytesIO()
        try:
            text = self._join(url, self._first_playlist(url))
        except (OSError, ValueError):
            if url not in self._variants:
                raise
            self._variants[url] = True
            return io.BytesIO()  # FFmpeg plays another.
        if url in self._variants and url not in self._sounds:
            self._pictures.append((place, set(_NAMES.findall(text))))
        return io.BytesIO(text.encode())

    def _join(self, url: str, text: str) -> str:
        if "#EXT-X-STREAM-INF" in text:
            self._variants, self._sounds = dict.fromkeys(_NAMES.findall(text), False), _SOUNDS.findall(text)
            return text
        live = self._live.get(place := len(self._joined))
        if "#EXT-X-ENDLIST" in text and live:
            raise ValueError("it has ended")
        if "#EXT-X-ENDLIST" in text:
            return text
        if live is None or _edge(text) < live.edge:  # Its encoder has begun again.
            first = _number(text, "MEDIA-SEQUENCE")
            live = self._live[place] = _Live(first + FIRST_SEGMENTS, -1, text, 0)
        live.grew_s, live.is_played = time.monotonic(), False
        live.wanted = min(live.wanted, _edge(text) + LATER_SEGMENTS)  # An idle one's is only a guess.
        self._note(live, text)
        while live.edge < live.wanted:
            time.sleep(POLL_S)
            if _edge(text := self._latest(url, live)) < live.edge or "#EXT-X-ENDLIST" in text:
                return self._join(url, text)
            self._note(live, text)
        self._joined[url], live.wanted = live, live.edge + LATER_SEGMENTS
        return live.text

    def _reloaded(self, url: str, live: _Live) -> str:
        """One that comes from a stale cache counts as unchanged."""
        edge = live.edge
        self._note(live, self._latest(url, live))
        live.wanted, live.is_played = live.edge + LATER_SEGMENTS, True
        if live is next(each for each in self._joined.values() if each and each.is_played):
            for idle in (each for each in self._joined.values() if each and not each.is_played):
                idle.wanted += live.edge - edge  # It has grown alike, and its new segments are stale too.
        return live.text

    def _note(self, live: _Live, text: str) -> None:
        now_s, edge = time.monotonic(), _edge(text)
        if edge >= live.edge:
            live.grew_s, live.edge, live.text = now_s if edge > live.edge else live.grew_s, edge, text
        patience_s = PATIENT_SEGMENTS * max(_number(live.text, "TARGETDURATION"), 1)
        if now_s - live.grew_s > patience_s and "#EXT-X-ENDLIST" not in live.text:
            raise TimeoutError("its playlist has stopped")

    def _first_playlist(self, url: str) -> str:
        """A variant is not left out for one bad answer."""
        for _ in range((OPENING_TRIES - 1) * (url in self._variants)):
            with suppress(HTTPError, ConnectionError):
                return self._playlist(url)
            time.sleep(POLL_S)
        return self._playlist(url)

    def _latest(self, url: str, live: _Live) -> str:
        """One that fails counts as unchanged."""
        try:
            return self._playlist(url)
        except (OSError, NoPlaylistError):
            return live.text

    def _playlist(self, url: str) -> str:
        """Its names are made absolute, since FFmpeg does not learn of redirects."""
        place, data = self._downloads.whole(url, b"#EXTM3U", MAX_PLAYLIST_BYTES)
        if data is None:
            raise NoPlaylistError("it is neither a video nor an HLS playlist")
        return _NAMES.sub(lambda name: urljoin(place, name[0]), data.decode(errors="replace"))

    def _segment(self, url: str, options: dict[str, str]) -> Iterator[bytes]:
        """Or a key. The options are those that FFmpeg would give its own protocols. One that cannot be had
        is passed over, unless the stream's own address fails too."""
        first, end = int(options.get("offset", 0)), int(options.get("end_offset", 0)) or None
        pieces = self._downloads.pieces(url.removeprefix(_ENCRYPTED), first, end)
        if url.startswith(_ENCRYPTED):
            pieces = _decrypted(pieces, bytes.fromhex(options["key"]), bytes.fromhex(options["iv"]))
        try:
            yield from pieces
        except OSError:
            if self._probed is not None and len(self._pictures) > 1:
                raise
            self._playlist(self._url)


def _number(text: str, tag: str) -> int:
    found = re.search(rf"#EXT-X-{tag}:\s*(\d+)", text)
    return int(found[1]) if found else 0


def _edge(text: str) -> int:
    return _number(text, "MEDIA-SEQUENCE") + text.count("#EXTINF")


def _decrypted(pieces: Iterator[bytes], key: bytes, first_block: bytes) -> Iterator[bytes]:
    cipher = Cipher(algorithms.AES(key), modes.CBC(first_block)).decryptor()
    unpadder = padding.PKCS7(128).unpadder()
    for piece in pieces:
        yield unpadder.update(cipher.update(piece))
    with suppress(ValueError):  # It is missing, or damaged.
        yield unpadder.update(cipher.finalize()) + unpadder.finalize()
