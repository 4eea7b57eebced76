"""What the districts have played in a frame, as rows for the record."""

from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from lanterncast.emulator.air.air_messages import Played
from lanterncast.emulator.air.backhaul import CARRIED
from lanterncast.emulator.air.physics import LOST, SENT


def sent_rows(played: Iterable[Played]) -> NDArray[np.void]:
    """A frame's transmissions; a null `seq`, or one of `covers`, is -1."""
    return np.frombuffer(b"".join([each.sent for each in played]), SENT)


def lost_rows(played: Iterable[Played]) -> NDArray[np.void]:
    """The losses that became known in a frame. Those of its last slots, or across a border, come later."""
    return np.frombuffer(b"".join([each.lost for each in played]), LOST)


def backhaul_rows(played: Iterable[Played]) -> NDArray[np.void]:
    """A frame's packets on backhaul links; a null `seq` is -1."""
    return np.frombuffer(b"".join([each.backhaul for each in played]), CARRIED)
