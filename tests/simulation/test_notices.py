"""Notices as orders, in simulated cities: how soon relays have them, and what they outlast."""

import random

import pytest

from lanterncast.emulator.simulation.swarm import run_seed
from lanterncast.model import resolving
from lanterncast.model.errors import UserError
from lanterncast.model.notices import Notice
from lanterncast.model.scenario import parse_action
from lanterncast.nodes.head_end.announcer import Announcer
from lanterncast.protocol.messages.board import read_board
from tests.outside.verdict import judge_folder
from tests.simulation.stories import running, sketch
from tests.simulation.test_maintenance import document

DIAMOND = sketch("gacd", "gbc")
LEAVE, STAY = {"en": "Leave", "es": "Salgan"}, {"en": "Stay"}


def shown(city, name):
    """What that relay would give its viewers' server."""
    board = read_board(city.relay(city.world.mesh.relay_index[name]).pictures.board(), None)
    standing = (each for each in board.notices if each.end_ms > 1000 * city.world.clock()) if board else ()
    return [dict(each.text) for each in standing if each.aps is None or f"at-{name}" in each.aps]


def noise(characters, seed=0):
    chance = random.Random(seed)
    return {"zh": "".join(chr(chance.randrange(0x4E00, 0x9FFF)) for _ in range(characters))}


def test_a_notice_does_not_wait_for_the_delay_and_ends_by_itself(tmp_path):
    with running(DIAMOND, tmp_path, delay_s=10) as city:
        city.wait(12)
        city.do("notice", text=LEAVE, seconds=3)
        city.do("notice", text=STAY, seconds=60, aps=["at-d"])
        city.wait(1)
        assert [shown(city, name) for name in "gabcd"] == [[LEAVE]] * 4 + [[LEAVE, STAY]]
        city.wait(2.1)
        assert [shown(city, name) for name in "cd"] == [[], [STAY]]
    assert not city.report.repairs and not city.report.dark_ap_s and not judge_folder(tmp_path)[0]


@pytest.mark.parametrize("head_ends", [1, 2])
def test_it_outlasts_every_restart_and_a_relay_that_was_away_hears_of_its_withdrawal(tmp_path, head_ends):
    with running(DIAMOND, tmp_path, head_ends=head_ends) as city:
        city.do("kill", relays=["d"])
        city.do("notice", text=LEAVE, seconds=600)
        city.wait(1)
        city.do("kill", controllers=["all"], head_end=True)
        city.do("restart", controllers=["all"], head_end=True, relays=["d"])
        city.wait(6)
        assert shown(city, "d") == [LEAVE]
        city.do("cut", links=[["c", "d"]])
        city.do("notice", text={})
        city.wait(5)
        assert (shown(city, "c"), shown(city, "d")) == ([], [LEAVE])
        city.do("mend", links=[["c", "d"]])
        city.wait(3)
        assert shown(city, "d") == []


def test_f2049_a_notice_does_not_wait_behind_the_hole_that_a_gateways_restart_left(tmp_path):
    with running(DIAMOND, tmp_path, delay_s=10) as city:
        city.wait(12)
        city.do("kill", relays=["g"])
        city.wait(1)
        city.do("restart", relays=["g"])
        city.wait(3)
        city.do("notice", text=LEAVE, seconds=60)
        city.wait(2)
        assert [shown(city, name) for name in "gabcd"] == [[LEAVE]] * 5


def test_f2049_notices_that_change_all_the_time_cost_no_picture(tmp_path):
    with running(DIAMOND, tmp_path) as city:
        city.do("notice", text=noise(500), seconds=600)
        city.do("notice", text=noise(170, 1), seconds=600, aps=["at-d"])
        for number in range(120):
            city.do("notice", text={"en": str(number)}, seconds=600, aps=["at-c"])
            city.wait(0.25)
        city.wait(2.5)
        assert shown(city, "c")[-1] == {"en": "119"}
    assert not city.report.dark_ap_s


def test_d2010_a_head_end_that_restarts_with_no_majority_airs_the_notices_again(tmp_path):
    with running(DIAMOND, tmp_path) as city:
        city.do("notice", text=LEAVE, seconds=600)
        city.wait(2)
        city.do("kill", controllers=["all"], head_end=True, relays=["d"])
        city.do("restart", head_end=True)
        city.wait(3)
        city.do("restart", relays=["d"])
        city.wait(6)
        assert shown(city, "d") == [LEAVE]


def test_d2005_a_notice_that_the_store_has_forgotten_is_taken_down(tmp_path, monkeypatch):
    """A restored store has no withdrawal to air."""
    with running(DIAMOND, tmp_path) as city:
        city.do("notice", text=LEAVE, seconds=600)
        city.wait(2)
        monkeypatch.setattr(resolving, "with_notice", lambda *words: ())
        city.do("notice", text={})
        city.wait(3)
        assert [shown(city, name) for name in "gabcd"] == [[]] * 5


def test_d2004_a_board_comes_back_once_a_clock_that_leapt_is_right_again():
    announcer, notices = Announcer(DIAMOND), (Notice((("en", "Leave"),), None, 60, 1060),)
    for frame, frame_0_s in enumerate((1000, 5000, 1000)):
        announcer.follow(frame, 3, notices, frame_0_s)
        assert bool(announcer.board) == (frame_0_s == 1000)


def test_what_replaces_and_withdraws_what_and_an_apply_leaves_them_standing(tmp_path):
    with running(DIAMOND, tmp_path) as city:
        city.do("notice", text=STAY, seconds=60)
        city.do("notice", text=STAY, seconds=60, aps=["at-d", "at-c"])
        city.do("notice", text=LEAVE, seconds=60)
        city.do("notice", text={"en": " "}, aps=["at-c"])
        city.do("apply", mesh=document(DIAMOND))
        city.wait(2)
        assert [shown(city, name) for name in "cd"] == [[LEAVE], [STAY, LEAVE]]


def test_the_largest_cost_no_picture_and_a_larger_one_is_refused_and_loses_nothing(tmp_path):
    with running(DIAMOND, tmp_path) as city:
        city.do("notice", text=noise(500), seconds=60)
        city.do("notice", text=noise(190, 1), seconds=60, aps=["at-d"])
        refusal = city.do("notice", text=noise(200, 2), seconds=60, aps=["at-c"]).refusal
        assert "has room for 2,000" in refusal[1]
        city.wait(15)
        assert shown(city, "d") == [noise(500), noise(190, 1)]
    assert not city.report.dark_ap_s and not city.report.unasked_switches_per_min_max


@pytest.mark.parametrize(
    ("fields", "words"),
    [
        ({"seconds": 5}, "needs 'text'"),
        ({"text": LEAVE}, "needs 'seconds'"),
        ({"text": "Leave", "seconds": 5}, "text"),
        ({"text": {'en"': "x"}, "seconds": 5}, "not a language tag"),
        ({"text": {"en": "x", "EN": "y"}, "seconds": 5}, "twice"),
        ({"text": {"en": "x" * 501}, "seconds": 5}, "limit is 500"),
        ({"text": {"en": "\x1b[2J"}, "seconds": 5}, "control character"),
        ({"text": LEAVE, "seconds": 5, "aps": []}, "names no access point"),
        ({"text": LEAVE, "seconds": 5, "aps": ["nowhere"]}, "'nowhere' is not in"),
    ],
)
def test_a_bad_one_is_refused(fields, words):
    with pytest.raises(UserError, match=words):
        parse_action({"do": "notice", **fields}, DIAMOND, 3, 1)


def test_the_swarm_gives_notices_and_its_judge_misses_them_if_they_are_not_aired(monkeypatch):
    assert not run_seed(3, 6, notices=True).problems
    monkeypatch.setattr(Announcer, "add_to", lambda self, picture: picture)
    assert "lacks the notices" in "".join(run_seed(3, 6, notices=True).problems)
