"""What a source gives for each tick: one upright picture and its sound."""

from typing import NamedTuple, Protocol

import numpy as np
from numpy.typing import NDArray

from lanterncast.record.shows import Shows
from lanterncast.video.sources.pattern import Picture
from lanterncast.video.stream.captions import Lines
from lanterncast.video.stream.picture import PICTURES_PER_S
from lanterncast.video.stream.slices import SAMPLES_PER_S

SAMPLES_PER_TICK = SAMPLES_PER_S // PICTURES_PER_S

Sound = NDArray[np.int16]
"""Samples by two channels."""


class Moment(NamedTuple):
    picture: Picture
    sound: Sound | None
    shows: Shows = Shows.NEW
    stamp_s: float | None = None
    """The time that its source's own timestamps give it."""
    subtitles: Lines = ()


class Source(Protocol):
    has_sound: bool
    """It has, or may come to have. A viewer's tracks are fixed when it connects, so silence is sent too."""
    is_live: bool
    """It goes on whether or not it is read."""
    is_up: bool
    """As of its last moment."""
    is_lossy: bool = False
    """It keeps arriving with holes."""
    is_in_a_gap: bool = False
    """It is a film that is down only because it has no picture at this place, so it has not failed."""

    def moment(self, tick: int) -> Moment: ...

    def rest(self, tick: int) -> None:
        """For each tick at which one that is not live is not read."""
        return

    def close(self) -> None: ...


def silence(samples: int = SAMPLES_PER_TICK) -> Sound:
    return np.zeros((samples, 2), np.int16)
