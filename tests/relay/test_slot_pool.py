"""How many layers a sender carries when its listeners' loss outgrows its slots."""

import pytest
from lanterncast.relay.slot_pool import SlotPool

from lanterncast.model.mesh import Radio

HELD = [1, 2, 2, 4, 5]


def bearing(pool, loss, frames):
    for frame in frames:
        pool.bear(frame, loss)
    return pool.layers


def full_pool():
    pool = SlotPool(Radio())
    pool.hold(HELD, HELD)
    return pool


def test_the_top_layer_stops_only_once_a_new_plan_is_overdue_and_returns_when_the_loss_is_over():
    pool = full_pool()
    assert bearing(pool, 0.1, range(190)) == 5
    assert bearing(pool, 0.1, range(190, 210)) == 4
    assert bearing(pool, 0.04, range(210, 900)) == 4
    assert bearing(pool, 0, range(900, 1200)) == 5


def test_a_thinner_ladder_brings_it_back_at_once():
    pool = full_pool()
    bearing(pool, 0.1, range(300))
    assert pool.hold(HELD, [1, 2, 2, 4, 2])
    assert (pool.layers, bearing(pool, 0.1, range(300, 900))) == (5, 5)


@pytest.mark.parametrize("loss", [0.04, 0.3], ids=["light", "unusable"])
def test_these_losses_cost_the_others_no_layer(loss):
    assert bearing(full_pool(), loss, range(900)) == 5
