"""Which emulated cities have long naps (`relay.long_stands`). No real roof has."""

from lanterncast.emulator.machines.priority import is_crowded
from lanterncast.model.mesh import Mesh


def has_long_naps(mesh: Mesh) -> bool:
    """In `run` and `simulate` alike. They spare a crowded city about two cores (journal/long-naps.md)."""
    return is_crowded(mesh)
