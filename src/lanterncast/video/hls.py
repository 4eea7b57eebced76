"""HLS: Python fetches the playlists and segments, and FFmpeg plays them.

FFmpeg cannot be told where the roots for a segment's certificate are, and it forgets at each connection what
it has played.

Invariant: no segment of a live playlist is played twice, and one is in hand when the one before it ends.
"""

import io
import threading
import time
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from urllib.error import HTTPError

import av
from av.container import InputContainer
from cryptography.hazmat.primitives import padding
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

from lanterncast.video import playlists
from lanterncast.video.boxes import made_whole
from lanterncast.video.downloads import Downloads, PiecesReader
from lanterncast.video.playlists import END, Role, edge_of

FIRST_SEGMENTS, LATER_SEGMENTS = 2, 3
"""How many new ones a live playlist must have to be joined, and joined again. FFmpeg begins three back."""
PATIENT_SEGMENTS = 4
"""A live playlist that has not grown for so long has stopped."""
MISSED_SEGMENTS = 3
"""So has one that lists so many in a row that cannot be had."""
POLL_S = 0.5
OPENING_TRIES = 3
MAX_PLAYLIST_BYTES = 32 * 2**20

_ANY_NAME = {"extension_picky": "0", "allowed_segment_extensions": "ALL"}
"""FFmpeg's rules for names keep a playlist from reading local files, which none can here."""
_ENCRYPTED = "crypto+"
_MISSING = "its segments cannot be fetched"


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
    joined_at: int = 0
    """Its `edge` when it was last joined."""


@dataclass
class _Track:
    """A playlist in one connection."""

    url: str
    place: int
    """In the order of opening. An address may be new at each connection."""
    role: Role
    text: str = ""
    """As FFmpeg last had it. It is empty if the track is left out, and FFmpeg then keeps asking for it."""
    live: _Live | None = None
    missed: int = 0
    """Segments in a row that could not be had."""


@dataclass
class _Connection:
    unplayable: dict[int, bool]
    """The places of the tracks at which earlier tries at opening it have failed, and whether that was for
    missing segments. Only those can be seen to come back."""
    roles: dict[str, Role] = field(default_factory=dict)
    tracks: dict[str, _Track] = field(default_factory=dict)
    """The first is the source's own address."""
    is_opening: bool = True
    last_asked: str = ""
    over: threading.Event = field(default_factory=threading.Event)
    cause: str | None = None
    """Why it is over, until FFmpeg has been told."""

    def end(self, cause: str) -> None:
        if not self.over.is_set():
            self.cause = cause
            self.over.set()

    def count(self, segment: str, has_come: bool) -> None:
        """FFmpeg would wait for ever for a live track's next segment."""
        for track in self.tracks.values():
            if segment in playlists.segments(track.text):
                track.missed = 0 if has_come else track.missed + 1
                if track.live and track.missed >= MISSED_SEGMENTS:
                    self.end(_MISSING)

    def joined(self, kind: str) -> list[_Track]:
        parts = (track for track in self.tracks.values() if track.url in self.roles)
        return [track for track in parts if track.text and track.role.kind == kind]

    def spare(self, url: str) -> list[_Track]:
        """The tracks that name it, if there is a picture without them."""
        naming = [track for track in self.tracks.values() if url in playlists.names(track.text)]
        return naming if any(track not in naming for track in self.joined("VIDEO")) else []

    def is_heard(self, track: _Track) -> bool:
        """Whether it is a sound that might be played."""
        role = track.role
        is_alone = all(each is track or each.role.group != role.group for each in self.joined("AUDIO"))
        return role.kind == "AUDIO" and (role.is_default or is_alone)


class Hls:
    """One source's connections, one after another."""

    def __init__(self, url: str, roots: str | None, timeout_s: tuple[float, float]) -> None:
        """The timeouts are for opening and for reading."""
        self._url, self._timeout_s, self._downloads = url, timeout_s, Downloads(roots, timeout_s[0])
        self._live: dict[int, _Live] = {}
        """By place."""
        self._now = _Connection({})

    def open(self, segment_options: dict[str, str]) -> InputContainer:
        """FFmpeg gives up on all tracks if the first segments of one fail, so that one is left out."""
        options = {"http_persistent": "0", "http_multiple": "0"} | _ANY_NAME
        options["seg_format_options"] = ":".join(map("=".join, segment_options.items()))
        unplayable: dict[int, bool] = {}
        self._downloads.timeout_s = self._timeout_s[0]
        while True:
            now = self._now = _Connection(unplayable)
            try:
                container = av.open(self._url, format="hls", container_options=options, io_open=self._open)
                break
            except (av.FFmpegError, OSError):
                if not (blamed := now.spare(now.last_asked)):
                    raise
                unplayable |= {track.place: track.missed > 0 for track in blamed}
                for track in now.tracks.values():
                    if track.live and now.over.is_set():  # It is not to blame, and has not been played.
                        track.live.wanted = track.live.joined_at
        now.is_opening, self._downloads.timeout_s = False, self._timeout_s[1]
        for track in now.tracks.values():
            is_away = not track.text and unplayable.get(track.place, True)
            if is_away and (now.is_heard(track) or not container.streams.video):
                threading.Thread(target=self._await, args=(track.url, now), daemon=True).start()
        return container

    def close(self) -> None:
        self._now.end("it is closed")

    def _await(self, url: str, now: _Connection) -> None:
        """FFmpeg takes no new track into a connection, so it is ended once the playlist could be joined."""
        edges: set[int] = set()
        while not now.over.wait(POLL_S):
            with suppress(OSError, ValueError, IndexError):
                edges.add(edge_of(text := self._playlist(url)))
                can_be_joined = not self._live if END in text else len(edges) > 1
                if can_be_joined and any(self._downloads.pieces(playlists.segments(text)[-1])):
                    now.end("a track that it lacked is back")

    def _open(self, url: str, flags: int, options: dict[str, str]) -> io.BytesIO | PiecesReader:
        now = self._now
        if now.over.is_set():
            cause, now.cause = now.cause, None
            if cause:  # PyAV keeps one error, and prints any more.
                raise ConnectionError(cause)
            return io.BytesIO()
        if track := now.tracks.get(url):
            if track.live:
                track.text = self._reloaded(url, track.live)
            return io.BytesIO(track.text.encode())
        if now.tracks and url not in now.roles:
            now.last_asked = url.removeprefix(_ENCRYPTED)
            return PiecesReader(made_whole(self._segment(url, options, now)))
        track = now.tracks[url] = _Track(url, len(now.tracks), now.roles.get(url, Role()))
        try:
            if track.place not in now.unplayable:
                track.text = self._join(track, self._first_playlist(url))
        except (OSError, ValueError):
            if url not in now.roles:  # Otherwise FFmpeg plays another.
                raise
        return io.BytesIO(track.text.encode())

    def _join(self, track: _Track, text: str) -> str:
        if roles := playlists.roles(text):
            self._now.roles = roles
            return text
        live = self._live.get(track.place)
        if END in text and live:
            raise ValueError("it has ended")
        if END in text:
            return text
        if live is None or edge_of(text) < live.edge:  # Its encoder has begun again.
            first = playlists.number(text, "MEDIA-SEQUENCE")
            live = self._live[track.place] = _Live(first + FIRST_SEGMENTS, -1, text, 0)
        live.grew_s, live.is_played = time.monotonic(), False
        live.wanted = min(live.wanted, edge_of(text) + LATER_SEGMENTS)  # An idle one's is only a guess.
        self._note(live, text)
        while live.edge < live.wanted:
            time.sleep(POLL_S)
            if edge_of(text := self._latest(track.url, live)) < live.edge or END in text:
                return self._join(track, text)
            self._note(live, text)
        track.live, live.joined_at, live.wanted = live, live.edge, live.edge + LATER_SEGMENTS
        return live.text

    def _reloaded(self, url: str, live: _Live) -> str:
        """One that comes from a stale cache counts as unchanged."""
        edge = live.edge
        self._note(live, self._latest(url, live))
        live.wanted, live.is_played = live.edge + LATER_SEGMENTS, True
        joined = [track.live for track in self._now.tracks.values() if track.live]
        if live is next(each for each in joined if each.is_played):
            for idle in (each for each in joined if not each.is_played):
                idle.wanted += live.edge - edge  # It has grown alike, and its new segments are stale too.
        return live.text

    def _note(self, live: _Live, text: str) -> None:
        now_s, edge = time.monotonic(), edge_of(text)
        if edge >= live.edge:
            live.grew_s, live.edge, live.text = now_s if edge > live.edge else live.grew_s, edge, text
        patience_s = PATIENT_SEGMENTS * max(playlists.number(live.text, "TARGETDURATION"), 1)
        if now_s - live.grew_s > patience_s and END not in live.text:
            raise TimeoutError("its playlist has stopped")

    def _first_playlist(self, url: str) -> str:
        """A variant is not left out for one bad answer."""
        for _ in range((OPENING_TRIES - 1) * (url in self._now.roles)):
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
        return playlists.made_absolute(data.decode(errors="replace"), place)

    def _segment(self, url: str, options: dict[str, str], now: _Connection) -> Iterator[bytes]:
        """Or a key. The options are those that FFmpeg would give its own protocols. One that cannot be had
        is passed over, unless the stream's own address fails too."""
        first, end = int(options.get("offset", 0)), int(options.get("end_offset", 0)) or None
        name = url.removeprefix(_ENCRYPTED)
        pieces = self._downloads.pieces(name, first, end)
        if url.startswith(_ENCRYPTED):
            pieces = _decrypted(pieces, bytes.fromhex(options["key"]), bytes.fromhex(options["iv"]))
        has_come = False
        try:
            for piece in pieces:
                has_come = has_come or bool(piece)
                yield piece
        except OSError:
            if now.is_opening and any(not now.is_heard(track) for track in now.spare(name)):
                now.end(_MISSING)
            else:
                self._playlist(self._url)
        now.count(name, has_come)


def _decrypted(pieces: Iterator[bytes], key: bytes, first_block: bytes) -> Iterator[bytes]:
    cipher = Cipher(algorithms.AES(key), modes.CBC(first_block)).decryptor()
    unpadder = padding.PKCS7(128).unpadder()
    for piece in pieces:
        yield unpadder.update(cipher.update(piece))
    with suppress(ValueError):  # It is missing, or damaged.
        yield unpadder.update(cipher.finalize()) + unpadder.finalize()
