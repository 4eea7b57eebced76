"""Carrying what the page has counted for each access point over to the mesh that an `apply` brings in."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from lanterncast.model.mesh import Mesh


class Moves:
    def __init__(self, before: Mesh, after: Mesh) -> None:
        self._sources = [before.access_point_index.get(point.id, -1) for point in after.access_points]

    def __call__(self, values: NDArray[Any]) -> NDArray[Any]:
        return np.append(values, values.dtype.type(0))[self._sources]
