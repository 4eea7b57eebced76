"""F1023: how often relays wake. Each wake costs a process with cold caches, and its shard."""

from collections import Counter

import pytest

from lanterncast.model.plan import Plan
from lanterncast.model.row import Row
from lanterncast.nodes.relay.relay import Relay
from lanterncast.tools.maps.generate import generate_city
from tests.simulation.stories import running, sketch

CYCLE_FRAMES, LISTENER = 16, 3
STREET = sketch("gabc", asks=1)
PLAN = Plan(
    1,
    CYCLE_FRAMES,
    tuple(
        Row(hop - 1 if hop else None, ((3 * hop, 3 * hop + 1),) * (hop != LISTENER), ((hop, 119),))
        for hop in range(4)
    ),
)


@pytest.fixture
def wakes(monkeypatch):
    counts, step = Counter(), Relay.step

    def counted(relay, inbox):
        counts[relay.config.index] += 1
        return step(relay, inbox)

    monkeypatch.setattr(Relay, "step", counted)
    return counts


def wakes_in(city, wakes, cycles):
    wakes.clear()
    city.wait(cycles * CYCLE_FRAMES / 100)
    return wakes


def test_a_calm_listener_wakes_for_every_second_turn_until_a_viewer_comes(wakes, tmp_path):
    with running(STREET, tmp_path, first_plan=PLAN, keep_plan=True, long_naps=True) as city:
        city.wait(3)
        assert wakes_in(city, wakes, 20)[LISTENER] == 10
        frames = []
        city.relay(LISTENER).pictures.on_picture = lambda _: frames.append(city.frame)
        city.wait(0.32)
        assert wakes_in(city, wakes, 20)[LISTENER] == 20
        assert max(map(int.__sub__, frames[1:], frames)) == CYCLE_FRAMES


def test_a_sleeping_listener_still_takes_every_turn(tmp_path):
    with running(STREET, tmp_path, first_plan=PLAN, keep_plan=True, long_naps=True) as city:
        city.wait(3)
        turns = 0
        for _ in range(10 * CYCLE_FRAMES):
            city.step()
            turns += (city._air.sent()["relay"] == LISTENER).sum()
        assert turns == 10


def test_a_dead_neighbour_that_has_no_row_keeps_no_sender_awake(wakes, tmp_path):
    with running(STREET, tmp_path, first_plan=PLAN, keep_plan=True, long_naps=True) as city:
        city.wait(3)
        calm = wakes_in(city, wakes, 20)[LISTENER - 1]
        city.do("kill", relays=["c"])
        city.wait(2)
        assert wakes_in(city, wakes, 20)[LISTENER - 1] <= calm + 1 < 20 * CYCLE_FRAMES / 8


def test_each_packet_has_the_bound_of_its_own_frame_and_its_error_is_within_that(tmp_path):
    """With that of an order's last frame in all its packets, a hop aged the time half as much again."""
    chain = sketch("g" + "".join(chr(0x100 + hop) for hop in range(20)), asks=1)
    with running(chain, tmp_path, long_naps=True) as city:
        shares, rises, before = [], 0, None
        for _ in range(500):
            city.step()
            sent, orders = city._air.sent(), city._air._radios.each["order"].copy()
            sent = sent[sent["relay"] > 0]
            shares += (abs(sent["error_ns"]) / (orders["bound"][sent["relay"]] * 4000.0 / 255)).tolist()
            if before is not None:
                rises += ((before["frames"] > 1) & (orders["bound"] > before["bound"])).sum()
            before = orders
    assert rises > 500 and 0.2 < max(shares) < 1


def test_senders_whose_rows_stay_sleep_through_an_epochs_news_and_its_start(wakes, tmp_path):
    """All used to wake within four frames at the news, and again in one frame at the switch."""
    with running(generate_city(80, seed=1), tmp_path, long_naps=True) as city:
        city.wait(3)
        epoch, most_woken = city._air.epoch, 0
        senders = [relay for relay, row in enumerate(city.plan.rows) if row.slots]
        city.do("drain", relays=[city.mesh.relays[senders[-1]].id])
        for _ in range(300):
            wakes.clear()
            city.step()
            most_woken = max(most_woken, len(wakes.keys() & senders))
        assert city._air.epoch > epoch and not city.rescues
    assert len(senders) > 20 and most_woken < len(senders) / 2


def test_a_sender_takes_no_long_nap_while_a_promise_is_broken_but_the_link_not_yet_down(tmp_path):
    """On a lossy link the radio wakes its relay before the silence is long enough to count."""
    with running(STREET, tmp_path, first_plan=PLAN, keep_plan=True, long_naps=True) as city:
        relay = city.relay(2)
        neighbours, link = relay._neighbours, relay._neighbours._links[0]
        link.beats, calm = 12, []
        for silent_frames in (4, 5):
            neighbours.judge(link.heard_frame + silent_frames, CYCLE_FRAMES, True, relay._layers_of)
            calm.append(relay._stands._is_calm())
        assert link.up and calm == [True, False]
