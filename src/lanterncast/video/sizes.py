"""The picture size of each layer."""

from collections.abc import Sequence
from typing import NamedTuple

from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Layer

MAX_VIDEO_LAYERS = 5
"""The most spatial layers that libvpx puts in one VP9 picture."""


class Size(NamedTuple):
    width: int
    height: int


_LEAST_MBPS = ((2.5, Size(1280, 720)), (0.7, Size(640, 360)), (0.15, Size(320, 180)), (0, Size(160, 90)))


def layer_sizes(layers: Sequence[Layer]) -> list[Size]:
    """The largest that each layer's rate can fill. A layer of the same size as the one below sharpens it."""
    return [next(size for mbps, size in _LEAST_MBPS if layer.mbps >= mbps) for layer in layers]


def check_layers(layers: Sequence[Layer]) -> None:
    if len(layers) > MAX_VIDEO_LAYERS:
        raise UserError(
            f"the mesh has {len(layers)} layers, but the VP9 encoder makes at most {MAX_VIDEO_LAYERS}; "
            "merge some, or use `simulate`, which takes any number"
        )
