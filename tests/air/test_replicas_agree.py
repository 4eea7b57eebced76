"""The record is written by a replica of the air that wakes no relay. It must play what the shards play."""

import numpy as np
import pytest

from lanterncast.emulator.air.air import Air
from lanterncast.emulator.simulation.relay_groups import RelayGroup
from lanterncast.protocol.mac.buffer import LATE_SHARE
from tests.air.rig import DELAY_FRAMES, line, order, video
from tests.simulation.stories import sketch, unaudited

CITY = sketch("gabcde", "gfhie", "afbhc", "di", asks=4)
LATE_FRAMES = int(LATE_SHARE * DELAY_FRAMES)
REMEMBERED = "each", "tracks", "has", "unsent", "children", "lacked", "owed", "span"
"""Of `Radios`. The rest are copies of bytes, or scratch."""


def assert_alike(air, other):
    assert air.played == other.played
    for name in REMEMBERED:
        own, others = (getattr(each.radio_of(0)[0], name) for each in (air, other))
        assert np.array_equal(own, others), f"{name} differ in frame {air.frame}"


class Recorded(RelayGroup):
    """Its air is followed by a recorder, which is now and then joined by a new one."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._recorders = [self._new_recorder(), self._new_recorder()]

    def on_air(self, method, *arguments):
        for air in self.air, *self._recorders:
            method(air, *arguments)

    def outcome(self):
        outcome = super().outcome()
        for recorder in self._recorders:
            recorder.step(self._task.batch, self._task.borders)
            assert recorder.played == self.air.played, f"the record differs in frame {self.air.frame}"
        assert_alike(self.air, self._recorders[0])
        if self.air.frame % 170 == 0:
            self._recorders[1] = self._new_recorder()
        return outcome

    def _new_recorder(self):
        air = Air(CITY, seed=1, offset_ms=2, drift_ppm=20, owned=[], districts=[0])
        air.restore([self.air.snapshot([0])])
        return air


@pytest.mark.parametrize("age", range(LATE_FRAMES - 2, LATE_FRAMES + 2))
def test_w1001_a_queue_that_grows_late_as_its_relay_wakes_is_skipped_in_every_replica_or_in_none(age):
    """It is long for one slot, and not for the four that the next order gives."""
    shard, recorder = line(2), line(2)
    for air in shard, recorder:
        air.skip(DELAY_FRAMES)
    queue = [video(seq, born=DELAY_FRAMES - age, keyframe=seq == 60) for seq in range(100)]
    for slots, items in (([0], queue), ([0, 2, 4, 6], [])):
        batch = shard.compact([(0, order(shard, slots, *items))])
        shard.step(batch)
        recorder.step(batch)
        assert len(shard.sent()) == len(slots) and shard.played == recorder.played
        assert 0 in dict(shard.wakes())


def test_w1001_a_jammed_city_is_recorded_as_its_relays_hear_it(tmp_path, monkeypatch):
    monkeypatch.setattr("lanterncast.emulator.simulation.rooftops.RelayGroup", Recorded)
    with unaudited(CITY, tmp_path) as city:
        city.do("loss", rate=0.5, burst_ms=300, links=[list(ends) for ends in ("bc", "cd", "hc", "di", "hi")])
        city.wait(6)
        city.do("kill", relays=["b"])
        city.do("pause", relays=["h"])
        city.wait(3)
        city.do("restart", relays=["b"])
        city.do("resume", relays=["h"])
        city.wait(6)
