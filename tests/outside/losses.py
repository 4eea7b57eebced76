"""The air loses what it is told to: on those links, at that rate, and in bursts where it was told so."""

from collections.abc import Iterator

import numpy as np

from .record import Breach, Record, World

SIGMAS = 6
PLAIN_BURST_FRAMES = 3  # in a burst this long, a loss is mostly followed by another in the same frame
ENOUGH_PAIRS = 300


class LossTally:
    def __init__(self, record: Record, world: World):
        self._record, self._world = record, world
        self._expected = self._variance = 0.0
        self._pairs = self._lost_again = self._lost_again_by_chance = 0

    def add(
        self, way: np.ndarray, link: np.ndarray, frame: np.ndarray, lost: np.ndarray, booting: np.ndarray
    ) -> None:
        """One relay's chances to receive, by link and then in time order.

        While it is `booting`, its radio may still be off, and then it neither hears nor loses anything.
        """
        rate = self._world.way_loss[way, link, frame]
        burst_frames = self._world.way_burst_frames[way, link, frame]
        self._expected += np.where(booting, lost, rate).sum(dtype=float)
        self._variance += rate.sum(dtype=float)
        if burst_frames.any():
            same_frame = (np.diff(link) == 0) & (np.diff(frame) == 0)
            group = np.cumsum(np.append(0, ~same_frame))
            both_ways = 2 * np.bincount(group)[group]
            self._variance += (rate * np.ceil(burst_frames) * both_ways).sum(dtype=float)
            pairs = same_frame & lost[:-1] & (burst_frames[1:] >= PLAIN_BURST_FRAMES)
            self._pairs += pairs.sum()
            self._lost_again += lost[1:][pairs].sum()
            self._lost_again_by_chance += rate[1:][pairs].sum(dtype=float)

    def breaches(self) -> Iterator[Breach]:
        record, lost = self._record, self._record.lost
        causeless = self._world.way_loss[(*record.way(lost["sender"], lost["relay"]), lost["frame"])] == 0
        if causeless.any():
            detail = f"{causeless.sum()} from frame {lost['frame'][causeless][0]}"
            yield Breach("1 nothing-lost-without-loss", detail)
        if abs((~causeless).sum() - self._expected) > SIGMAS * self._variance**0.5 + 3:
            yield Breach("model loss-rate", f"{(~causeless).sum()} lost, {self._expected:.0f} expected")
        chance = self._lost_again_by_chance
        if self._pairs >= ENOUGH_PAIRS and self._lost_again < chance + (self._pairs - chance) / 3:
            yield Breach("model bursts", f"{self._lost_again} of {self._pairs} losses led to another")
