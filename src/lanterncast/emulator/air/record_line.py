"""The hub's line to the recorder. For a deputy that is its copy of the air, which records nothing."""

import logging

from msgspec.structs import replace

from lanterncast.emulator.air import air_messages as air
from lanterncast.emulator.air.exchange import Exchange
from lanterncast.emulator.air.feeds import Feed
from lanterncast.emulator.air.waits import STEP_S, Waits
from lanterncast.protocol.net.fec_channel import FecChannel

RECORDER_LAG_FRAMES = 100
OWED_DISTRICT_FRAMES = 4 * RECORDER_LAG_FRAMES
"""A recorder of many districts may lag by less. When a shard is lost, the air waits for it to catch up."""
COPY_LAG_FRAMES = 2 * RECORDER_LAG_FRAMES
"""The air goes on while a deputy's copy takes in its snapshots."""

log = logging.getLogger(__name__)


class RecordLine:
    def __init__(self) -> None:
        self.feed = Feed(FecChannel[air.FromRecorder](air.FromRecorder, lambda _: None), ())
        self.recorded = air.Recorded(0, 0, 0)
        self.first_frame = 0
        """A new recorder is not behind by the frames that it was never sent."""

    def hear(self, news: air.Recorded) -> None:
        epoch, collisions = max(news.epoch, self.recorded.epoch), self.recorded.collisions + news.collisions
        self.recorded = replace(news, epoch=epoch, collisions=collisions)

    def holds_up(self, frame: int, exchange: Exchange) -> bool:
        owes_borders = not exchange.missing.isdisjoint(self.feed.districts)
        lag_frames = self._lag_frames(frame)
        lags = (
            lag_frames >= RECORDER_LAG_FRAMES or lag_frames * len(self.feed.districts) >= OWED_DISTRICT_FRAMES
        )
        return (self.feed.can_give and (owes_borders or lags)) or self.feed.is_swamped

    async def wait_for_the_copy(self, frame: int, exchange: Exchange, waits: Waits) -> None:
        """It is there only to save time. So one that would cost time is let go, and joins again later."""
        copy = self.feed

        def late() -> str | None:
            return air.COPY if copy.can_give and exchange.would_silence(copy.districts) else None

        lags = self._lag_frames(frame) >= COPY_LAG_FRAMES
        if (lags and copy.takes_frames) or copy.is_swamped or not await waits.wait_for(late, STEP_S):
            log.warning("this machine's copy of the air has fallen behind, so borders wait for the network")
            copy.channel.close()

    def _lag_frames(self, frame: int) -> int:
        return frame - max(self.recorded.frame, self.first_frame)
