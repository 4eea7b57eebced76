"""The air loses what it is told to: on those links, at that rate, and in bursts where it was told so.

A burst blocks both directions, and a relay forwards only what it has heard. So bursts take less than the
link's rate of what a parent overhears. There the packets that come at fixed times show the rate, and every
other is held to them by the rule that nothing is heard within a burst.
"""

from collections import defaultdict
from collections.abc import Iterator

import numpy as np

from .record import Breach, Record, World

SIGMAS = 6
PLAIN_BURST_FRAMES = 3  # in a burst this long, a loss is mostly followed by another in the same frame
ENOUGH_PAIRS = 300
MISSED_SHARE = 0.01
UNLISTED_FRAMES = 2  # of the end of a run on real processes, which may stop in any frame


class LossTally:
    def __init__(self, record: Record, world: World):
        self._record, self._world = record, world
        self._tallies = defaultdict(lambda: np.zeros(3))  # by kind: lost, expected, and its variance
        self._to_parent = np.zeros((len(record.names),) * 2, bool)  # by sender and hearer, in any plan
        for plan in record.plans.values():
            for name, row in plan["relays"].items():
                if row["parent"]:
                    self._to_parent[record.index[name], record.index[row["parent"]]] = True
        self._pairs = self._lost_again = self._lost_again_by_chance = self._short_bursts = 0

    def add(self, relay: int, rows: np.ndarray, lost: np.ndarray, booting: np.ndarray) -> None:
        """One relay's chances to receive, as rows of `sent`, by link and then in time order.

        While it is `booting`, its radio may still be off, and then it neither hears nor loses anything.
        """
        sent = self._record.sent
        frame, (way, link) = sent["frame"][rows], self._record.way(sent["relay"][rows], relay)
        rate = self._world.way_loss[way, link, frame].astype(float)
        burst_frames = self._world.way_burst_frames[way, link, frame]
        expected, singly = np.where(booting, lost, rate), (burst_frames == 0) & (rate > 0)
        self._tallies["singly"] += lost[singly].sum(), expected[singly].sum(), rate[singly].sum()
        if not burst_frames.any():
            return
        time = frame + sent["slot"][rows] / self._record.radio["slots"]
        setting = np.cumsum(np.diff([link, rate, burst_frames], prepend=-1).any(0))
        is_fixed = _at_fixed_times(setting, frame, sent["layer"][rows] == 0)
        fixed = np.flatnonzero(is_fixed & (burst_frames > 0))
        together = 2 * _sharing(link[fixed], time[fixed], burst_frames[fixed])  # both directions
        variance = (rate * (1 - rate))[fixed] @ together
        self._tallies["at fixed times"] += lost[fixed].sum(), expected[fixed].sum(), variance
        in_frame = np.cumsum(np.diff([link, frame], prepend=-1).any(0))
        variances = rate * (1 + np.ceil(burst_frames) * 2 * np.bincount(in_frame)[in_frame])
        away = (burst_frames > 0) & ~self._to_parent[sent["relay"][rows], relay]
        self._tallies["in bursts"] += lost[away].sum(), expected[away].sum(), variances[away].sum()
        unsure = booting | self._may_be_unsettled(relay, way, link, frame)
        self._count_short_bursts(setting, time, lost, unsure, burst_frames)
        pairs = (np.diff(link) == 0) & (np.diff(frame) == 0) & lost[:-1]
        pairs &= burst_frames[1:] >= PLAIN_BURST_FRAMES
        self._pairs += pairs.sum()
        self._lost_again += lost[1:][pairs].sum()
        self._lost_again_by_chance += rate[1:][pairs].sum()

    def _may_be_unsettled(self, relay, way, link, frame):
        """A packet may be handed over as the next frame begins, and then meets what holds in that one."""
        world, last = self._world, self._record.frames - 1
        then = (frame + 1).clip(0, last)
        unsure = (frame + UNLISTED_FRAMES > last) | world.struck[relay, then] | world.cut[link, then]
        return unsure | (world.way_loss[way, link, then] != world.way_loss[way, link, frame])

    def _count_short_bursts(self, setting, time, lost, unsure, burst_frames):
        """Two packets that were heard with a loss between them are at least a burst apart."""
        heard = np.flatnonzero(~lost & ~unsure)
        before, after, losses = heard[:-1], heard[1:], np.cumsum(lost)
        is_burst = (losses[after] > losses[before]) & (setting[after] == setting[before])
        self._short_bursts += (is_burst & (time[after] - time[before] < burst_frames[after] - 1e-3)).sum()

    def breaches(self) -> Iterator[Breach]:
        record, lost = self._record, self._record.lost
        causeless = self._world.way_loss[(*record.way(lost["sender"], lost["relay"]), lost["frame"])] == 0
        if causeless.any():
            detail = f"{causeless.sum()} from frame {lost['frame'][causeless][0]}"
            yield Breach("1 nothing-lost-without-loss", detail)
        for kind, (found, expected, variance) in self._tallies.items():
            if abs(found - expected) > SIGMAS * variance**0.5 + 3:
                yield Breach("model loss-rate", f"{found:.0f} lost {kind}, {expected:.0f} expected")
        chance = self._lost_again_by_chance
        if self._pairs >= ENOUGH_PAIRS and self._lost_again < chance + (self._pairs - chance) / 3:
            yield Breach("model bursts", f"{self._lost_again} of {self._pairs} losses led to another")
        if self._short_bursts:
            yield Breach("model bursts", f"{self._short_bursts} were shorter than they were told to be")


def _at_fixed_times(setting, frame, is_turn):
    """The first packet of each frame from a sender that never misses a frame, and any other's turns."""
    is_first = np.diff([setting, frame], prepend=-1).any(0)
    missed = np.diff(frame, prepend=0) - 1
    missed[np.diff(setting, prepend=-1) > 0] = 0
    is_steady = np.bincount(setting, missed.clip(0)) <= MISSED_SHARE * np.bincount(setting, is_first)
    return np.where(is_steady[setting], is_first, is_turn)


def _sharing(link, time, length):
    """For each packet, how many of these lie in its burst on average, itself included."""
    sharing = np.ones(len(time))
    for apart in range(1, len(time)):
        shared = (1 - (time[apart:] - time[:-apart]) / length[apart:]).clip(0) * (
            link[apart:] == link[:-apart]
        )
        if not shared.any():
            break
        sharing[apart:] += 2 * shared
    return sharing
