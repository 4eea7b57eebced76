import pytest

from lanterncast.nodes.relay.relay import Relay
from lanterncast.protocol.messages.leases import SENDER_ORDER_FRAMES
from tests.simulation.stories import parent_of, running, sketch
from tests.simulation.watching import dark, layers_at, longest_break_s, play_out, starved

DIAMOND = sketch("gabxy", "gcdx")
RING = sketch("gabcdefhijkg")


def test_a_standby_hides_a_senders_death(tmp_path):
    with running(DIAMOND, tmp_path) as city:
        city.do("kill", relays=[parent_of(city, "x")])
        city.wait(2.5)
        assert layers_at(city, "y") >= 3
        play_out(city)
    assert city.report.longest_outage_s == 0 and city.report.longest_starvation_s < 0.3


def test_without_standbys_the_controller_repairs_it(tmp_path):
    with running(DIAMOND, tmp_path, reserve=False) as city:
        assert sum(bool(city.plan.rows[DIAMOND.relay_index[name]].slots) for name in "bd") == 1
        city.do("kill", relays=[parent_of(city, "x")])
        city.wait(2.5)
        assert layers_at(city, "y") >= 3
    assert longest_break_s(city.report) < 1.5


@pytest.mark.parametrize("fault", ["kill", "pause", "isolate"])
def test_the_leader_fails_together_with_a_sender(tmp_path, fault):
    with running(DIAMOND, tmp_path, reserve=False) as city:
        leader = city.controllers.leader
        city.do("kill", relays=[parent_of(city, "x")])
        city.do(fault, controllers=["leader"])
        city.wait(3)
        assert city.controllers.leader != leader
        assert dark(city) == []


def test_a_cut_that_leaves_only_the_long_way_round(tmp_path):
    with running(RING, tmp_path, reserve=False) as city:
        city.do("cut", links=[["g", "a"]])
        city.wait(3)
        assert parent_of(city, "a") == "b"
        assert layers_at(city, "a") >= 3


@pytest.mark.parametrize("delay_s", [0.1, 0.3, 0.5])
def test_the_relay_that_a_repair_leans_on_dies_too(tmp_path, delay_s):
    with running(sketch("gaxy", "gbx", "gcx"), tmp_path, reserve=False) as city:
        city.do("kill", relays=[parent_of(city, "x")])
        city.wait(delay_s)
        newest = city.commits[max(city.commits)].plan
        city.do("kill", relays=[city.mesh.relays[newest.rows[city.mesh.relay_index["x"]].parent].id])
        city.wait(3)
        assert dark(city) == []


def test_a_district_goes_dark_and_reboots(tmp_path):
    with running(sketch("gabcdef", "ahc"), tmp_path) as city:
        city.do("kill", relays=list("cdef"))
        city.wait(2)
        city.do("restart", relays=["all"])
        city.wait(3)
        assert layers_at(city, "f") >= 3


def test_a_flapping_link_is_left_alone(tmp_path):
    with running(DIAMOND, tmp_path) as city:
        first = parent_of(city, "x")
        for _ in range(5):
            city.do("cut", links=[[first, "x"]])
            city.wait(0.3)
            city.do("mend", links=["all"])
            city.wait(0.3)
        assert parent_of(city, "x") != first
    assert city.report.epochs <= 4


def test_a_second_gateway_takes_over_from_a_dead_one(tmp_path):
    with running(sketch("gabcdh", gateways="gh"), tmp_path, reserve=False) as city:
        city.do("kill", relays=["g"])
        city.wait(3)
        assert layers_at(city, "a") >= 3


def test_the_stream_outlives_every_controller(tmp_path):
    with running(DIAMOND, tmp_path) as city:
        city.do("kill", controllers=["all"])
        city.wait(4)
        assert layers_at(city, "y") >= 3
        play_out(city)
    assert city.report.longest_outage_s == 0


def test_a_restarted_head_end_goes_on_from_the_newest_epoch(tmp_path):
    with running(DIAMOND, tmp_path) as city:
        city.do("kill", relays=[parent_of(city, "x")])
        city.wait(0.2)
        city.do("kill", head_end=True)
        city.do("restart", head_end=True)
        city.wait(3)
        assert starved(city) == []
        assert city.plan.epoch == max(city.commits) > 1
        play_out(city)
        assert dark(city) == []


def test_a_raised_ask_is_granted_where_there_is_airtime(tmp_path):
    with running(sketch("gabc", asks=1), tmp_path) as city:
        city.do("viewers", ap="at-c", counts=[0, 0, 0, 1])
        city.wait(2)
        assert layers_at(city, "c") == 4


def test_clocks_left_to_themselves_collide(tmp_path):
    crowd = sketch(*(f"g{a}{b}" for a, b in zip("abcdefhi", "ABCDEFHI", strict=True)))
    with running(crowd, tmp_path, discipline=False, clean=False) as city:
        city.wait(1)
    assert city.report.collisions > 0
    assert city.report.verdicts[1] == "broken"


def test_a_hub_keeps_the_base_layer_flowing_to_fifty_leaves_that_each_lose_2_percent(tmp_path):
    with running(sketch(*(f"g{leaf}" for leaf in map(chr, range(0x100, 0x132))), asks=1), tmp_path) as city:
        city.do("loss", rate=0.02)
        city.wait(8)
    assert longest_break_s(city.report) < 1.2


def test_a_sender_thinks_less_than_half_as_often_as_in_trouble_even_under_loss(tmp_path, monkeypatch):
    def wakes_in_2_s():
        steps = []
        monkeypatch.setattr(sender, "step", lambda inbox: steps.append(0) or Relay.step(sender, inbox))
        city.wait(2)
        return len(steps)

    with running(sketch("gabc"), tmp_path) as city:
        city.wait(5)
        sender = city.relay(city.mesh.relay_index["a"])
        calm = wakes_in_2_s()
        city.do("loss", rate=0.03)
        city.wait(1)
        assert 2 * max(calm, wakes_in_2_s()) < city.mesh.radio.frames(2) / SENDER_ORDER_FRAMES


@pytest.mark.parametrize("after_frames", [0, 4, 8])
def test_a_pause_shorter_than_its_order_does_not_make_a_relay_blame_its_links(tmp_path, after_frames):
    with running(sketch("gabc"), tmp_path) as city:
        city.wait(5 + after_frames / 100)
        city.do("pause", relays=["a"])
        city.wait(0.06)
        city.do("resume", relays=["a"])
        for _ in range(20):
            city.step()
            assert not city.relay(city.mesh.relay_index["a"])._neighbours.silent
