"""Records with a playout delay, forged by hand. Picture p leaves in frame 4p, and is whole four frames on."""

import pyarrow.parquet as pq
import pytest

from lanterncast.tools.audit import examine, tables
from lanterncast.tools.audit.stretches import Stretches
from tests.audit.stage import WITH_SPARE_SLOT, Stage

UNHEARD = {"served-unheard-video": 1}


def delayed(stage, delay_s=2.5):
    stage.delay_s, stage.commits = delay_s, [(0, WITH_SPARE_SLOT)]
    stage.served = [(round(100 * delay_s), relay, 2, 0) for relay in range(6)]
    return stage


@pytest.fixture(params=[1000, 97], ids=["long windows", "short windows"])
def run(stage, monkeypatch, request):
    monkeypatch.setattr(tables, "WINDOW_FRAMES", request.param)
    return delayed(stage)


def lose(stage, seqs, layer=1):
    """On the way from r2 to r3."""
    stage.lost += [(seq, 2 if layer == 1 else 12, 3, 2) for seq in seqs]
    return stage


def resend(stage, frame, *packets, **changes):
    """r2 sends the XOR of these, each a layer and a seq, or the one alone."""
    keys = [seq * 16 + layer for layer, seq in packets] if packets[1:] else []
    fields = dict(zip(("layer", "seq"), max(packets), strict=True), covers=(*keys, *[-1] * (4 - len(keys))))
    stage.also_send(stage.packet(frame, relay=2), slot=3, **fields | changes)
    return stage


def rows_of_r3(stage, *rows):
    stage.served = [row for row in stage.served if row[1] != 3] + [(f, 3, k, p) for f, k, p in rows]
    return stage


def test_a_clean_run_keeps_every_promise_and_reports_its_delay(run):
    report = run.play().audit()
    assert report.all_kept
    assert (report.delay_s, report.longest_starvation_s, report.delay_ms_max) == (2.5, 0, 40)
    assert report.longest_outage_s == 1.5  # This run counts from frame 100, while the buffers still fill.


@pytest.mark.parametrize(("frame", "counts"), [(958, {}), (959, UNHEARD)])
def test_a_resend_counts_until_its_picture_is_due(run, frame, counts):
    report = resend(lose(run, [710]).play(), frame, (1, 710)).audit()
    assert report.breach_counts == counts
    assert report.longest_starvation_s == 0.96  # from picture 176 to the next keyframe


def test_a_break_is_dated_from_when_the_missing_picture_was_due(run):
    rows_of_r3(lose(run, [710]), (4, 2, 0), (782, 0, 177), (884, 2, 200))
    assert run.play().audit().ok


@pytest.mark.parametrize("a_break", [[], [(950, 0, -1)], [(900, 0, -1)]])
def test_a_relay_may_not_skip_what_it_lacks_with_no_long_break_to_show_for_it(run, a_break):
    rows_of_r3(lose(run, range(710, 900)), (254, 2, 0), *a_break, (950, 2, 225))
    assert any("sooner than due" in str(breach) for breach in run.play().audit().breaches)


class TestXors:
    def test_one_gives_the_only_packet_that_its_hearer_lacks_of_any_layer(self, run):
        resend(lose(run, [710]).play(), 720, (1, 710), (2, 705), (2, 712), (1, 715))
        assert run.audit().ok
        covers = pq.read_table(run.directory / "sent")["covers"].drop_null().to_pylist()
        assert covers == [[[1, 710], [2, 705], [2, 712], [1, 715]]]

    @pytest.mark.parametrize(("frame", "counts"), [(719, {}), (721, UNHEARD)])
    def test_one_that_could_not_be_decoded_is_not_kept(self, run, frame, counts):
        resend(lose(lose(run, [710]), [705], layer=2).play(), 720, (1, 710), (2, 705))
        assert resend(run, frame, (2, 705)).audit().breach_counts == counts

    def test_one_that_was_lost_gives_nothing(self, run):
        resend(lose(run, [710]).play(), 720, (1, 710), (1, 711)).lost.append((720, 3, 3, 2))
        assert run.audit().breach_counts == UNHEARD

    def test_its_sender_must_hold_all_that_it_covers(self, run):
        assert resend(run.play(), 720, (1, 721), (2, 705)).audit().breach_counts == {"sent-unheard-video": 1}

    def test_a_gateway_mixes_only_what_the_head_end_has_made(self, run):
        run.play().packet(720, relay=4, layer=2).covers = (720 * 16 + 2, 900 * 16 + 1, -1, -1)
        assert run.audit().breach_counts["sent-unheard-video"] == 1

    def test_the_senders_row_must_send_its_highest_layer(self, run):
        assert "slot-not-given" in resend(run.play(), 720, (1, 710), (3, 705)).audit().breach_counts

    @pytest.mark.parametrize(
        "changes",
        [
            {"layer": 1, "seq": 710},
            {"seq": 704},
            {"seq_from": 700},
            {"covers": (705 * 16 + 2, -1, -1, -1)},
            {"covers": (705 * 16 + 2, 705 * 16 + 2, -1, -1)},
            {"covers": (705 * 16 + 2, 705 * 16, -1, -1)},
        ],
    )
    def test_a_row_that_belies_its_covers_is_impossible(self, stage, changes):
        resend(delayed(stage).play(), 720, (1, 710), (2, 705), **changes)
        assert stage.audit().breach_counts == {"impossible-row": 1}


class TestPlayingSooner:
    @pytest.mark.parametrize(("frame", "outage_s"), [(782, 0), (783, 0.05)])
    def test_the_lag_grows_by_a_tenth(self, stage, frame, outage_s):
        stage.served = [(4, relay, 2, 0) for relay in range(6)]
        stage.delay_s, stage.commits = 2.5, [(0, WITH_SPARE_SLOT)]
        assert resend(lose(stage, [710]).play(), frame, (1, 710)).audit().longest_outage_s == outage_s

    def test_a_wait_to_fill_the_buffer_is_an_outage_and_must_be_owned(self, tmp_path):
        for name, owned, counts in (("hidden", [], UNHEARD), ("owned", [(554, 0, 125)], {})):
            run = rows_of_r3(delayed(Stage(tmp_path / name)), (4, 2, 0), *owned, (750, 2, 125))
            report = run.play().audit()
            assert (report.longest_outage_s, report.breach_counts) == (1.96, counts)

    @pytest.mark.parametrize("row", [(700, 2, 100), (700, 2, 176), (700, 2, -1)])
    def test_a_row_names_a_picture_that_left_within_the_delay(self, run, row):
        assert rows_of_r3(run, (250, 2, 0), row).play().audit().breach_counts == UNHEARD

    @pytest.mark.parametrize(("row", "counts"), [((804, 2, 200), {}), ((760, 2, 175), UNHEARD)])
    def test_a_restarted_relay_has_lost_what_it_had_heard(self, run, row, counts):
        run.event(750, "kill", relays=["r3"])
        run.event(751, "restart", relays=["r3"])
        run.play()
        assert rows_of_r3(run, (250, 2, 0), row).audit().breach_counts == counts


def test_a_picture_is_rated_at_its_own_slots_when_it_is_played(stage):
    rows_of_r3(delayed(stage), (4, 2, 0)).play()
    audit = examine(stage.write())
    left = audit.worth[0][1]
    worths = [*audit.worth, (500, thinner := left._replace(ladder=(1, 1, 0)))]
    stretches = Stretches(audit.history, audit.service, worths, audit.playout, audit.counted)
    assert [next(s.start for s in stretches.of(p) if s.worth is thinner) for p in (1, 2)] == [750, 554]


class TestStarvation:
    @pytest.mark.parametrize(("end", "starved_s"), [(795, 3.0), (796, 3.01)])
    def test_no_buffer_hides_it(self, stage, end, starved_s):
        delayed(stage, 4.5).served = [(450, relay, 2, 0) for relay in range(6)]
        lose(stage, [501, 601, 701, 801]).play()
        for frame, seq in enumerate((501, 601, 701, 801), start=end + 5):
            resend(stage, frame, (1, seq))
        report = stage.audit()
        assert report.longest_starvation_s == starved_s
        assert report.breach_counts == ({} if starved_s <= 3 else {"starvation": 1})

    def test_less_than_a_second_of_pictures_does_not_end_it(self, run):
        rows_of_r3(lose(run, [510, 690, 790, 890]), (250, 2, 0), (758, 0, 127), (1150, 2, 225))
        report = run.play().audit()
        assert (report.longest_starvation_s, report.breach_counts["starvation"]) == (3.96, 1)

    def test_time_for_which_it_was_unreachable_is_allowed_for(self, run):
        run.event(510, "cut", links=[["r2", "r3"]])
        run.event(890, "mend", links=[["r2", "r3"]])
        report = rows_of_r3(run, (250, 2, 0), (758, 0, 127), (904, 2, 225)).play().audit()
        assert (report.ok, report.longest_starvation_s) == (True, 0.14)
        assert [(repair.frame, repair.dark_ap_s) for repair in report.repairs] == [(510, 1.46)]


@pytest.mark.parametrize(
    ("frame", "loss", "binds"),
    [
        (100, {"links": [["r1", "r2"]]}, True),
        (150, {"links": [["r1", "r2"]]}, False),
        (150, {"links": [["r2", "r1"]], "one_way": True}, False),
        (150, {"links": [["r1", "r2"]], "rate": 0}, True),
        (150, {"links": [["r4", "r5"]]}, True),
        (100, {"links": [["r1", "r2"]], "burst_ms": 20}, False),
        (100, {"links": [["r4", "r5"]], "burst_ms": 500}, True),
    ],
)
def test_only_bursts_or_a_change_of_loss_on_its_own_path_free_it_from_four_changes(stage, frame, loss, binds):
    delayed(stage).event(frame, "loss", **{"rate": 0.1} | loss)
    stage.served += [
        (4 * picture + 250, 3, 1 + picture // 25 % 2, picture) for picture in range(200, 325, 25)
    ]
    assert stage.play().audit().breach_counts == ({"unasked-switches": 1} if binds else {})


def test_an_access_point_behind_a_weak_link_is_dark_but_has_no_outage(stage):
    delayed(stage, 0.5).event(100, "loss", rate=0.5, links=[["r3", "r2"]], one_way=True)
    report = rows_of_r3(stage, (50, 2, 0), (1150, 0, 275)).play().audit()
    assert (report.ok, report.dark_ap_s, report.weak_aps, report.weak_base_share_min) == (True, 4.5, 1, 0.7)
    assert "leaves out 1 of 4 access points" in report.figures()[0][1]


def test_a_break_is_charged_to_what_kept_its_picture_away_and_not_to_a_failure_while_it_waited(stage):
    delayed(stage).event(510, "cut", links=[["r2", "r3"]])
    stage.event(550, "mend", links=[["r2", "r3"]])
    stage.event(700, "cut", links=[["r1", "r2"]])
    stage.event(702, "mend", links=[["r1", "r2"]])
    blame = examine(stage.play().write())._blame
    assert [blame.for_loss(3, 1, start, start + 90) for start in (758, 946)] == [0, 2]


def test_a_relay_that_plays_sooner_is_not_charged_to_the_failure_that_it_came_back_from(stage):
    delayed(stage).event(300, "kill", relays=["r3"])
    stage.event(690, "restart", relays=["r3"])
    stage.event(830, "cut", links=[["r2", "r3"]])
    stage.event(860, "mend", links=[["r2", "r3"]])
    report = rows_of_r3(stage, (250, 2, 0), (710, 2, 175), (850, 0, 207), (910, 2, 225)).play().audit()
    assert [(repair.frame, repair.dark_ap_s) for repair in report.repairs] == [(300, 4.1), (830, 0.6)]


def test_k3_a_restarted_head_end_whose_pictures_reach_anybody_waits_for_no_majority(stage):
    """Viewers show that only the delay later. Until then r3, which hears none for 5 s, was excused."""
    delayed(stage).event(500, "kill", controllers=[0, 1], head_end=True)
    stage.event(600, "restart", head_end=True)
    stage.served += [row for relay in range(6) for row in ((746, relay, 0, 124), (850, relay, 2, 150))]
    rows_of_r3(lose(stage, range(600, 1100)), (250, 2, 0), (746, 0, 124), (1104, 2, 275))
    assert stage.play().audit().breach_counts == {"outage": 1, "starvation": 1}
