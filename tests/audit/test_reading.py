"""Records as other tools leave them: rewritten, stripped, capped or damaged."""

import json
import shutil
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from lanterncast.cli.main import main
from lanterncast.model.errors import UserError
from lanterncast.record.tables import trim
from lanterncast.tools.audit import run_audit, tables
from tests.audit.stage import FIRST_PLAN, revised


@pytest.fixture
def record(ring):
    ring.event(100, "viewers", ap="ap1", counts=[3, 0, 1])
    ring.event(700, "kill", relays=["r1"])
    ring.commit(720, revised(FIRST_PLAN, 2, r1={"slots": ()}, r2={"parent": 0}))
    ring.lost.append((910, 2, 3, 2))
    ring.serve([3], (912, 0), (1004, 2))
    return ring.play().write()


def rewrite(record, table, change, **options):
    whole = pq.read_table(record / table)
    shutil.rmtree(record / table)
    (record / table).mkdir()
    pq.write_table(change(whole), record / table / "part.parquet", **options)


def shuffled(table):
    return table.take(np.random.default_rng(0).permutation(len(table)))


def as_floats(table):
    return pa.table({name: table[name].to_numpy().astype(float) for name in reversed(table.column_names)})


@pytest.mark.parametrize("change", [shuffled, as_floats])
def test_order_types_and_splits_make_no_difference(record, monkeypatch, change):
    expected = run_audit(record)
    for table in ("sent", "lost", "pictures", "served"):
        rewrite(record, table, change, row_group_size=3000, write_statistics=False)
    monkeypatch.setattr(tables, "WINDOW_ROWS", 700)
    assert expected.ok and run_audit(record) == expected


def test_a_record_without_its_optional_files_is_enough(record):
    expected = run_audit(record)
    (record / "run.json").unlink()
    rewrite(record, "sent", lambda table: table.drop_columns("seq_from"))
    assert run_audit(record) == expected

    (record / "report.json").unlink()
    report = run_audit(record)
    assert report.ok and (report.first_frame, report.last_frame) == (100, 1699)


def test_without_any_event_counting_starts_when_everyone_has_the_base(stage):
    stage.served[3] = (104, 3, 2)
    record = stage.play().write()
    (record / "run.json").unlink()
    assert run_audit(record).first_frame == 104


def test_a_capped_record_keeps_its_figures_and_says_what_was_not_checked(stage):
    stage.serve([3], (200, 0), (304, 2))
    stage.play().packet(1650, relay=1).bytes = 600
    stage.serve([5], (1504, 3))
    record = stage.write()
    size = sum(path.stat().st_size for path in record.rglob("*"))
    trim(record, size - sum(path.stat().st_size for path in sorted((record / "sent").iterdir())[:3]))
    report = run_audit(record)
    assert report.air_checked_from_frame == 1200 and "size cap" in report.notes[0]
    assert report.longest_outage_s == 1.04
    assert report.breach_counts == {"oversize-packet": 1, "served-unheard-video": 1}


@pytest.mark.parametrize(
    ("spoil", "clause"),
    [
        (lambda record: shutil.copy(record / "epochs/1.json", record / "epochs/2.json"), "commit-changed"),
        (lambda record: (record / "commits.jsonl").write_text(""), "uncommitted-epoch"),
        (lambda record: rewrite(record, "sent", lambda table: table[:0]), "served-unheard-video"),
        (lambda record: rewrite(record, "pictures", lambda table: table[:0]), "served-unheard-video"),
        (lambda record: rewrite(record, "served", lambda table: table[:0]), "outage"),
    ],
)
def test_missing_evidence_is_not_a_pass(record, spoil, clause):
    spoil(record)
    assert clause in run_audit(record).breach_counts


@pytest.mark.parametrize(
    ("spoil", "cause"),
    [
        (lambda record: (record / "mesh.json").unlink(), "is not a record"),
        (lambda record: (record / "commits.jsonl").unlink(), "commits.jsonl: No such file"),
        (lambda record: (record / "commits.jsonl").write_text('{"frame": 1}'), "line 1: 'epoch' is missing"),
        (lambda record: (record / "events.jsonl").write_text('{"do": "kill", "rel'), "events.jsonl, line 1"),
        (lambda record: (record / "sent/x.parquet").write_text("PAR1"), "x.parquet: damaged table"),
        (lambda record: rewrite(record, "lost", lambda t: t.drop_columns("sender")), "no column 'sender'"),
    ],
)
def test_damage_is_named_in_one_line(record, spoil, cause):
    spoil(record)
    with pytest.raises(UserError, match=cause) as error:
        run_audit(record)
    assert "\n" not in str(error.value)


def test_the_command_exits_0_then_1_then_2(record, capsys):
    assert main(["audit", str(record), "--json"]) == 0
    assert json.loads(capsys.readouterr().out) == json.loads((record / "report.json").read_text())

    rewrite(record, "served", lambda table: table.slice(0, len(table) - 1))
    assert main(["audit", str(record)]) == 1
    assert "promise 4 (outage), frame 912, relay r3" in capsys.readouterr().out

    assert main(["audit", str(record / "sent")]) == 2


def test_a_record_of_the_first_release_opens_whole_and_is_judged_at_its_own_loss_limit(tmp_path):
    """It ends with a loss of 10%, which then made the link unusable and so counted as a failure."""
    record = shutil.copytree(Path(__file__).with_name("record-of-0.1.0"), tmp_path / "record")
    then = json.loads((record / "report.json").read_text())
    run_audit(record)
    now = json.loads((record / "report.json").read_text())
    (repair_then,), (repair_now,) = then.pop("repairs"), now["repairs"]
    assert now["whole"] and then.items() <= now.items() and repair_then.items() <= repair_now.items()
