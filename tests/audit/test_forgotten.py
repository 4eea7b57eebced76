"""W45: the frames that a size cap has forgotten are still judged for outages."""

import random

import pytest

from lanterncast.record import history_cap, tables
from lanterncast.record.breach_mark import breach_mark
from lanterncast.record.record import RecordWriter
from lanterncast.tools.audit import run_audit
from tests.audit.stage import END, FIRST_FRAME, FIRST_PLAN, LAST_FRAME, Stage, revised, verdict_on

FORGOTTEN_FRAME = 1150


@pytest.fixture(autouse=True)
def small_files(monkeypatch):
    monkeypatch.setattr(tables, "FILE_FRAMES", 50)
    monkeypatch.setattr(history_cap, "MARGIN_FRAMES", 100)


def forgotten(stage):
    """The stage's run, written under a cap that leaves as little as it can."""
    with RecordWriter(stage.play().directory, stage.mesh, mode="simulate", cap_bytes=1) as record:
        record.info.version = stage.version
        record.start_counting(FIRST_FRAME)
        record.stop_counting(LAST_FRAME)
        for frame in range(END):
            for plan in (plan for when, plan in stage.commits if when == frame):
                record.commit(frame, plan)
            for action in (action for when, action in stage.actions if when == frame):
                record.event(frame, action)
            record.served.add(row for row in stage.served if row[0] == frame)
            record.pictures.add(row for row in stage.pictures if row[0] == frame)
            if frame % 100 == 99:
                record.sent.add(tuple(vars(p).values()) for p in stage.sent if frame - 99 <= p.frame <= frame)
                record.served.flush()
                record._air._saver.save(), record._saver.save()
    assert tables.trimmed_before(stage.directory, tables.FORGOTTEN) > FORGOTTEN_FRAME
    return run_audit(stage.directory)


def outages(report):
    return [str(breach) for breach in report.breaches if breach.clause == "outage"]


def chatter(stage):
    """Later rows, so that those before them are folded."""
    stage.serve(range(6), *((frame, 1 + frame // 100 % 2) for frame in range(1000, 1300, 100)), (1300, 2))


@pytest.mark.parametrize(("back", "verdict"), [(500, "unchecked"), (501, "broken")])
def test_w45_an_outage_outlasts_the_cap(stage, back, verdict):
    stage.serve([3], (200, 0), (back, 2))
    chatter(stage)
    assert verdict_on(4, forgotten(stage)) == verdict


@pytest.mark.parametrize(("plan_reaches", "verdict"), [(True, "broken"), (False, "unchecked")])
def test_so_does_the_plan_that_ran_without_a_majority(stage, plan_reaches, verdict):
    stage.commit(
        110, revised(FIRST_PLAN, 2, **{} if plan_reaches else {"r2": {"slots": ()}, "r3": {"parent": None}})
    )
    stage.event(200, "kill", controllers=[0, 1])
    stage.event(700, "restart", controllers=[0, 1])
    stage.serve([3], (200, 0), (804, 2))
    for epoch in range(3, 12):
        stage.commit(700 + 10 * epoch, revised(FIRST_PLAN, epoch))
    chatter(stage)
    report = forgotten(stage)
    assert (verdict_on(4, report), bool(report.excused)) == (verdict, not plan_reaches)


def test_without_the_losses_an_outage_under_long_bursts_is_not_shown(stage):
    stage.event(150, "loss", rate=0.2, burst_ms=1000)
    stage.serve([3], (200, 0), (600, 2))
    chatter(stage)
    assert verdict_on(4, forgotten(stage)) == "not shown"


@pytest.mark.parametrize("majority", [True, False])
@pytest.mark.parametrize(
    ("bursty", "verdict"),
    [(("r4", "r5"), "broken"), (("r0", "r2"), "broken"), (("r2", "r3"), "not shown")],
)
def test_w53_only_bursts_that_could_have_cut_a_relay_off_put_its_outage_in_doubt(
    tmp_path, bursty, verdict, majority
):
    stage = Stage(tmp_path / "record", spare_link=True)
    stage.event(150, "loss", rate=0.01, burst_ms=150, links=[list(bursty)])
    for frame, do in () if majority else ((190, "kill"), (700, "restart")):
        stage.event(frame, do, controllers=[0, 1])
    stage.serve([3], (200, 0), (600, 2))
    chatter(stage)
    assert verdict_on(4, forgotten(stage)) == verdict


@pytest.mark.parametrize("seed", range(6))
def test_the_fold_neither_makes_nor_loses_an_outage(tmp_path, monkeypatch, seed):
    def drawn(name):
        stage, chance = Stage(tmp_path / name), random.Random(seed)
        for relay in (3, 5):
            frame = 110
            while frame < 600:
                down, up = chance.choice([("kill", "restart"), ("pause", "resume"), (None, None)])
                back = frame + chance.choice((0, 30, 150))
                for when, verb in ((frame, down), (back, up)) if down else ():
                    stage.event(when, verb, relays=[f"r{relay}"])
                stage.serve([relay], *[(frame - 4, 0)][: chance.random() < 0.7])
                frame = back + chance.choice((10, 10, 60, 310))
                stage.serve([relay], (frame, chance.choice((1, 2))))
                frame += chance.choice((10, 40))
        stage.events.sort(key=lambda event: event[0])
        stage.serve([3, 5], (1100, 2))
        stage.serve([1], *((frame, 2) for frame in range(200, 1700, 100)))
        return stage

    folded = forgotten(drawn("folded"))
    tables.trim(whole := drawn("whole").play().write(), 1)
    assert outages(folded) == outages(run_audit(whole))


@pytest.mark.parametrize(
    ("seen", "promise"),
    [
        ("a collision", 1),
        ("a standstill of 4.2 s", 4),
        ("a crash in frame 9", -1),
        ("a stall in frame 9", -1),
    ],
)
def test_w61_a_breach_that_only_the_runs_mark_still_shows_is_broken(stage, seen, promise):
    (stage.play().write() / breach_mark(seen)).touch()
    report = run_audit(stage.directory)
    assert [(breach.promise, seen in breach.what) for breach in report.breaches] == [(promise, True)]
