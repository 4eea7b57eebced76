"""A size cap takes old plans too, and the audit knows them from plans that were lost."""

import json

import pyarrow.parquet as pq

from lanterncast.cli.main import main
from lanterncast.emulator.simulation.simulation import Simulation
from lanterncast.model.mesh_file import load_mesh
from lanterncast.model.scenario import load_scenario
from lanterncast.record import history_cap, tables
from lanterncast.record.record import RecordWriter
from lanterncast.system import durable
from lanterncast.tools.audit.run import run_audit
from tests.audit.stage import verdict_on
from tests.cluster.rig import write_ladder, write_scenario

CAP_BYTES = 120_000


def test_plans_that_ran_only_before_the_oldest_transmission_go(tmp_path, monkeypatch):
    monkeypatch.setattr(tables, "FILE_FRAMES", 200)
    verbs = [("kill", "a1"), ("restart", "a1"), ("kill", "b1"), ("restart", "b1")] * 2
    events = [{"at": 1 + 4 * n, "do": do, "relays": [relay]} for n, (do, relay) in enumerate(verbs)]
    record, scenario = tmp_path / "record", write_scenario(tmp_path, 34, *events)
    assert (
        main(["simulate", str(write_ladder(tmp_path)), "--scenario", str(scenario), "--out", str(record)])
        == 0
    )
    whole = json.loads((record / "report.json").read_text())
    # a1 is killed while a keyframe is on its way, and only transmissions show that its picture was overdue.
    with monkeypatch.context() as keeping:
        keeping.setattr(tables, "_trim_plans", lambda directory: None)
        tables.trim(record, 1)
    assert (record / "epochs/1.json").exists()
    with_plans = run_audit(record)
    assert 0 <= with_plans.worst_served_mbps - whole["worst_served_mbps"] < 0.01

    tables.trim(record, 1)

    kept = {int(path.stem) for path in (record / "epochs").iterdir()}
    sent = set(pq.read_table(record / "sent")["epoch"].to_pylist())
    assert sent <= kept and min(kept) == min(sent) > 1
    report = run_audit(record)
    assert report.ok and (report.epochs, report.worst_served_mbps) == (
        whole["epochs"],
        with_plans.worst_served_mbps,
    )
    assert any(f"plans before epoch {min(kept)}" in note for note in report.notes)
    assert main(["report", str(record), "--out", str(tmp_path / "report.html")]) == 0

    (record / f"epochs/{min(kept)}.json").unlink()
    assert (verdict_on(2, report), verdict_on(2, run_audit(record))) == ("unchecked", "not shown")


def test_a_long_run_stays_within_its_cap_and_what_is_left_is_judged_as_if_uncut(tmp_path, monkeypatch):
    monkeypatch.setattr(tables, "FILE_FRAMES", 200)
    monkeypatch.setattr(history_cap, "MARGIN_FRAMES", 300)
    monkeypatch.setattr(durable, "SAVE_S", 0.05)
    events = [{"at": n / 2, "do": "viewers", "ap": "at-b2", "counts": [n, 1]} for n in range(110)]
    story = [(2, "kill", "a2"), (5, "kill", "a1"), (9, "restart", "a1"), (54, "kill", "b1")]
    events += [{"at": at, "do": do, "relays": [relay]} for at, do, relay in story]
    scenario = write_scenario(tmp_path, 60, *sorted(events, key=lambda event: event["at"]))
    mesh = load_mesh(write_ladder(tmp_path))
    for name, cap_bytes in (("whole", None), ("capped", CAP_BYTES)):
        with RecordWriter(tmp_path / name, mesh, mode="simulate", cap_bytes=cap_bytes) as record:
            Simulation(mesh, load_scenario(scenario, mesh), record).play()

    def size(record, *patterns):
        return sum(path.stat().st_size for pattern in patterns for path in (tmp_path / record).glob(pattern))

    assert size("whole", "pictures/*", "served/*", "*.jsonl") > CAP_BYTES
    assert size("capped", "*/*", "*.json*") < 1.1 * CAP_BYTES
    capped = run_audit(tmp_path / "capped")
    info = json.loads((tmp_path / "whole/run.json").read_text()) | {"first_frame": capped.first_frame}
    (tmp_path / "whole/run.json").write_text(json.dumps(info))
    whole = run_audit(tmp_path / "whole")
    assert (
        capped.ok and not capped.whole and capped.first_frame > 2000 and "figures begin" in capped.notes[-1]
    )
    for figure in ("worst_served_mbps", "viewer_mean_mbps", "dark_ap_s", "longest_outage_s", "video_mbps"):
        assert getattr(capped, figure) == getattr(whole, figure)
    assert [failure.failure for failure in capped.failures] == [whole.failures[n].failure for n in (0, 2)]
    assert main(["report", str(tmp_path / "capped"), "--out", str(tmp_path / "report.html")]) == 0
