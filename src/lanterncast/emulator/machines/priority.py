"""The priority of the processes that every frame waits for: the hub, the shards and the head-end.

In a crowded city hundreds of relays wake in each frame, and these would queue for a core behind them.
So would the controllers, which no frame waits for. They would then miss each other's heartbeats, and call the
rescue for want of a leader.
"""

import os
from contextlib import suppress

from lanterncast.model.districts import district_count
from lanterncast.model.mesh import Mesh

CROWDED_DISTRICTS = 8
NICENESS = -15


def is_crowded(mesh: Mesh) -> bool:
    return district_count(mesh) >= CROWDED_DISTRICTS


def go_first(mesh: Mesh) -> None:
    """Call before starting any thread. It takes root, `CAP_SYS_NICE` or a limit that allows it."""
    if is_crowded(mesh):
        with suppress(PermissionError):
            os.nice(NICENESS)
