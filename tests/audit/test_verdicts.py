"""What is said beside the verdict, so that "kept" gives no false comfort."""

import json

import pytest

from lanterncast.cli.main import main
from lanterncast.model.plan import LOST_EPOCHS
from lanterncast.record.shows import Shows
from lanterncast.record.tables import trim
from lanterncast.tools.audit import run_audit
from tests.audit.stage import FIRST_PLAN, revised, verdict_on


def told(directory, capsys, exit_code=0):
    """What `audit` prints, and the page that `report` writes."""
    code, printed = main(["audit", str(directory)]), capsys.readouterr().out
    assert code == (exit_code or (3 if "NOT SHOWN" in printed else 0))
    assert main(["report", str(directory)]) == exit_code
    return printed, (directory / "report.html").read_text()


def set_info(directory, **fields):
    path = directory / "run.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | fields))
    return directory


def paced(stage, factor, mode="run"):
    """The air ran at `factor` of real time from frame 500 to frame 1100."""
    directory = set_info(stage.write(), mode=mode)
    lag = 1 / factor - 1
    paces = [{"frame": f, "wall_s": (f + lag * min(max(f - 500, 0), 600)) / 100} for f in range(0, 1700, 5)]
    (directory / "pacing.jsonl").write_text("".join(json.dumps(pace) + "\n" for pace in paces))
    return directory


class TestLaunch:
    """W2."""

    def test_a_break_dated_just_before_the_count_began_is_not_launch(self, stage):
        stage.serve([3], (98, 0), (660, 2))
        report = stage.play().audit()
        assert report.longest_outage_s == 5.6 and report.verdicts[4] == "broken"

    @pytest.mark.parametrize("earlier", [[], [(5, 2), (50, 0)]], ids=["first picture", "break in warm-up"])
    def test_what_is_over_before_the_count_begins_is_launch_and_is_said(self, stage, earlier):
        stage.served.remove((5, 3, 2))
        stage.serve([3], *earlier, (604, 2))
        report = run_audit(set_info(stage.play().write(), first_frame=604))
        assert report.all_kept and [excuse.why for excuse in report.excused] == ["launch is allowed 10 s"]


class TestAnExcusedOutageSaysWhy:
    def test_a_new_plan_waits_for_a_majority(self, stage, capsys):
        stage.commit(550, revised(FIRST_PLAN, 2, r2={"slots": ()}, r3={"parent": None}))
        stage.event(600, "kill", controllers=[0, 1])
        stage.serve([3], (600, 0))
        why = "An outage of up to 10 s at 1 access point is excused: it took a new plan, and there was no"
        assert all(why in text for text in told(stage.play().write(), capsys))

    @pytest.mark.parametrize("dead", [[0, 1], [0, 1, 2]])
    def test_but_not_if_the_rescue_could_end_it(self, stage, dead):
        """F15."""
        stage.version = 3
        stage.commit(550, revised(FIRST_PLAN, 3, r2={"slots": ()}, r3={"parent": None}))
        base_only = {f"r{i}": {"slots": ((i,),)} for i in (0, 1, 2, 4)}
        stage.commits.append((550, revised(FIRST_PLAN, 4, **base_only)))
        stage.event(600, "kill", controllers=dead)
        stage.serve([3], (600, 0))
        report = stage.play().audit()
        assert "outage" in report.breach_counts and not report.excused

    def test_a_restarted_head_end_waits_for_one(self, stage):
        stage.event(1000, "kill", head_end=True, controllers=[0, 1])
        stage.event(1100, "restart", head_end=True)
        stage.serve(range(6), (1000, 0))
        [excuse] = stage.play().audit().excused
        assert (excuse.access_points, excuse.longest_s) == (4, 5) and "restarted head-end" in excuse.why

    def test_a_breach_is_not_called_excused(self, stage):
        stage.serve([3], (700, 0), (1104, 2))
        assert stage.play().audit().excused == []


class TestNotShown:
    """W2."""

    @pytest.mark.parametrize(
        ("factor", "mode", "verdict"),
        [
            (0.9, "run", "kept"),
            (0.89, "run", "not shown"),
            (0.89, None, "not shown"),
            (0.5, "simulate", "kept"),
        ],
    )
    def test_below_nine_tenths_of_real_time_promise_4_is_never_kept(self, stage, factor, mode, verdict):
        report = run_audit(paced(stage.play(), factor, mode))
        assert report.verdicts == {1: "kept", 2: "kept", 3: "kept", 4: verdict, 0: "kept", -1: "kept"}
        assert report.ok and report.all_kept == (verdict == "kept")

    def test_every_report_says_so_and_voids_the_headline(self, stage, capsys):
        for text in told(paced(stage.play(), 0.03), capsys):
            assert "the air ran at 0.03 of real time" in text and "void, since a promise is not shown" in text
            assert not any(kept in text for kept in ("kept    4.", "✓ Base layer", "Every promise was kept"))
        assert json.loads((stage.directory / "report.json").read_text())["verdicts"]["4"] == "not shown"

    def test_a_breach_is_still_broken(self, stage, capsys):
        stage.serve([3], (700, 0), (1104, 2))
        printed, _ = told(paced(stage.play(), 0.5), capsys, exit_code=1)
        assert "BROKEN  4." in printed and "not shown" not in printed

    def test_a_real_run_that_lost_its_pacing_shows_nothing(self, stage):
        assert run_audit(set_info(stage.play().write(), mode="run")).verdicts[4] == "not shown"


class TestVideo:
    @staticmethod
    def show(stage, shows, start, end, every=1):
        stage.pictures = [
            (*row[:-1], shows) if start <= row[0] < end and row[1] % every == 0 else row
            for row in stage.pictures
        ]

    def test_real_mbps_are_the_bytes_of_the_layers_that_were_got(self, stage):
        stage.serve([3], (400, 1), (700, 2))
        report = stage.play().audit()  # each layer has 25 pictures of 2,000 bytes a second
        assert (report.video_mbps, report.worst_served_video_mbps) == pytest.approx(
            (1.2, (3 * 0.4 + 12 * 0.8) / 15)
        )

    def test_a_dead_head_end_counts_as_darkness_and_not_as_poor_video(self, stage):
        stage.event(1200, "kill", head_end=True)
        stage.serve(range(6), (1200, 0))
        report = stage.play().audit()
        assert (report.video_mbps, report.new_pictures_per_s, report.source_outages) == (1.2, 25, [])

    def test_repeats_are_not_new_pictures(self, stage, capsys):
        self.show(stage.play(), Shows.REPEAT, 0, 1600, every=5)
        assert all("20 a second; 5 more were lost" in text for text in told(stage.write(), capsys))

    def test_a_slate_is_said_beside_the_verdict_but_a_feeds_jitter_is_not(self, stage, capsys):
        self.show(stage.play(), Shows.HELD, 300, 348)
        self.show(stage, Shows.HELD, 600, 800)
        self.show(stage, Shows.SLATE, 800, 1600)
        words = "The source was down from frame 600: viewers had a slate for 8 s and a held picture for 2 s."
        assert all(words in text for text in told(stage.write(), capsys))

    @pytest.mark.parametrize(("shows", "words"), [(Shows.SLATE, "slate"), (Shows.HELD, "held picture")])
    @pytest.mark.parametrize("bunch", [12, 28, 72])
    def test_w1004_it_counts_in_full_if_pictures_leave_in_bunches(self, stage, shows, words, bunch):
        self.show(stage.play(), shows, 0, 2000)
        stage.pictures = [(row[0] // bunch * bunch, *row[1:]) for row in stage.pictures]
        assert (
            f"the source was down from frame 100: viewers had a {words} for 15 s" in stage.audit().caveats()
        )

    def test_w1004_but_not_while_no_head_end_works(self, stage):
        stage.event(600, "pause", head_end=True)
        stage.event(900, "resume", head_end=True)
        self.show(stage.play(), Shows.SLATE, 400, 1200)
        assert [(each.frame, each.slate_s) for each in stage.audit().source_outages] == [(400, 5)]

    def test_time_on_a_backup_source_is_said_beside_the_verdict(self, stage, capsys):
        changes = [{"frame": 50, "source": 2}, {"frame": 300, "source": 1}, {"frame": 500, "source": 3}]
        changes += [{"frame": 600, "source": 1}]
        directory = stage.play().write()
        (directory / "sources.jsonl").write_text("".join(json.dumps(change) + "\n" for change in changes))
        assert all("A backup source was on the air for 3 s." in text for text in told(directory, capsys))

    def test_an_older_record_claims_no_new_pictures(self, stage):
        self.show(stage.play(), -1, 0, 2000)
        assert stage.audit().new_pictures_per_s is None


@pytest.mark.parametrize(
    ("recorded", "next_epoch", "verdict"),
    [(2, 3, "kept"), *((recorded, 1 + LOST_EPOCHS, "not shown") for recorded in (1, 2, 40))],
)
@pytest.mark.parametrize("capped", [False, True])
def test_a_leap_in_the_epochs_tells_of_commits_that_the_store_had_lost(
    stage, recorded, next_epoch, verdict, capped
):
    """W35, W36. The leader leaps from the epoch on the air, and the record has its rescue, or later ones."""
    stage.commits += [(400, revised(FIRST_PLAN, epoch)) for epoch in range(2, recorded + 1)]
    stage.commit(500, revised(FIRST_PLAN, next_epoch))
    record = stage.play().write()
    if capped:
        trim(record, 1)
    assert verdict_on(2, run_audit(record)) == ("unchecked" if capped and verdict == "kept" else verdict)
