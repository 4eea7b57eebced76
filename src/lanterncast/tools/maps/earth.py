"""Between longitude and latitude (WGS 84) and a mesh's metres east and north of its origin.

The mesh's plane touches the Earth at the origin, so lengths are true to 0.02% within 100 km of it,
at any latitude and across the 180th meridian.
"""

import math

import numpy as np
from numpy.typing import NDArray

from lanterncast.model.mesh import Origin

Points = NDArray[np.float64]
"""One row for each place. In degrees, longitude comes first."""

_RADIUS_M = 6_378_137.0
_POLAR_SHARE = 1 - 1 / 298.257223563


def in_space(degrees: Points) -> Points:
    """Metres from the Earth's centre, along three axes."""
    lon, lat = np.radians(degrees).T
    across_m = _RADIUS_M / np.hypot(np.cos(lat), _POLAR_SHARE * np.sin(lat))
    ring_m = across_m * np.cos(lat)
    return np.column_stack(
        [ring_m * np.cos(lon), ring_m * np.sin(lon), across_m * _POLAR_SHARE**2 * np.sin(lat)]
    )


def to_metres(degrees: Points, origin: Origin) -> Points:
    centre, axes = _frame(origin)
    return np.asarray((in_space(degrees) - centre) @ axes[:2].T)


def to_degrees(metres: Points, origin: Origin) -> Points:
    """Drops each point of the plane straight down to the ground. NaN where it would miss the Earth."""
    centre, axes = _frame(origin)
    onto_sphere = np.array([1, 1, 1 / _POLAR_SHARE]) / _RADIUS_M
    above, up = (centre + metres @ axes[:2]) * onto_sphere, axes[2] * onto_sphere
    along = above @ up
    with np.errstate(invalid="ignore", over="ignore"):
        height = (np.sqrt(along**2 - (up @ up) * ((above**2).sum(axis=1) - 1)) - along) / (up @ up)
    x, y, z = (above + height[:, None] * up).T
    return np.asarray(np.degrees([np.arctan2(y, x), np.arctan2(z, _POLAR_SHARE * np.hypot(x, y))]).T)


def from_mercator(x: float, y: float) -> tuple[float, float]:
    """Longitude and latitude from the web maps' projection, EPSG:3857."""
    return math.degrees(x / _RADIUS_M), math.degrees(math.atan(math.sinh(y / _RADIUS_M)))


def _frame(origin: Origin) -> tuple[Points, Points]:
    """The origin in space, and its east, north and up."""
    lon, lat = np.radians([origin.lon, origin.lat])
    east = np.array([-np.sin(lon), np.cos(lon), 0])
    up = np.array([np.cos(lat) * np.cos(lon), np.cos(lat) * np.sin(lon), np.sin(lat)])
    return in_space(np.array([[origin.lon, origin.lat]]))[0], np.array([east, np.cross(up, east), up])
