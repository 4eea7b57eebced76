"""What `audit`, `report` and `explain` make of a right run with drains and changes of the mesh."""

import csv
import json
import re
import shutil

import pytest

from lanterncast.cli.main import main
from lanterncast.emulator.simulation.simulation import Simulation
from lanterncast.model.actions import Action
from lanterncast.model.scenario import Scenario
from lanterncast.record import history_cap, tables
from lanterncast.record.record import RecordWriter
from lanterncast.tools.audit import examine, run_audit
from lanterncast.tools.web.report.night_page import Chapter
from tests.simulation.stories import running, sketch
from tests.simulation.test_growth import add
from tests.simulation.test_maintenance import DIAMOND


@pytest.fixture(scope="module")
def changed(tmp_path_factory):
    """In a ring, n is added and e removed. Then a is drained, and switched off and on."""
    folder = tmp_path_factory.mktemp("changed") / "record"
    with running(sketch("gabcdg", "gec"), folder) as city:
        city.wait(2)
        add(city, "gn", without="e")
        city.wait(4)
        for verb in ("drain", "kill", "restart"):
            city.do(verb, relays=["a"])
            city.wait(3)
    return folder, city


def explain(capsys, tmp_path, mesh, plan):
    capsys.readouterr()
    assert main(["explain", str(mesh), str(plan), "--json", "--out", str(tmp_path / "plan.html")]) == 0
    return json.loads(capsys.readouterr().out)


def test_w115_a_drained_roof_is_no_way_round(changed, capsys, tmp_path):
    folder, city = changed
    found = explain(capsys, tmp_path, folder / "mesh.json", folder / f"epochs/{city.plan.epoch}.json")
    [loss] = [loss for loss in found["losses"] if loss["relay"] == "d"]
    assert (loss["cut_off"], loss["unfed"], loss["left_out_after"]) == (2, 0, 3)


def test_w115_each_epoch_is_explained_with_the_mesh_that_was_in_force(changed, capsys, tmp_path):
    folder, _ = changed
    for mesh in (folder / "mesh.json", *folder.glob("meshes/*")):
        for plan in folder.glob("epochs/*"):
            assert explain(capsys, tmp_path, mesh, plan)["score"]["access_points"] == 6
            assert main(["export", str(mesh), str(plan), "--out", str(tmp_path / "map.geojson")]) == 0


def test_w116_switching_a_drained_roof_off_and_on_is_no_failure(changed):
    report = changed[1].report
    assert not report.failures and report.dark_ap_s_without_failure == report.dark_ap_s > 3


def test_w116_an_access_point_that_is_not_in_the_mesh_is_not_dark(changed, tmp_path):
    folder, city = changed
    assert main(["report", str(folder), "--csv", str(tmp_path / "sheets")]) == 0
    rows = csv.DictReader((tmp_path / "sheets/places.csv").read_text("utf-8-sig").splitlines())
    dark = {row["access_point"]: float(row["dark_s"]) for row in rows if float(row["dark_s"])}
    assert dark == pytest.approx({point.ap: point.dark_s for point in city.report.dark})


def test_w116_what_an_order_cost_stands_beside_it(changed):
    page = Chapter("run", examine(changed[0])).details
    assert "no event" not in page
    assert 3 < float(re.search(r"kill a</td><td[^>]*>([\d.]+) access-point seconds", page)[1]) < 6


@pytest.mark.parametrize("is_stated", [True, False], ids=["now", "as 7de563e wrote it"])
def test_w109_a_roof_that_an_earlier_run_added_and_removed_makes_no_plan_invalid(tmp_path, is_stated):
    with running(DIAMOND, tmp_path / "first") as city:
        add(city, "dn")
        city.wait(3)
        add(city, without="n")
        city.wait(3)
    with RecordWriter(second := tmp_path / "second", DIAMOND, mode="simulate") as record:
        record.event(0, Action("apply", mesh=city.world.mesh))
        record.mesh_from(epoch := city.plan.epoch, city.world.mesh)
        for plan in map(examine(tmp_path / "first").commits.plan, (epoch, epoch + 1)):
            record.commit(0, plan)
        phase, slot = city.plan.rows[0].turns[0]
        record.sent.add([(phase, slot, 0, epoch, 0, -1, -1, 40, 0)])
        record.info.first_grown = record.info.first_grown if is_stated else None
        record.start_counting(1)
        record.stop_counting(50)
    assert not run_audit(second).breach_counts


def test_w109_w117_t105_a_size_cap_forgets_no_order(tmp_path, monkeypatch):
    monkeypatch.setattr(tables, "FILE_FRAMES", 100)
    monkeypatch.setattr(history_cap, "MARGIN_FRAMES", 400)
    with RecordWriter(tmp_path, DIAMOND, mode="simulate", cap_bytes=1) as record:
        city = Simulation(DIAMOND, Scenario(60, 1), record)
        city.warm_up()
        record.source_chosen(300, 2)
        record.source_on_air(305, 2)
        add(city, "dn")
        city.wait(3)
        for verb in ("drain", "kill", "restart", "undrain") * 2:
            city.do(verb, relays=["a"])
            city.wait(1.5)
        city.wait(10)
        record._air._saver.save(), record._saver.save()
        city.do("kill", relays=["n"], controllers=[2])
        city.wait(0.1)
        city.finish()
    assert tables.trimmed_before(tmp_path, tables.FORGOTTEN) > 1800
    report = run_audit(tmp_path)
    assert (report.breach_counts, report.backup_source_s) == ({}, 0) and report.dark_ap_s < 0.2
    assert [0 < (drain.safe_after_s or 0) < 1 for drain in report.maintenance] == [True, True]
    assert [failure.failure for failure in report.failures] == ["kill n, controller 2"]


def test_w445_a_record_that_has_lost_a_mesh_shows_nothing_and_blames_nobody(changed, tmp_path):
    shutil.copytree(changed[0], record := tmp_path / "record")
    (lost := next(record.glob("meshes/*"))).unlink()
    report = run_audit(record)
    assert (report.breach_counts, report.verdicts[1]) == ({}, "not shown")
    assert report.not_shown == f"the record lacks meshes/{lost.name}"


def test_w117_a_folder_that_the_cap_has_emptied_is_left_out_of_the_night(changed, tmp_path, capsys):
    shutil.copytree(changed[0], tmp_path / "record")
    (tmp_path / "record.1").mkdir()
    (tmp_path / "record.1/report.html").touch()
    words = ["report", "--out", str(tmp_path / "night.html"), str(tmp_path / "record")]
    assert main([*words, str(tmp_path / "record.1")]) == 0
    assert "record.1 no longer holds a record" in capsys.readouterr().out
    assert main([*words, str(tmp_path / "record.2")]) == 2
