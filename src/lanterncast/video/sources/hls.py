"""HLS: Python fetches the playlists and segments, and FFmpeg plays them.

FFmpeg cannot be told where the roots for a segment's certificate are, and it forgets at each connection what
it has played.

Invariant: no segment of a live playlist is played twice, and one is in hand when the one before it ends.
"""

import copy
import io
import math
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import partial
from typing import Any
from urllib.error import HTTPError

import av
from av.container import InputContainer
from av.stream import Stream
from cryptography.hazmat.primitives import padding
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

from lanterncast.video.sources import playlists
from lanterncast.video.sources.downloads import Downloads, PiecesReader
from lanterncast.video.sources.hls_places import Offsets, Segment, labelled
from lanterncast.video.sources.hls_tracks import MISSING, Connection, Live, Past, Track
from lanterncast.video.sources.playlists import Role, edge_of, is_ended, segment_s
from lanterncast.video.sources.reopening import Opener
from lanterncast.video.sources.segments import is_media, made_whole

FIRST_SEGMENTS, LATER_SEGMENTS = 2, 3
"""How many new ones a live playlist must have to be joined, and joined again. FFmpeg begins three back."""
PATIENT_SEGMENTS = 4
"""A live playlist that has not grown for so long has stopped."""
KEPT_SEGMENTS = 2000
"""Of a live playlist. Some list days of them, and going through those at each reload holds up the air."""
POLL_S = 0.5
OPENING_TRIES = 3
MAX_PLAYLIST_BYTES = 32 * 2**20
KEY_BYTES, MAX_TEXT_KEY_BYTES = 16, 66
"""FFmpeg takes a key's first 16 bytes, so a line of hex digits serves as one."""

_ANY_NAME = {"extension_picky": "0", "allowed_segment_extensions": "ALL"}
"""FFmpeg's rules for names keep a playlist from reading local files, which none can here."""
_ENCRYPTED = "crypto+"


class NoPlaylistError(ValueError):
    pass


class Hls(Opener):
    """One source's connections, one after another."""

    def __init__(
        self, url: str, roots: str | None, timeout_s: tuple[float, float], past: Past | None = None
    ) -> None:
        """The timeouts are for opening and for reading."""
        self._past, self._has_ended = past or Past(), False
        self._url, self._timeout_s, self._downloads = url, timeout_s, Downloads(roots, timeout_s[0])
        self._live: dict[int, Live] = {}
        """By place."""
        self._now = Connection({})
        self._options: dict[str, str] = {}
        self._first_texts: dict[str, str] = {}
        """What a second container is given for its playlist at first."""
        self._offsets = Offsets()
        self._only: Track | None = None
        """A second container has a copy of this object, with offsets of its own, for that one track."""

    def open(self, segment_options: dict[str, str], from_s: float = 0) -> InputContainer:
        """FFmpeg gives up on all tracks if the first segments of one fail, so that one is left out."""
        options = {"http_persistent": "0", "http_multiple": "0"} | _ANY_NAME
        options["seg_format_options"] = ":".join(map("=".join, segment_options.items()))
        self._options = options
        unplayable: dict[int, bool] = {}
        self._downloads.timeout_s = self._timeout_s[0]
        while True:
            now = self._now = Connection(unplayable, from_s)
            self._offsets = Offsets()
            try:
                container = av.open(self._url, format="hls", container_options=options, io_open=self)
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

    def into_s(self, stream: Stream) -> float | None:
        """How far into that track `from_s` is. None if a stamp names one place, so that FFmpeg can seek."""
        return self._track_of(stream).into_s

    def alone(self, stream: Stream) -> InputContainer:
        track = self._track_of(stream)
        track.ends_s = -math.inf
        return self._from_segment(track, track.first, 1)

    def onward(self, stream: Stream) -> InputContainer:
        track = self._track_of(stream)
        return self._from_segment(track, track.first + track.asked - 1, segment_s(track.text) * av.time_base)

    def _track_of(self, stream: Stream) -> Track:
        now = self._now
        return self._only or now.tracks[now.opened[stream.id + 1 if now.roles else 0]]

    def _from_segment(self, track: Track, number: int, studied_us: int) -> InputContainer:
        track.first, track.asked = number, 0
        self._first_texts[track.url] = playlists.newest(track.text, max(edge_of(track.text) - number, 1))
        options = self._options | {"live_start_index": "0", "analyzeduration": str(studied_us)}
        second = copy.copy(self)
        second._offsets, second._only = Offsets(), track
        return av.open(track.url, format="hls", container_options=options, io_open=second)

    def segment_at(self, stream: Stream, byte: int) -> Segment | None:
        """Of the pictures of a live playlist."""
        track = self._track_of(stream)
        number = self._offsets.segment_at(track.place, byte)
        return None if number is None else Segment(number, edge_of(track.text), segment_s(track.text))

    def _await(self, url: str, now: Connection) -> None:
        """FFmpeg takes no new track into a connection, so it is ended once the playlist could be joined."""
        edges: set[int] = set()
        while not now.over.wait(POLL_S):
            with suppress(OSError, ValueError, IndexError):
                edges.add(edge_of(text := self._playlist(url)))
                can_be_joined = not self._live if is_ended(text) else len(edges) > 1
                if can_be_joined and any(self._downloads.pieces(playlists.segments(text)[-1])):
                    now.end("a track that it lacked is back")

    def __call__(self, url: str, flags: int, options: dict[str, str]) -> io.BytesIO | PiecesReader:
        """FFmpeg asks for a playlist, a segment or a key."""
        now = self._now
        if now.over.is_set():
            cause, now.cause = now.cause, None
            if cause:  # PyAV keeps one error, and prints any more.
                raise ConnectionError(cause)
            return io.BytesIO()
        if now.is_opening and not now.last_asked and (url in now.roles or not now.tracks):
            now.opened.append(url)
        if text := self._first_texts.pop(url, ""):
            return _given(text, now.tracks[url])
        if track := now.tracks.get(url):
            if track.live:
                track.text = self._reloaded(url, track.live)
            return _given(track.text, track)
        if now.tracks and url not in now.roles:
            return PiecesReader(self._offsets.counted(url, partial(self._asked_for, options=options)))
        track = now.tracks[url] = Track(url, len(now.tracks), now.roles.get(url, Role()))
        try:
            if track.place not in now.unplayable:
                track.text = self._join(track, self._first_playlist(url))
                listed_from = playlists.number(track.text, "MEDIA-SEQUENCE")
                track.first = max(listed_from, edge_of(track.text) - LATER_SEGMENTS if track.live else 0)
        except (OSError, ValueError):
            if url not in now.roles:  # Otherwise FFmpeg plays another.
                raise
        return _given(track.text, track)

    def _asked_for(self, url: str, options: dict[str, str]) -> Iterator[bytes]:
        now = self._now
        name = now.last_asked = url.removeprefix(_ENCRYPTED)
        pieces, owners = self._segment(url, options, now), now.owners(name)
        for owner in owners:
            owner.asked += 1
            if owner.live:
                owner.ask(name, time.monotonic())
        if any(playlists.has(track.text, "MAP") for track in owners):
            pieces = made_whole(pieces)
        return now.counted(pieces, owners)

    def _join(self, track: Track, text: str) -> str:
        if roles := playlists.roles(text):
            self._now.roles = roles
            return text
        live = self._live.get(track.place)
        if is_ended(text) and (live or (self._past.was_live and not self._live)):
            self._has_ended = True
            raise ValueError("it has ended")
        if is_ended(text) and playlists.has_steps(text):
            text, track.into_s = playlists.from_time(text, self._now.from_s)
        if is_ended(text):
            return text
        if live is None or edge_of(text) < live.edge:  # Its encoder has begun again.
            self._past.was_live = True
            self._past.has_grown |= live is not None or self._has_ended
            first = playlists.number(text, "MEDIA-SEQUENCE")
            live = self._live[track.place] = Live(first + FIRST_SEGMENTS, -1, text, 0)
        live.grew_s, live.is_played = time.monotonic(), False
        live.wanted = min(live.wanted, edge_of(text) + LATER_SEGMENTS)  # An idle one's is only a guess.
        self._note(live, text)
        while live.edge < live.wanted:
            time.sleep(POLL_S)
            if edge_of(text := self._latest(track.url, live)) < live.edge or is_ended(text):
                return self._join(track, text)
            self._note(live, text)
        track.live, live.joined_at, live.wanted = live, live.edge, live.edge + LATER_SEGMENTS
        return live.text

    def _reloaded(self, url: str, live: Live) -> str:
        """One that comes from a stale cache counts as unchanged."""
        edge = live.edge
        self._note(live, self._latest(url, live))
        live.wanted, live.is_played = live.edge + LATER_SEGMENTS, True
        joined = [track.live for track in self._now.tracks.values() if track.live]
        if live is next(each for each in joined if each.is_played):
            for idle in (each for each in joined if not each.is_played):
                idle.wanted += live.edge - edge  # It has grown alike, and its new segments are stale too.
        return live.text

    def _note(self, live: Live, text: str) -> None:
        now_s, edge = time.monotonic(), edge_of(text)
        self._past.has_grown |= edge > live.edge >= 0
        if edge >= live.edge:
            live.grew_s, live.edge, live.text = now_s if edge > live.edge else live.grew_s, edge, text
        patience_s = PATIENT_SEGMENTS * segment_s(live.text)
        if now_s - live.grew_s > patience_s and not is_ended(live.text):
            raise TimeoutError("its playlist has stopped")

    def _first_playlist(self, url: str) -> str:
        """A variant is not left out for one bad answer."""
        for _ in range((OPENING_TRIES - 1) * (url in self._now.roles)):
            with suppress(HTTPError, ConnectionError):
                return self._playlist(url)
            time.sleep(POLL_S)
        return self._playlist(url)

    def _latest(self, url: str, live: Live) -> str:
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
        text = data.decode(errors="replace")
        text = playlists.tidied(text if is_ended(text) else playlists.newest(text, KEPT_SEGMENTS))
        return playlists.without_gaps(playlists.made_absolute(text, place))

    def _segment(self, url: str, options: dict[str, str], now: Connection) -> Iterator[bytes]:
        """Or a key. The options are those that FFmpeg would give its own protocols. One that cannot be had
        is passed over, unless the stream's own address fails too."""
        if playlists.is_gap(url):
            return
        first, end = int(options.get("offset", 0)), int(options.get("end_offset", 0)) or None
        name = url.removeprefix(_ENCRYPTED)
        is_key = any(name in playlists.keys(track.text) for track in now.tracks.values())
        decrypted: Callable[[Iterator[bytes]], Iterator[bytes]] = iter
        if url.startswith(_ENCRYPTED):
            decrypted = partial(
                _decrypted, key=bytes.fromhex(options["key"]), first_block=bytes.fromhex(options["iv"])
            )

        def is_it(head: bytes, is_all: bool) -> bool:
            if is_key:
                return is_all and (
                    len(head) == KEY_BYTES or (len(head) <= MAX_TEXT_KEY_BYTES and self._is_up())
                )
            return is_media(b"".join(decrypted(iter([head]))), is_all)

        pieces = decrypted(
            self._downloads.pieces(name, first, end, partial(self._may_come, name, now), is_it)
        )
        try:
            yield from pieces
        except OSError:
            if now.is_opening and any(not now.is_heard(track) for track in now.spare(name)):
                now.end(MISSING)
            else:
                self._playlist(self._url)

    def _may_come(self, missing: str, now: Connection) -> bool:
        """A live playlist may list a segment before it is there, and is read long before it is played. A
        film whose server lacks everything would be passed over at once, and begin again."""
        if now.is_opening:
            return False
        if self._live:
            return any(track.due_s(missing) > time.monotonic() for track in now.tracks.values())
        return not self._is_up()

    def _is_up(self) -> bool:
        with suppress(OSError, ValueError):
            return bool(self._playlist(self._url))
        return False


def segment_of(packet: "av.Packet[Any]") -> Segment | None:
    if packet.stream and packet.pos is not None and isinstance(hls := packet.stream.container.io_open, Hls):
        return hls.segment_at(packet.stream, packet.pos)
    return None


def _given(text: str, track: Track) -> io.BytesIO:
    is_labelled = track.live and track.role.kind == "VIDEO"
    return io.BytesIO((labelled(text, track.place) if is_labelled else text).encode())


def _decrypted(pieces: Iterator[bytes], key: bytes, first_block: bytes) -> Iterator[bytes]:
    cipher = Cipher(algorithms.AES(key), modes.CBC(first_block)).decryptor()
    unpadder = padding.PKCS7(128).unpadder()
    for piece in pieces:
        yield unpadder.update(cipher.update(piece))
    with suppress(ValueError):  # It is missing, or damaged.
        yield unpadder.update(cipher.finalize()) + unpadder.finalize()
