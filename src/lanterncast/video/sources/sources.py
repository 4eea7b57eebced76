"""Where the pictures come from: the built-in picture, a file, or a live feed."""

import multiprocessing
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import av
from av.stream import Disposition

from lanterncast.model.errors import UserError
from lanterncast.record.shows import MAX_SOURCES
from lanterncast.video.sources import inlets
from lanterncast.video.sources.feed import FeedSource
from lanterncast.video.sources.film import FileSource
from lanterncast.video.sources.inlets import LISTEN, Inlet, cause_of, is_live, name_of
from lanterncast.video.sources.media import Moment, Source
from lanterncast.video.sources.pattern import Pattern
from lanterncast.video.sources.playlists import has_ended
from lanterncast.video.sources.tracks import Tracks
from lanterncast.video.stream.sizes import Size

MAX_CHECKED_PACKETS = 30_000


def open_source(
    video: str | None, size: Size, is_backup: bool = False, patience_s: float | None = None
) -> Source:
    """`patience_s` bears only on a file."""
    if video is None:
        return _PatternSource(size)
    if is_live(video):
        return FeedSource(video, size, is_backup)
    return FileSource(video, size, is_backup=is_backup, patience_s=patience_s)


def check_forms(videos: Sequence[str]) -> None:
    """Raises a UserError for what would not do on any machine."""
    if len(videos) > MAX_SOURCES:
        raise UserError(f"--video may be given at most {MAX_SOURCES} times")
    for video in videos:
        inlets.check_form(video)
    places = [inlets.endpoint(video) for video in videos if video.startswith(LISTEN)]
    if len({(place.kind, place.port) for place in places}) < len(places):
        raise UserError("each --video that listens needs a port of its own")


def check_sources(videos: Sequence[str]) -> None:
    """A feed that has a backup may be away: the head-end must be able to start without it."""
    check_forms(videos)
    for video in videos:
        if len(videos) > 1 and is_live(video):
            inlets.check_here(video)
        else:
            check_source(video)


def check_source(video: str | None) -> None:
    """Raises a UserError unless a picture can be read from it, or its port is free."""
    if video is None:
        return
    inlets.check_form(video)
    inlets.check_here(video)
    if video.startswith("srt:"):  # libsrt's threads would not survive the head-end's fork
        with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as apart:
            apart.submit(_check_pictures, video).result()
    elif not video.startswith(LISTEN):
        _check_pictures(video)


def _check_pictures(video: str) -> None:
    try:
        with Inlet(video).connection() as container:
            is_endless = container.format.name == "hls" and not (is_live(video) or container.duration)
            if is_endless and not has_ended(Path(video)):  # FFmpeg takes a length only from a first variant.
                raise UserError(f"{video}: this playlist has not ended, so give its http address")
            tracks = Tracks(container, Size(160, 90), is_feed=is_live(video))
            if not tracks.traits.has_picture:
                raise UserError(f"{name_of(video)}: has no video")
            if tracks.streams[0].disposition & Disposition.dependent:
                raise UserError(f"{name_of(video)}: this picture is stored in tiles; save it as PNG or JPEG")
            if not tracks.gives_a_picture(MAX_CHECKED_PACKETS):
                raise UserError(f"{name_of(video)}: no picture in it can be decoded")
    except (av.FFmpegError, ValueError, OSError) as error:
        raise UserError(f"{name_of(video)}: cannot be read as video: {cause_of(error)}") from error


class _PatternSource(Source):
    has_sound, is_live, is_up = False, False, True

    def __init__(self, size: Size) -> None:
        self._pattern = Pattern(size)

    def moment(self, tick: int) -> Moment:
        return Moment(self._pattern.draw(tick), None)

    def close(self) -> None:
        pass
