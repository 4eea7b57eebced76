"""The simulator's charges against the slowest that were measured, in journal/bugs/bug-W67-*.md."""

import pytest

from lanterncast.controller.recovery import worst_recovery_s
from lanterncast.head_end.line_watch import LineWatch
from lanterncast.maps.generate import generate_city
from lanterncast.simulation.costs import JOB_S
from lanterncast.wire.cable import Report
from tests.simulation.stories import running, sketch, unaudited
from tests.simulation.test_recovery import EVERYTHING
from tests.simulation.test_rescue_on_the_air import TOWN
from tests.simulation.watching import longest_break_s


@pytest.mark.parametrize(
    ("kind", "took_ms", "for_its_size_ms"),
    [
        ("repair", 49, 13),
        ("search", 178, 91),
        ("improve", 235, 12),
        ("repair", 80, 11),
        ("repair", 121, 44),
        ("search", 199, 20),
    ],
)
def test_w67_a_job_is_charged_no_less_than_it_took(kind, took_ms, for_its_size_ms):
    assert 1000 * JOB_S[kind][0] + for_its_size_ms >= took_ms


def test_w67_the_last_of_120_relays_takes_as_long_to_restart_as_under_one_keeper(tmp_path):
    with unaudited(generate_city(120), tmp_path) as city:
        city.do("kill", relays=["all"])
        city.do("restart", relays=["all"])
        since = city.frame
        while not all(node.has_started for node in city._relays) and city.frame < since + 90:
            city.wait(0.01)
        took_frames = city.frame - since
    assert took_frames == 90


def test_w67_reports_go_round_a_cut_cable_only_after_its_beats_are_missed(tmp_path, monkeypatch):
    heard = []
    with unaudited(sketch("gah", gateways="gh"), tmp_path) as city:
        monkeypatch.setattr(LineWatch, "hear", lambda _, message: heard.append((city.frame, message)))
        city.do("cut", cables=[[0, "g"]])
        cut = city.frame
        city.wait(1)
    frames = [frame - cut for frame, said in heard if isinstance(said, Report) and said.gateway == 0]
    assert 12 < min(frames) < 20 and max(frames) > 90


W529 = pytest.mark.xfail(raises=pytest.fail.Exception, reason="W529")


@W529
@pytest.mark.parametrize("down_s", [0.05, 0.5])
def test_w529_relays_that_reboot_under_one_keeper_need_no_rescue(tmp_path, down_s):
    with running(TOWN, tmp_path) as city:
        city.do("kill", relays=["all"])
        city.wait(down_s)
        city.do("restart", relays=["all"])
        city.wait(2)
        assert not city.dark() and len(city.rescues) <= 1
    if city.rescues:
        pytest.fail("the rescue was called")


@W529
def test_w529_a_reboot_of_everything_under_one_keeper_takes_as_long_as_was_foreseen(tmp_path):
    with running(mesh := generate_city(120, 3, "strip"), tmp_path) as city:
        city.do("kill", **EVERYTHING)
        city.wait(0.3)
        city.do("restart", **EVERYTHING)
        city.wait(5)
    took_s, foreseen_s = longest_break_s(city.report), worst_recovery_s(mesh, city.commits[1].plan)
    assert took_s <= foreseen_s + 0.5
    if took_s > 1.1 * foreseen_s:
        pytest.fail(f"it took {took_s} s, for {foreseen_s}")
