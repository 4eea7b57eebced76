"""The simulator's charges against the slowest that were measured, in journal/bugs/bug-W67-*.md."""

import pytest

from lanterncast.emulator.simulation.costs import JOB_S
from lanterncast.nodes.head_end.line_watch import LineWatch
from lanterncast.protocol.messages.cable import Report
from lanterncast.tools.maps.generate import generate_city
from tests.simulation.stories import sketch, unaudited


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
