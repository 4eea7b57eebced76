"""W54: in a copy without file times, a short part hides only the breaches that its lost rows could clear."""

import json
import os
import shutil

import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest

from lanterncast.tools.audit import run_audit
from tests.audit.stage import FIRST_PLAN, revised
from tests.simulation.stories import running, sketch

PARTS = ("commits.jsonl", "events.jsonl", "lost", "pictures", "sent", "served")


def cut(record, part, frame, *, copied_early=False):
    """Makes it a real run's copy whose times are lost, and in which `part` ends before `frame`."""
    info = json.loads((record / "run.json").read_text())
    (record / "run.json").write_text(json.dumps(info | {"mode": "run"}))
    if (path := record / part).is_dir():
        for file in path.iterdir():
            pq.write_table(pq.read_table(file).filter(pc.field("frame") < frame), file)
    else:
        lines = path.read_text().splitlines(keepends=True)
        path.write_text("".join(line for line in lines if json.loads(line)["frame"] < frame))
    for file in record.rglob("*"):
        os.utime(file, (1e9, 1e9 - (copied_early and part in file.relative_to(record).parts)))
    return record


def own_outage(stage):
    stage.serve([3], (1100, 0), (1504, 2))


def deaf(stage):
    """r3 is sent nothing, and says so."""
    own_outage(stage)
    stage.sent = [p for p in stage.sent if not (p.relay == 2 and p.layer and 1100 <= p.frame < 1500)]


def outage_before_the_cut(stage):
    stage.serve([3], (200, 0), (604, 2))


def lie(stage):
    stage.sent = [p for p in stage.sent if not (p.relay == 2 and p.layer and 1100 <= p.frame < 1500)]


def invents(relay):
    def plant(stage):
        stage.packet(1300, relay).seq = 90_000

    return plant


def wrong_slot(stage):
    stage.packet(1300, relay=4).slot = 5


def collides(stage):
    stage.packet(1300, relay=2).slot = 1


BREACHES = [
    (own_outage, "outage", {"events.jsonl", "served"}),
    (deaf, "outage", {"events.jsonl"}),
    (outage_before_the_cut, "outage", set()),
    (lie, "served-unheard-video", {"events.jsonl", "served", "sent", "pictures"}),
    (invents(4), "sent-unheard-video", {"pictures", "sent"}),
    (invents(1), "sent-unheard-video", {"sent"}),
    (wrong_slot, "slot-not-given", {"sent"}),
    (collides, "collision", {"sent"}),
]
"""Each with the parts whose lost rows could clear it."""


@pytest.mark.parametrize("part", PARTS)
@pytest.mark.parametrize(("plant", "clause", "cleared_by"), BREACHES)
def test_w54_a_breach_stands_unless_the_lost_rows_could_clear_it(stage, plant, clause, cleared_by, part):
    for frame in (790, 1200):
        stage.commit(frame, revised(FIRST_PLAN, frame // 400 + 1))
        stage.event(frame, "viewers", ap="ap5", counts=[0, frame])
    stage.lost += [(frame, 119, 2, 3) for frame in (791, 1603)]
    stage.serve([5], (790, 2), (1600, 2))
    plant(stage.play())
    assert clause in stage.audit().breach_counts
    report = run_audit(cut(stage.directory, part, 800))
    assert (clause in report.breach_counts) == (part not in cleared_by)
    assert not report.whole and report.verdicts[2] == "not shown"


@pytest.mark.parametrize("part", PARTS)
@pytest.mark.parametrize(("first", "cleared_by"), [(200, set()), (1000, {"events.jsonl", "served"})])
def test_w54_so_do_unsteady_layers(stage, first, cleared_by, part):
    stage.version = 3
    stage.event(790, "viewers", ap="ap5", counts=[0, 1])
    stage.event(1600, "viewers", ap="ap5", counts=[0, 2])
    stage.commit(1600, revised(FIRST_PLAN, 3))
    stage.lost += [(frame, 119, 2, 3) for frame in (791, 1603)]
    stage.serve([5], (790, 2), (1600, 2))
    stage.serve([1], *[(first + 50 * k, 1 + k % 2) for k in range(6)])
    report = run_audit(cut(stage.play().write(), part, 800))
    assert report.verdicts[0] == ("broken" if part not in cleared_by else "not shown")


def test_w54_a_relay_whose_rows_are_lost_may_have_held_a_breaking_layer_back(stage):
    stage.serve([5], (790, 2))
    stage.serve([3], (1000, 1))
    stage.play()
    stage.sent = [p for p in stage.sent if (p.relay, p.layer, p.frame % 100) != (2, 2, 50) or p.frame < 1000]
    assert stage.audit().all_kept
    assert run_audit(cut(stage.directory, "served", 800)).verdicts[0] == "not shown"


def test_w54_nor_do_the_times_of_the_copying_hide_one(stage):
    stage.event(300, "kill", controllers=[2])
    stage.event(900, "restart", controllers=[2])
    collides(stage.play())
    assert run_audit(cut(stage.write(), "events.jsonl", 800, copied_early=True)).collisions


@pytest.fixture(scope="module")
def rough(tmp_path_factory):
    """A sound run in which every part has rows that clear what would otherwise be a breach."""
    with running(sketch("gacd", "gbec", "dx"), record := tmp_path_factory.mktemp("rough") / "record") as city:
        city.do("loss", rate=0.1)
        for do, undo, whom in (
            ("kill", "restart", {"relays": ["d"]}),
            ("cut", "mend", {"links": [["c", "d"]]}),
            ("kill", "restart", {"head_end": True}),
        ):
            city.wait(1.5)
            city.do(do, **whom)
            city.wait(3.5)
            city.do(undo, **whom)
        city.wait(3)
    return record


@pytest.mark.parametrize("part", PARTS)
def test_w54_no_cut_makes_a_sound_run_broken(rough, tmp_path, part):
    for frame in range(0 if part != "sent" else 230, 1800, 230):
        report = run_audit(cut(shutil.copytree(rough, tmp_path / str(frame)), part, frame))
        assert report.ok and not report.all_kept, (frame, report.breaches)
