"""Where head-ends leave viewers dark, since going on could put two epochs in one frame.

Each waits, says for whom, and goes on by itself. journal/bugs/ has the reasons, under Y6, F15 and F19.
"""

import pytest

from lanterncast.nodes.head_end.wait_watch import WaitWatch
from tests.simulation.stories import flap, running, sketch
from tests.simulation.test_known_breaches import open_bug, raise_if_late
from tests.simulation.watching import dark, layers_of, longest_break_s

BEYOND_THE_SPLIT = frozenset({"head-end", "gateway 1"}), frozenset({"head-end", "gateway 0", "controller"})


def listen_to(city, head_end_index, monkeypatch):
    """Feeds a watch as the head-end's process does. The last of the list is what it says now."""
    station, said = city.head_ends[head_end_index], []
    watch = WaitWatch(city.mesh, head_end_index, controllers=3, paired=city.scenario.head_ends == 2)
    hear, tick = station.hear, station.tick

    def hearing(message, **how):
        watch.hear(message)
        return hear(message, **how)

    def ticking(frame, pictures):
        mail = tick(frame, pictures)
        said.append(watch.look(frame, station.head_end))
        return mail

    monkeypatch.setattr(station, "hear", hearing)
    monkeypatch.setattr(station, "tick", ticking)
    return said


def assert_only_late(report):
    assert {breach.promise for breach in report.breaches} <= {4}


def test_y6_the_survivor_waits_for_a_lost_gateway_and_then_for_the_controllers(tmp_path, monkeypatch):
    """It cannot tell whether it was only cut off, while the others went on to a newer epoch."""
    controllers = "controller 0, controller 1, controller 2"
    with running(sketch("ga"), tmp_path, head_ends=2, clean=False) as city:
        said = listen_to(city, 0, monkeypatch)
        city.do("kill", head_ends=["standby"], controllers=["all"], relays=["g"])
        city.wait(0.5)
        assert said[-1] == f"it has no quorum, as it does not hear head-end 1, {controllers}, gateway g"
        city.do("restart", relays=["g"])
        city.wait(4)
        assert len(city.dark()) == 2
        assert said[-1].endswith(f"the newest epoch, and it does not hear {controllers}")
        city.do("restart", controllers=["all"])
        city.wait(3)
        assert (dark(city), said[-1]) == ([], None)
    assert_only_late(city.report)


def test_y6_video_returns_once_a_head_end_lasts_long_enough_to_make_a_picture(tmp_path):
    """A fault that follows the active one about leaves no video, however quick a takeover is."""
    with running(sketch("ga"), tmp_path, head_ends=2, clean=False) as city:
        flap(city, "isolate", lost_s=0.35, back_s=0.05, times=10)
        assert dark(city) == []
    assert_only_late(city.report)
    assert longest_break_s(city.report) < 10 * 0.4 + 2


def test_f19_after_a_split_the_site_with_no_quorum_waits_for_the_other(tmp_path, monkeypatch):
    with running(sketch("g", "h", gateways="gh"), tmp_path, head_ends=2, clean=False) as city:
        active, standby = (listen_to(city, head_end_index, monkeypatch) for head_end_index in (0, 1))
        with monkeypatch.context() as split:
            split.setattr(city.world, "cut_off_from", BEYOND_THE_SPLIT.__getitem__)
            city.wait(3.5)
            assert layers_of(city, 0) and not (city.layers(1) or city.head_ends[1].head_end)
            silent = "head-end 0, controller 0, controller 1, controller 2, gateway g"
            assert (active[-1], standby[-1]) == (None, f"it has no quorum, as it does not hear {silent}")
        city.wait(3)
        assert (dark(city), standby[-1]) == ([], None)
    assert_only_late(city.report)


@open_bug("F19", strict=True)
def test_f19_both_sites_of_a_split_have_video(tmp_path, monkeypatch):
    with running(sketch("g", "h", gateways="gh"), tmp_path, head_ends=2, clean=False) as city:
        with monkeypatch.context() as split:
            split.setattr(city.world, "cut_off_from", BEYOND_THE_SPLIT.__getitem__)
            city.wait(4)
        city.wait(4)
    raise_if_late([*map(str, city.report.breaches)], longest_break_s(city.report), at_most_s=4 + 2)


@pytest.mark.parametrize("restarted", [["h"], []], ids=["a gateway restarts too", "a gateway is away"])
def test_f15_a_lone_head_end_that_nobody_can_vouch_to_waits_for_a_majority(restarted, tmp_path, monkeypatch):
    """That gateway may have aired a newer epoch than the other knows of."""
    with running(sketch("gah", gateways="gh"), tmp_path) as city:
        city.do("kill", controllers=[0, 1], head_end=True, relays=["h"])
        city.do("restart", head_end=True, **({"relays": restarted} if restarted else {}))
        while not city.head_ends[0]:
            city.step()
        said = listen_to(city, 0, monkeypatch)
        city.wait(4)
        assert city.dark() and said[0] is None and said[-1].endswith("since gateway h cannot vouch for that")
        city.do("restart", controllers=[0, 1])
        city.wait(3)
        assert (dark(city), said[-1]) == ([], None)
    assert city.report.excused


def test_a_survivor_that_can_go_on_waits_for_nobody(tmp_path, monkeypatch):
    with running(sketch("ga"), tmp_path, head_ends=2) as city:
        said = listen_to(city, 1, monkeypatch)
        city.wait(0.5)
        said.clear()
        city.do("kill", head_end=True, controllers=["all"])
        city.wait(2)
        assert (dark(city), set(said)) == ([], {None})
