"""The tracks of one HLS connection, and when it must be given up for another."""

import math
import threading
from collections.abc import Iterator
from dataclasses import dataclass, field

from lanterncast.video.sources import playlists
from lanterncast.video.sources.playlists import Role

MISSED_SEGMENTS = 3
"""A live playlist that lists so many in a row that cannot be had has stopped."""
MISSING = "its segments cannot be fetched"


@dataclass
class Past:
    """What is known of a source's playlists, whichever the connection."""

    was_live: bool = False
    """This head-end has seen one without an end, or another has."""
    has_grown: bool = False
    """This head-end has seen one gain a segment, or begin again."""


@dataclass
class Live:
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
class Track:
    """A playlist in one connection."""

    url: str
    place: int
    """In the order of opening. An address may be new at each connection."""
    role: Role
    text: str = ""
    """As FFmpeg last had it. It is empty if the track is left out, and FFmpeg then keeps asking for it."""
    live: Live | None = None
    into_s: float | None = None
    """If it has ended and its stamps step: how far into its first segment the connection is to begin."""
    missed: int = 0
    """Segments in a row that could not be had."""
    first: int = 0
    """The number of the segment at which FFmpeg begins."""
    asked: int = 0
    """How many it has asked for."""
    ends_s: float = -math.inf
    """When all that has been asked for will have been played."""
    awaited_s: dict[str, float] = field(default_factory=dict)
    """Until when, for the segment that was last asked for."""

    def ask(self, segment: str, now_s: float) -> None:
        """It is awaited while anything is in hand, or for as long as passing it over would cost."""
        length_s = self._lengths_s().get(segment, 0)
        self.awaited_s = {segment: max(self.ends_s, now_s + length_s)}
        self.ends_s = max(self.ends_s, now_s) + length_s

    def due_s(self, segment: str) -> float:
        """When a live one is given up, which is at most two segments after it is listed. A key or an initial
        section counts as listed with the first segment that follows it."""
        if not self.live or segment not in playlists.names(self.text):
            return 0
        text = self.text
        newer = playlists.segments_after(text, segment) - (segment not in playlists.segments(text))
        latest_s = self.live.grew_s + (2 - newer) * max(self._lengths_s().values(), default=0)
        return min(self.awaited_s.get(segment, math.inf), latest_s)

    def _lengths_s(self) -> dict[str, float]:
        return dict(zip(playlists.segments(self.text), playlists.lengths_s(self.text), strict=False))


@dataclass
class Connection:
    unplayable: dict[int, bool]
    """The places of the tracks at which earlier tries at opening it have failed, and whether that was for
    missing segments. Only those can be seen to come back."""
    from_s: float = 0
    """Where to begin a film whose stamps step. FFmpeg would seek by those."""
    roles: dict[str, Role] = field(default_factory=dict)
    tracks: dict[str, Track] = field(default_factory=dict)
    """The first is the source's own address."""
    is_opening: bool = True
    opened: list[str] = field(default_factory=list)
    """The playlists in the order in which FFmpeg first asked for them, by which it numbers its streams."""
    last_asked: str = ""
    over: threading.Event = field(default_factory=threading.Event)
    cause: str | None = None
    """Why it is over, until FFmpeg has been told."""

    def end(self, cause: str) -> None:
        if not self.over.is_set():
            self.cause = cause
            self.over.set()

    def owners(self, segment: str) -> list[Track]:
        naming = (track for track in self.tracks.values() if segment in track.text)
        return [track for track in naming if segment in playlists.segments(track.text)]

    def counted(self, pieces: Iterator[bytes], owners: list[Track]) -> Iterator[bytes]:
        """Of a segment. FFmpeg would wait for ever for a live track whose segments are missing."""
        has_come = False
        for piece in pieces:
            has_come = has_come or bool(piece)
            yield piece
        for track in owners:
            track.missed = 0 if has_come else track.missed + 1
            if track.live and track.missed >= MISSED_SEGMENTS:
                self.end(MISSING)

    def joined(self, kind: str) -> list[Track]:
        parts = (track for track in self.tracks.values() if track.url in self.roles)
        return [track for track in parts if track.text and track.role.kind == kind]

    def spare(self, url: str) -> list[Track]:
        """The tracks that name it, if there is a picture without them."""
        naming = [track for track in self.tracks.values() if url in playlists.names(track.text)]
        return naming if any(track not in naming for track in self.joined("VIDEO")) else []

    def is_heard(self, track: Track) -> bool:
        """Whether it is a sound that might be played."""
        role = track.role
        is_alone = all(each is track or each.role.group != role.group for each in self.joined("AUDIO"))
        return role.kind == "AUDIO" and (role.is_default or is_alone)
