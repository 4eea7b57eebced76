"""Whether the layers that a relay's access points ask for have come, may still come, or will not."""

from collections.abc import Sequence
from typing import Literal

from lanterncast.nodes.relay.config import RelayConfig

RAISE_WAIT_S = 2

AskState = Literal["granted", "waiting", "refused"]


class Raises:
    def __init__(self, config: RelayConfig, asks: Sequence[int], frame: int) -> None:
        self._patience_frames = config.radio.frames(RAISE_WAIT_S + config.delay_s)
        self._asked_frames = [[frame] * ask for ask in asks]
        """By access point, for each layer that it asks for: since when it has, without a break."""

    def note(self, access_point: int, ask: int, frame: int) -> None:
        frames = self._asked_frames[access_point]
        frames[:] = (frames + [frame] * ask)[:ask]

    def state(self, access_point: int, served_layers: int, frame: int) -> AskState:
        """A raise that finds airtime is served within the delay and `RAISE_WAIT_S`, or else refused."""
        if not (unserved := self._asked_frames[access_point][served_layers:]):
            return "granted"
        return "waiting" if frame - unserved[0] < self._patience_frames or not served_layers else "refused"
