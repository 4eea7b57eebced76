from lanterncast.model.resolving import resolve
from lanterncast.model.scenario import Event
from lanterncast.model.world import Why, World
from tests.audit.stage import FIRST_PLAN, city


def do(world, verb, leader=1, **fields):
    action = resolve(world, Event(0, verb, **fields), FIRST_PLAN, leader)
    assert resolve(world, action.named(world.mesh)) == action
    world.apply(action)
    return action


def test_busiest_is_never_a_gateway_or_a_dead_relay_and_repeats_take_the_next():
    world = World(city())
    assert do(world, "cut", links=("busiest", "busiest")).links == ((0, 1), (1, 2))
    assert do(world, "kill", relays=("busiest",)).relays == (1,)
    assert do(world, "pause", relays=("busiest", "busiest")).relays == (2, 3)


def test_all_means_all_that_are_in_that_state():
    world = World(city())
    do(world, "kill", relays=("r1",), controllers=("leader",))
    do(world, "pause", relays=("r2",), head_end=True)
    restart = do(world, "restart", relays=("all",), controllers=("all",), head_end=True)
    assert (restart.relays, restart.controllers, restart.head_end) == ((1,), (1,), False)
    assert do(world, "resume", relays=("all",)).relays == (2,)


def test_followers_are_live_and_the_majority_must_be_in_touch():
    world = World(city(), controllers=5)
    do(world, "kill", controllers=(0,))
    assert world.has_majority()
    assert do(world, "isolate", controllers=("follower", "follower")).controllers == (2, 3)
    assert not world.has_majority()
    assert do(world, "rejoin", controllers=("all",)).controllers == (2, 3)


def test_reachability_needs_live_relays_usable_links_and_the_head_end():
    world = World(city())
    do(world, "loss", rate=0.2)
    assert world.reachable() == {0, 1, 2, 3, 4, 5}
    do(world, "loss", rate=0.21, links=(("r3", "r2"),))
    do(world, "pause", relays=("r4",))
    assert world.reachable() == {0, 1, 2}
    do(world, "loss", rate=0.0)
    assert world.reachable() == {0, 1, 2, 3}
    do(world, "kill", head_end=True)
    assert world.reachable() == set()


def test_each_unreachable_relay_has_its_reason():
    world = World(city())
    assert world.why_unreachable() == {}
    do(world, "loss", rate=0.5, links=(("r0", "r1"),))
    do(world, "kill", relays=("r2", "r4"))
    assert world.why_unreachable() == {
        1: Why.LOSSY,
        2: Why.RELAY_DOWN,
        3: Why.CUT_OFF,
        4: Why.GATEWAY_DOWN,
        5: Why.GATEWAY_DOWN,
    }
    do(world, "pause", head_end=True)
    assert world.why_unreachable() == dict.fromkeys(range(6), Why.HEAD_END_DOWN)


def test_an_access_point_asks_for_the_most_that_a_viewer_can_use():
    world = World(city())
    assert do(world, "viewers", ap="ap1", counts=(1, 0, 0, 2, 3)).counts == (1, 0, 5)
    assert world.asks(0) == 3
    do(world, "viewers", ap="ap1", counts=(0,))
    assert world.asks(0) == 2
