"""An air whose mesh grows while it plays."""

from unittest.mock import Mock

import pytest

from lanterncast.emulator.air.air_messages import ShardNews
from lanterncast.emulator.air.deputy import _Steward
from lanterncast.emulator.air.replica import Replica
from lanterncast.model import districts
from lanterncast.model.mesh import Revision, Site
from tests.air.rig import line, order, play, receivers, video
from tests.air.test_air import busy_orders

GROWTH = (Revision((Site("new", 2500, 900),), ((6, 2), (3, 6), (5, 0))),)


@pytest.mark.parametrize("district_relays", [3, 6])
def test_growing_changes_nothing_that_the_earlier_radios_send_or_hear(monkeypatch, district_relays):
    monkeypatch.setattr(districts, "DISTRICT_RELAYS", district_relays)
    fixed, growing = line(), line()
    for seq in range(40):
        if seq == 20:
            growing.grow(GROWTH, [9], range(7))
        for air in (fixed, growing):
            air.set_cut([(4, 5)], 14 < seq < 19)
        heard, same = (play(air, busy_orders(air, seq)) for air in (fixed, growing))
        assert [(r, i.packets, i.notes, i.heard) for r, i in heard.items()] == [
            (r, i.packets, i.notes, i.heard) for r, i in same.items()
        ]
        assert fixed.sent().tobytes() == growing.sent().tobytes()


@pytest.mark.parametrize("restored", [False, True])
def test_a_new_link_carries_and_interferes_from_the_first_frame_of_its_epoch(restored):
    air = line()
    air.grow(GROWTH, [9], range(7))
    air.boot(6)
    if restored:
        snapshot, air = air.snapshot([0]), line(owned=range(7))
        air.restore([snapshot])

    def both(epoch):
        return {r: order(air, [3], video(epoch + r), epoch=epoch) for r in (0, 4)}

    assert receivers(play(air, both(8))) == [1, 3, 5] and not air.collisions
    assert not receivers(play(air, both(9))) and air.collisions == 2
    assert receivers(play(air, {2: order(air, [3], video(20))})) == [1, 3, 6]


@pytest.mark.parametrize(("founders", "live"), [([0, 1, 2], [3, 4, 5]), ([3, 4, 5], [0, 1, 2, 6])])
def test_l108_a_deputy_silences_the_added_roofs_of_a_lost_shard_too(founders, live):
    replica = Replica((air := line())._mesh, [])
    replica.air = air
    air.grow(GROWTH, [9], range(7))
    air.boot(6)
    steward = _Steward(Mock(relays_of=lambda *_: founders), air._mesh, Mock())
    steward._line = Mock(send=lambda apply: [*map(replica._apply, apply.commands)])
    steward._hear(ShardNews(0, "left"))
    assert air._channel.live[0].nonzero()[0].tolist() == live
