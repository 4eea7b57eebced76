"""What a source gives for each tick: one upright picture and its sound."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from lanterncast.record.shows import Shows
from lanterncast.sources.pattern import Picture
from lanterncast.stream.picture import PICTURES_PER_S
from lanterncast.stream.slices import SAMPLES_PER_S

SAMPLES_PER_TICK = SAMPLES_PER_S // PICTURES_PER_S

Sound = NDArray[np.int16]
"""Samples by two channels."""


class Moment(NamedTuple):
    picture: Picture
    sound: Sound | None
    shows: Shows = Shows.NEW


def silence(samples: int = SAMPLES_PER_TICK) -> Sound:
    return np.zeros((samples, 2), np.int16)
