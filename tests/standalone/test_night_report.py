"""`report` with no emulator: from the page's samples, through its logbook, to the night's page."""

import json
from datetime import datetime

import pytest
from msgspec.structs import replace

from lanterncast.cli.main import main
from lanterncast.tools.web.logbook import KEPT_NIGHTS, Stretch, night_files
from lanterncast.tools.web.operator import logbook_writer
from lanterncast.tools.web.operator.logbook_writer import LogbookWriter, Stretches
from tests.web.test_reported_view import FAR, City

START_S = 1_800_000_000


@pytest.fixture
def writer(tmp_path, monkeypatch):
    (tmp_path / "network.json").touch()
    monkeypatch.setattr(logbook_writer.Thread, "start", lambda thread: None)
    return LogbookWriter(tmp_path, START_S)


def play_a_night(writer, pages):
    """It lasts a minute. One access point is dark for 4 s, and no controller answers for 10 s."""
    (city := City(has_hub=False)).after(4)
    notes = city.notes
    for half_s in range(120):
        city.roofs[FAR].layers = 0 if 23 <= half_s < 31 else 2
        city.notes = {} if 60 <= half_s < 80 else notes
        city.after(0.5)
        for page in pages:
            if stretch := page.sample(city.monitor, city.log, START_S + city.now_s):
                writer.write(stretch)


def report(tmp_path, capsys):
    assert main(["report", str(tmp_path), "--json"]) == 0
    return json.loads(capsys.readouterr().out)


@pytest.mark.parametrize("pages", [1, 2])
def test_it_counts_what_was_seen_once_and_says_what_was_not(writer, tmp_path, capsys, pages):
    play_a_night(writer, [Stretches() for _ in range(pages)])
    night = report(tmp_path, capsys)
    assert night["dark_s"] == {"last": pytest.approx(4, abs=0.6)} and night["viewers_peak"] == 37
    assert 8 <= night["unseen_s"] <= 10 and 45 <= night["seen_s"] <= 52
    assert night["viewer_hours"] * 3600 == pytest.approx(37 * night["seen_s"] - 30 * 4, abs=20)
    assert "1 gap" in night["not_judged"][0] and "Collisions" in night["not_judged"][1]
    with open(night["page"], encoding="utf-8") as page:
        assert page.read().count("1 dark for up to") == 1


@pytest.mark.parametrize("last_s", [8, 18])
def test_w2848_what_only_the_second_page_saw_counts_after_the_first_has_stopped(
    writer, tmp_path, capsys, last_s
):
    for start_s, end_s in [(0, 5), *((at_s, at_s + 5) for at_s in range(3, last_s, 5))]:
        writer.write(Stretch(START_S + start_s, START_S + end_s, "town", dark_s={"yard": 5}))
    night = report(tmp_path, capsys)
    assert (night["seen_s"], night["unseen_s"], night["dark_s"]) == (last_s, 0, {"yard": last_s})


def test_a_torn_line_costs_only_itself_and_names_stay_text(writer, tmp_path, capsys):
    writer.write(Stretch(START_S, START_S + 5, "<b>", dark_s={"<i>": 1}))
    with night_files(tmp_path)[0].open("ab") as file:
        file.write(b'{"start_s": \xff')
    LogbookWriter(tmp_path, START_S).write(Stretch(START_S + 5, START_S + 10, "<b>"))
    night = report(tmp_path, capsys)
    assert night["seen_s"] == 10 and "1 line of the logbook" in night["not_judged"][0]
    with open(night["page"], encoding="utf-8") as page:
        assert "<b>" not in (text := page.read()) and "&lt;i&gt;" in text


def test_old_nights_go_and_an_empty_logbook_is_no_night(writer, tmp_path, capsys):
    assert main(["report", str(tmp_path)]) == 2 and "logbook is empty" in capsys.readouterr().err
    for night in range(KEPT_NIGHTS + 5):
        writer.write(Stretch(at_s := START_S + 86_400 * night, at_s + night + 1, "town"))
    assert len(night_files(tmp_path)) == KEPT_NIGHTS + 1
    assert report(tmp_path, capsys)["seen_s"] == KEPT_NIGHTS + 5


def test_w2029_two_pages_give_one_history_and_silence_that_no_account_settled_is_owned(
    writer, tmp_path, capsys
):
    (city := City(has_hub=False)).after(4)
    pages = [Stretches(), Stretches()]
    for half_s in range(80):
        city.verdicts = replace(city.verdicts, cut=frozenset([(2, 3)] * (half_s >= 20)))
        city.roofs[FAR].is_heard = half_s < 40
        city.after(0.5)
        # The first page stops before it has written of the cut, and comes back afterwards.
        for page in pages[14 < half_s < 26 : 1 + (half_s > 4)]:
            if stretch := page.sample(city.monitor, city.log, START_S + city.now_s):
                writer.write(stretch)
    night = report(tmp_path, capsys)
    assert 10 <= night["unknown_ap_s"] <= 17 and night["dark_s"] == {}
    with open(night["page"], encoding="utf-8") as page:
        assert page.read().count(" cut") == 1


def test_w2228_a_logbook_that_cannot_be_written_is_a_failure_and_loses_nothing(writer, tmp_path, capsys):
    def play(seconds):
        for _ in range(2 * seconds):
            seen = city.after(0.5)
            writer.sample(city.monitor, city.log)
            writer.write_waiting()
        return seen["health"]["text"]

    (city := City(has_hub=False)).after(4)
    city.reported_view.own_ailments = writer.ailments
    (tmp_path / "nights").touch()
    city.roofs[FAR].layers = 0
    play(10)
    city.roofs[FAR].layers = 2
    assert play(10) == "The record is not being saved"
    (tmp_path / "nights").unlink()
    assert play(10) == "Live"
    night = report(tmp_path, capsys)
    assert night["dark_s"]["last"] >= 9 and night["unseen_s"] == 0
    assert datetime.fromisoformat(night["began_at"]).timestamp() == pytest.approx(START_S + 505, abs=1)
