"""The picture's size. All layers share it, since many players fail on a stream whose size changes."""

from collections.abc import Sequence
from typing import TYPE_CHECKING, NamedTuple

from lanterncast.model.errors import UserError

if TYPE_CHECKING:  # HLS players would wait while a transcoder loaded it.
    from lanterncast.model.mesh import Layer

MAX_VIDEO_LAYERS = 5
"""A viewer may have to decode a frame of the full size for each layer, and phones can do no more."""


class Size(NamedTuple):
    width: int
    height: int


_LEAST_MBPS = (
    (0.3, 2.5, Size(1280, 720)),
    (0.08, 0.7, Size(640, 360)),
    (0, 0.15, Size(320, 180)),
    (0, 0, Size(160, 90)),
)
"""Of the base, and of all layers."""


def picture_size(layers: Sequence["Layer"]) -> Size:
    """The largest that the layers can fill and the base can hold."""
    return next(size for base, top, size in _LEAST_MBPS if layers[0].mbps >= base and layers[-1].mbps >= top)


def check_layers(layers: Sequence["Layer"]) -> None:
    if len(layers) > MAX_VIDEO_LAYERS:
        raise UserError(
            f"the mesh has {len(layers)} layers, but the VP9 encoder makes at most {MAX_VIDEO_LAYERS}; "
            "merge some, or use `simulate`, which takes any number"
        )
