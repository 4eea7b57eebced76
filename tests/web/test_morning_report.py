"""The audience of a night, and what loss cost, through `report`."""

import csv
import json
import shutil
from pathlib import Path

import pytest

from lanterncast.cli.main import main
from lanterncast.record.blame import NOBODY
from lanterncast.tools.audit import examine
from lanterncast.tools.web.report import night
from lanterncast.tools.web.report.epochs import PLANNER, WINDFALL
from lanterncast.tools.web.report.losses import lossy_links, lost_layers
from tests.audit.conftest import ring  # noqa: F401
from tests.audit.stage import Stage
from tests.audit.test_audience import append, date
from tests.audit.test_ladders import THIN, thin_from, wide  # noqa: F401
from tests.web.test_report_pages import MARKUP, Page, rename

RELEASED = Path(__file__).parents[1] / "released"


@pytest.fixture(autouse=True)
def here(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def evening(name, crowd=10):
    """15 s. At ap1, `crowd` can use one layer and 2 can use three, of which it has two.

    ap5 has 4 real viewers until its relay dies after 5 s, and 3 scripted ones who wait 2.5 s for it.
    """
    stage = Stage(Path(name))
    stage.event(100, "viewers", ap="ap1", counts=[crowd, 0, 2])
    stage.event(100, "viewers", ap="ap5", counts=[0, 3])
    stage.event(600, "kill", relays=["r5"])
    stage.event(800, "restart", relays=["r5"])
    stage.serve([5], (600, 0), (850, 2))
    record = stage.play().write()
    append(record, "viewers", *({"frame": f, "ap": "ap5", "counts": [n]} for f, n in ((100, 4), (599, 0))))
    return record


def sheet(name):
    with Path("csv", f"{name}.csv").open(encoding="utf-8-sig", newline="") as file:
        return list(csv.DictReader(file))


def seconds(row, *columns):
    return [round(float(row[column]) * 3600, 2) for column in columns]


def test_the_audience_by_place_time_and_quality(capsys):
    date(evening("record"), "2027-03-05T19:30:00+01:00")
    assert main(["report", "record", "--csv", "csv"]) == 0
    page, said = Page(Path("record/report.html")), capsys.readouterr().out
    for words in ("19 viewers, at 19:30:01", "7 viewers at 1 access point, for 7.5 viewer-seconds in all"):
        assert words in page.texts and words in said
    assert "Friday 5 March 2027, 19:30:01 to 19:30:16 (UTC+01:00)" in said and page.self_contained

    qualities = "hours_dark", "hours_at_layer_1", "hours_at_layer_2", "hours_at_layer_3"
    first, _, _, last = sheet("places")
    assert seconds(first, *qualities) == [0, 150, 30, 0] and seconds(last, *qualities) == [
        7.5,
        19.96,
        37.5,
        0,
    ]
    assert float(first["mean_mbps"]) == pytest.approx((150 * 0.4 + 30 * 1.2) / 180)
    assert [last[key] for key in ("viewers_peak", "viewers_darkened", "dark_s")] == ["7", "7", "2.5"]
    times = sheet("times")
    assert [row["dark_viewers_peak"] for row in times] == [*"00000333", *"0" * 7]
    assert [row["viewers_peak"] for row in times] == ["19"] * 5 + ["15"] * 10
    assert times[7]["began_at"] == "2027-03-05T19:30:08+01:00" and seconds(times[7], "hours_dark") == [1.5]
    for name in ("places", "times", "places-by-time"):
        total = sum(float(row["viewer_hours"]) for row in sheet(name))
        assert total == pytest.approx(examine("record").report.viewer_hours, abs=1e-6)


@pytest.mark.parametrize("most_periods", [3, 240])
def test_records_of_every_release_are_one_night_in_whatever_order(capsys, monkeypatch, most_periods):
    monkeypatch.setattr(night, "MOST_PERIODS", most_periods)
    date(evening("late", crowd=30), "2027-03-06T00:10:00.4+01:00")
    date(evening("early"), "2027-03-05T23:50:00+01:00")
    evening("undated", crowd=20)
    old = [str(path) for path in sorted(RELEASED.glob("0.*/record"))]
    records = ["late", *old, "early", "undated"]
    assert main(["report", *records, "--csv", "csv", "--json"]) == 0
    found, alone = json.loads(capsys.readouterr().out), [examine(record).report for record in records]
    assert found["viewers_peak"] == 39 and found["began_at"] == "2027-03-05T23:50:01.000+01:00"
    assert found["viewer_hours"] == pytest.approx(sum(report.viewer_hours for report in alone), abs=1e-5)
    for name in ("places", "times", "places-by-time"):
        assert sum(float(row["viewer_hours"]) for row in sheet(name)) == pytest.approx(
            found["viewer_hours"], abs=1e-5
        )
    dated = [row for row in sheet("times") if row["began_at"]]
    assert (dated[0]["viewers_peak"], dated[-1]["viewers_peak"] in ("35", "39")) == ("19", True)
    assert sum(float(row["air_s"]) for row in dated) == pytest.approx(30)
    texts = Page(Path("night.html")).texts
    assert sorted(records, key=texts.index) == [*old, "undated", "early", "late"]
    assert any("23:50 to Saturday 6 March, 00:10 (UTC+01:00)" in text for text in texts)


def test_no_viewer_is_counted_twice_and_a_run_that_never_began_is_named(capsys):
    shutil.copytree(date(evening("one"), "2027-03-05T19:30:00Z"), "copy")
    date(evening("beside"), "2027-03-05T19:30:09Z")
    for other, why in (("copy", "the same run"), ("beside", "at the same time"), ("nowhere", "not a record")):
        assert main(["report", "one", other]) == 2 and why in capsys.readouterr().err
    assert not Path("night.html").exists()
    stillborn = Stage(Path("stillborn"))
    stillborn.served.clear()
    (stillborn.write() / "run.json").write_text("{}")
    assert main(["report", "one", "stillborn"]) == 0
    assert "Left out: stillborn cannot be judged" in capsys.readouterr().out
    assert any(text.startswith("Left out: stillborn") for text in Page(Path("night.html")).texts)


def test_one_broken_run_breaks_the_night(capsys):
    broken = Stage(Path("broken"))
    broken.serve([3], (700, 0), (1200, 2))
    assert main(["report", str(evening("fine")), str(broken.play().write()), "--json"]) == 1
    assert json.loads(capsys.readouterr().out)["verdicts"]["4"] == "broken"


def test_names_stay_text():
    values = ["=1+1", "+49", "-a", "@a", " =a", "007", "1E5", "3/4", "Mar-1", "SEPT2", "true", "'quoted"]
    plain = ['Café, "Süd"', "market", "r1", "屋根"]
    wanted = (
        {name: f"'{name}" for name in [*values, MARKUP]} | {name: name for name in plain} | {"a;=b": "a;'=b"}
    )
    mesh = json.loads((path := evening("record") / "mesh.json").read_text())
    mesh["access_points"] += [{"id": name, "relay": "r3", "asks": 2} for name in wanted]
    path.write_text(json.dumps(mesh))
    info = json.loads((run := path.parent / "run.json").read_text())
    run.write_text(json.dumps(info | {"access_points": len(mesh["access_points"])}))
    append(
        path.parent,
        "viewers",
        *({"frame": 700, "ap": name, "counts": [1 + (name == MARKUP)]} for name in wanted),
    )
    for name in ("mesh.json", "epochs/1.json"):
        rename(path.parent / name, "r3", "=r3")
    assert main(["report", "record", "--csv", "csv"]) == 0
    assert [(row["access_point"], row["relay"]) for row in sheet("places")[4:]] == [
        (n, "'=r3") for n in wanted.values()
    ]
    assert {row["access_point"] for row in sheet("places-by-time")} == {"ap1", "ap5", *wanted.values()}
    assert (page := Page(Path("record/report.html"))).self_contained and MARKUP in page.texts


def test_it_replaces_its_own_sheets_and_no_others(capsys):
    words = ["report", str(evening("record")), "--csv", "csv"]
    assert main(words) == main(words) == 0
    Path("csv/times.csv").write_text("train,leaves")
    assert main(words) == 2 and "not a report's" in capsys.readouterr().err
    assert Path("csv/times.csv").read_text() == "train,leaves"


def test_a_lossy_link_is_named_and_charged_with_the_layers_that_it_cost():
    """ap2 and ap3 lack their second layer, of 0.8 Mbps, until it is back or no longer asked for."""
    stage = Stage(Path("record"))
    stage.event(300, "loss", rate=0.2, links=[["r1", "r2"]])
    stage.serve([2, 3], (900, 1), (1300, 2))
    stage.event(1000, "viewers", ap="ap3", counts=[1])
    stage.event(1300, "loss", rate=0)
    stage.serve([5], (700, 1), (750, 0), (800, 1), (900, 2))
    audit = examine(record := stage.play().write())

    lost = {
        failure: (cost.access_points, cost.longest_s, round(cost.mbit, 3))
        for failure, cost in lost_layers(audit).items()
    }
    assert lost == {0: (2, 4, 4), NOBODY: (1, 1.5, 1.2)}
    [link] = lossy_links(audit)
    assert link[:6] == pytest.approx((1, 2, 10, 0.2, 0, 2))
    assert link.mbps == pytest.approx(2 - 1.6 * 5 / 20) and link.others_mbps == pytest.approx(2 - 3.4 / 20)
    main(["report", str(record)])
    assert {"r1 to r2", "4 Mbit: 2 access points lacked 0.8 Mbps for up to 4 s"} <= set(
        Page(record / "report.html").texts
    )


LOSSY = {"kind": "more loss", "links": [["r4", "r5"]]}


@pytest.mark.parametrize(
    ("rate_after", "reason", "charged"),
    [
        (0.1, [LOSSY], 0),
        (0, [LOSSY], NOBODY),
        (0.1, [LOSSY, {"kind": "guarantee", "aps": ["ap2"], "mbps": 1.2}], 3),
        (0.1, [{"kind": "guarantee", "aps": ["ap2"], "mbps": 0}], WINDFALL),
        (0.1, [{"kind": "demand", "relays": ["r2"]}], PLANNER),
        (0.1, None, NOBODY),
        (0.1, "damaged", NOBODY),
    ],
)
def test_w1007_a_thinner_ladder_is_charged_to_what_its_epoch_was_for(wide, rate_after, reason, charged):  # noqa: F811
    wide.event(100, "loss", rate=0.1, links=[["r4", "r5"]])
    wide.event(150, "loss", rate=rate_after, links=[["r0", "r1"] if rate_after else ["r4", "r5"]])
    wide.event(160, "loss", rate=0, links=[["r0", "r1"]])
    wide.event(1280, "guarantee", ap="ap2", least_mbps=1.2)
    wide.commit(1290, THIN)
    commits = (record := thin_from(wide.play(), 1300).write()) / "commits.jsonl"
    *earlier, last = map(json.loads, commits.read_text().splitlines())
    commits.write_text(
        "".join(json.dumps(c) + "\n" for c in (*earlier, last | ({"reason": reason} if reason else {})))
    )
    lost = lost_layers(examine(record))
    assert {failure: cost.mbit for failure, cost in lost.items()} == {charged: pytest.approx(4 * 3 * 0.4)}


def test_w1009_changes_of_loss_push_no_failure_out_of_the_table():
    stage = Stage(Path("record"))
    for frame in range(300, 600):
        stage.event(frame, "loss", rate=frame % 7 / 1000, links=[["r1", "r2"]])
    stage.event(900, "kill", controllers=[2])
    main(["report", str(record := stage.play().write())])
    assert {"300 changes of loss on 1 link", "kill controller 2"} <= set(Page(record / "report.html").texts)
