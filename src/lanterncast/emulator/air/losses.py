"""Many changes of loss as one command. Every replica takes each, and a squall brings thousands in a frame."""

from collections.abc import Iterable
from itertools import groupby

import numpy as np

from lanterncast.emulator.air.air_messages import Command, Loss, Losses
from lanterncast.model.backhaul import is_backhaul

WAY_LOSS = np.dtype(
    [("sender", np.int32), ("hearer", np.int32), ("loss", np.float32), ("burst_ns", np.int64)]
)


def bundled(commands: Iterable[Command]) -> list[Command]:
    """Returns commands that have the same effect."""
    found: list[Command] = []
    for is_plain, run in groupby(commands, _names_only_the_air):
        some = list(run)
        found += [_as_one([each for each in some if isinstance(each, Loss)])] if is_plain else some
    return found


def _names_only_the_air(command: Command) -> bool:
    return (
        isinstance(command, Loss) and command.links is not None and not any(map(is_backhaul, command.links))
    )


def _as_one(losses: Iterable[Loss]) -> Losses:
    newest = {
        way: (*way, loss.rate, round(loss.burst_ms * 1e6))
        for loss in losses
        for way in loss.ways or [way for ends in loss.links or () for way in (ends, ends[::-1])]
    }
    return Losses(np.array(list(newest.values()), WAY_LOSS).tobytes())
