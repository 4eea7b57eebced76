"""An excuse rests on the air's record, and covers only the access points and frames that it touches."""

import json
from pathlib import Path

import pytest

from lanterncast.cli.main import main
from lanterncast.tools.audit import run_audit
from tests.audit.stage import LAST_FRAME, WITH_SPARE_SLOT, revised
from tests.audit.test_delay import UNHEARD, delayed, lose, rows_of_r3
from tests.audit.test_deputies import audit
from tests.audit.test_pacing import in_time

RAGGED, HARM = {"ragged-switch": 2}, {"order-cost-the-base": 1}


def r1_switches_late(stage):
    delayed(stage).commit(900, revised(WITH_SPARE_SLOT, 2))
    stage.play().packet(950, relay=1, layer=1).epoch = stage.packet(950, relay=1, layer=2).epoch = 1
    return stage


@pytest.mark.parametrize(
    ("lost", "counts"),
    [
        ((901, 119, 4, 5), RAGGED),
        ((300, 119, 1, 0), RAGGED),
        ((900, 119, 1, 0), {}),
        ((951, 119, 1, 0), RAGGED),
        ((999, 119, 1, 0), RAGGED),
    ],
    ids=["far away", "long ago", "on its way", "W522: just after it", "W522: later in that second"],
)
def test_w105_only_a_loss_on_its_own_way_excuses_a_late_switch(stage, lost, counts):
    stage.event(200, "loss", rate=0.01)
    r1_switches_late(stage).lost.append(lost)
    assert stage.audit().breach_counts == counts


def test_w105_a_link_that_failed_long_ago_and_far_away_excuses_no_late_switch(stage):
    stage.event(200, "loss", rate=0.9, links=[["r4", "r5"]])
    assert r1_switches_late(stage).audit().breach_counts == RAGGED


def test_k4_nor_does_a_head_ends_word_that_its_line_is_slow(stage):
    line = {"frame": 100, "head_end": 0, "gateway": "r0", "state": "thin", "outside": True}
    (r1_switches_late(stage).write() / "lines.jsonl").write_text(json.dumps(line) + "\n")
    assert run_audit(stage.directory).breach_counts == RAGGED


@pytest.mark.parametrize(
    ("loss", "counts"),
    [
        ({"rate": 0.01}, HARM),
        ({"rate": 0.9, "links": [["r4", "r5"]]}, HARM),
        ({"rate": 0.15}, {}),
        ({"rate": 0.01, "burst_ms": 500}, {}),
    ],
)
def test_w105_what_a_drain_costs_on_lossy_links_is_a_breach_or_is_named_as_not_judged(stage, loss, counts):
    delayed(stage).event(100, "loss", **loss)
    stage.event(900, "drain", relays=["r5"])
    report = rows_of_r3(stage, (250, 2, 0), (1150, 0, 225), (1250, 2, 250)).play().audit()
    assert report.breach_counts == counts
    assert [(each.clause, each.ap_s) for each in report.not_judged] == [(*HARM, 1)] * (not counts)
    assert any("not judged for 1 access-point" in caveat for caveat in report.caveats()) == (not counts)


def test_w524_what_was_not_judged_is_nowhere_called_kept(stage, capsys):
    delayed(stage).event(100, "loss", rate=0.15)
    stage.event(900, "drain", relays=["r5"])
    report = rows_of_r3(stage, (250, 2, 0), (1150, 0, 225), (1250, 2, 250)).play().audit()
    assert (report.ok, report.all_kept, report.verdicts[0]) == (True, False, "not judged")
    assert main(["audit", str(stage.directory)]) == 3
    assert "NOT JUDGED  Steady quality" in capsys.readouterr().out
    assert main(["report", str(stage.directory), "--json"]) == 0
    found = json.loads(capsys.readouterr().out)
    page = Path(found["page"]).read_text()
    assert found["verdicts"]["0"] == "not judged"
    assert "1 access-point seconds were not judged" in page and "Every promise was kept" not in page


@pytest.mark.parametrize(("was_cut_off", "dark_s"), [(False, 2), (True, 1)])
def test_k2_skipped_pictures_count_as_dark_unless_the_relay_was_cut_off(stage, was_cut_off, dark_s):
    if was_cut_off:
        stage.event(704, "cut", links=[["r2", "r3"]])
        stage.event(900, "mend", links=[["r2", "r3"]])
    rows_of_r3(lose(delayed(stage), range(704, 900)), (250, 2, 0), (950, 0, 175), (1050, 2, 225))
    filling_s = 1.5
    assert stage.play().audit().dark[0].dark_s == filling_s + dark_s


def test_k2_so_playing_sooner_shortens_no_outage(stage):
    rows_of_r3(delayed(stage), (250, 2, 0), (750, 0, 125), (1002, 2, 225))
    report = stage.play().audit()
    assert (report.longest_outage_s, report.breach_counts) == (4, {"outage": 1})


class TestAnInterrupt:
    """K11. The record goes on for a second after the last frame that counts."""

    @pytest.mark.parametrize(("since", "counts"), [(1390, {"outage": 1}), (1410, {})])
    def test_cuts_no_outage_short(self, stage, since, counts):
        rows_of_r3(delayed(stage), (250, 2, 0), (since, 0, (since - 250) // 4))
        report = audit(stage.play(), in_time())
        assert report.breach_counts == counts
        assert report.longest_outage_s == (3.1 if counts else (LAST_FRAME + 1 - since) / 100)

    def test_nor_a_starvation_that_viewers_have_yet_to_see(self, stage):
        lose(delayed(stage, 4.5), range(1380, 1700)).play()
        assert audit(stage, in_time(), first_frame=450).breach_counts == {"starvation": 1}


def test_w100_a_false_row_that_is_dated_inside_a_pause_is_reported(stage):
    delayed(stage).event(600, "pause", relays=["r3"])
    stage.event(600, "cut", links=[["r2", "r3"]])
    stage.event(1000, "resume", relays=["r3"])
    rows_of_r3(stage, (250, 2, 0), (602, 0, 88), (950, 2, 175))
    assert stage.play().audit().breach_counts == UNHEARD
