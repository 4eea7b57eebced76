"""An `apply` may be refused after it was given. The mesh that stood before it is then owed again."""

from collections.abc import Iterable, Sequence
from typing import NamedTuple

from lanterncast.model.alteration import differences
from lanterncast.model.mesh import Mesh


class Refusal(NamedTuple):
    """A line of events.jsonl with `taken_back`."""

    frame: int
    ordered_in: int
    mesh: Mesh
    place: int
    """So many applies were given before it."""


class TakeBack(NamedTuple):
    frame: int
    place: int
    refused: list[int]
    """Positions among the applies, rising."""


def take_backs(refusals: Iterable[Refusal], applied: Sequence[tuple[int, Mesh]]) -> list[TakeBack]:
    """Those of one frame go together. A refusal of something that was never given counts for nothing."""
    found: dict[int, TakeBack] = {}
    for refusal in refusals:
        together = found.get(refusal.frame) or TakeBack(refusal.frame, refusal.place, [])
        for number, (frame, mesh) in enumerate(applied[: refusal.place]):
            is_next = frame == refusal.ordered_in and number > max(together.refused, default=-1)
            if is_next and not differences(mesh, refusal.mesh):
                together.refused.append(number)
                found[refusal.frame] = together
                break
    return list(found.values())
