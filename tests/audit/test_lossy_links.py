"""What loss excuses, and what it does not."""

from dataclasses import replace

import pytest

from lanterncast.tools.audit import tables
from tests.audit.stage import FIRST_PLAN, revised

LAST_LINK = [["r2", "r3"]]


def block(stage, start, end):
    """Neither r2 nor r3 hears the other in these frames."""
    stage.lost += [
        (p.frame, p.slot, 5 - p.relay, p.relay)
        for p in stage.sent
        if p.relay in (2, 3) and start <= p.frame < end
    ]


def dark_for_four_seconds(stage, burst_ms=500):
    stage.event(600, "loss", rate=0.2, burst_ms=burst_ms, links=LAST_LINK)
    stage.serve([3], (700, 0), (1104, 2))
    return stage.play()


class TestLongBursts:
    @pytest.mark.parametrize("window_frames", [1000, 30])
    def test_a_link_blocked_for_over_a_second_is_cut_for_that_time(self, stage, monkeypatch, window_frames):
        monkeypatch.setattr(tables, "WINDOW_FRAMES", window_frames)
        block(dark_for_four_seconds(stage), 700, 850)
        report = stage.audit()
        assert report.ok and report.longest_outage_s == 2.54
        assert report.dark_ap_s_by_reason == {"outage": 2.54, "lossy": 1.5}

    @pytest.mark.parametrize(("end", "outage_s"), [(800, 4.04), (801, 3.03)])
    def test_one_second_is_not_enough(self, stage, end, outage_s):
        block(dark_for_four_seconds(stage), 700, end)
        report = stage.audit()
        assert report.breach_counts == {"outage": 1} and report.longest_outage_s == outage_s

    @pytest.mark.parametrize(
        ("bursty", "losers", "outage_s"),
        [(["r2", "r3"], {3}, 2.54), (["r3", "r2"], {2}, 2.56), (["r3", "r2"], {3}, 4.04)],
    )
    def test_bursts_one_way_are_shown_by_the_losses_of_that_way_alone(self, stage, bursty, losers, outage_s):
        stage.event(600, "loss", rate=0.2, links=LAST_LINK)
        stage.event(600, "loss", rate=0.2, burst_ms=500, links=[bursty], one_way=True)
        stage.serve([3], (700, 0), (1104, 2))
        block(stage.play(), 700, 850)
        stage.lost = [row for row in stage.lost if row[2] in losers]
        assert stage.audit().longest_outage_s == outage_s

    def test_one_packet_that_gets_through_ends_the_block(self, stage):
        block(dark_for_four_seconds(stage), 700, 850)
        stage.lost.remove((775, 119, 2, 3))
        assert stage.audit().longest_outage_s == 4.04

    @pytest.mark.parametrize(("burst_ms", "outage_s"), [(500, 4.04), (1000, 2.04)])
    def test_silence_counts_only_if_no_stretch_could_fit_in_it(self, stage, burst_ms, outage_s):
        dark_for_four_seconds(stage, burst_ms)
        stage.sent = [p for p in stage.sent if not (p.relay in (2, 3) and 770 <= p.frame < 830)]
        block(stage, 700, 900)
        assert stage.audit().longest_outage_s == outage_s

    def test_collisions_never_count(self, stage):
        dark_for_four_seconds(stage)
        for packet in [p for p in stage.sent if p.relay in (2, 3) and 700 <= p.frame < 850]:
            stage.also_send(packet, relay=1, seq=-1)
        block(stage, 700, 850)
        report = stage.audit()
        assert report.collisions and report.longest_outage_s == 4.04

    def test_single_losses_never_count(self, stage):
        block(dark_for_four_seconds(stage, burst_ms=0), 700, 850)
        assert stage.audit().longest_outage_s == 4.04

    def test_a_blocked_link_excuses_nobody_who_has_another_path(self, ring):
        ring.event(600, "loss", rate=0.2, burst_ms=500, links=[["r0", "r2"]])
        ring.serve([3], (700, 0), (1104, 2))
        for p in ring.play().sent:
            ring.lost += [(p.frame, p.slot, 2 - p.relay, p.relay)] * (
                p.relay in (0, 2) and 700 <= p.frame < 850
            )
        assert ring.audit().longest_outage_s == 4.04


@pytest.mark.parametrize(("lost", "counts"), [([], {"ragged-switch": 2}), ([(900, 119, 1, 0)], {})])
def test_a_lossy_link_excuses_a_ragged_switch_only_if_it_has_lost_something(stage, lost, counts):
    """W3."""
    stage.event(200, "loss", rate=0.01, links=[["r0", "r1"]])
    stage.commit(900, revised(FIRST_PLAN, 2))
    stage.play().packet(950, relay=1, layer=1).epoch = stage.packet(950, relay=1, layer=2).epoch = 1
    stage.lost += lost
    assert stage.audit().breach_counts == counts


class TestSteadyUnderLoss:
    """W3."""

    @staticmethod
    def flapping(stage, since, version=3, **loss):
        """Five changes from frame 800 on."""
        stage.version = version
        stage.event(since, "loss", links=LAST_LINK if loss["rate"] <= 0.2 else [["r4", "r5"]], **loss)
        stage.serve([3], *[(804 + 100 * k, 1 + k % 2) for k in range(5)])
        stage.play().lost += [(frame, 119, 2, 3) for frame in range(since + 3, 1500, 100)]
        return "unasked-switches" in stage.audit().breach_counts

    @pytest.mark.parametrize(
        ("loss", "judged"),
        [
            ({"rate": 0.2}, True),
            ({"rate": 0.21}, False),
            ({"rate": 0.05, "burst_ms": 100}, True),
            ({"rate": 0.05, "burst_ms": 101}, False),
        ],
    )
    def test_a_usable_links_loss_in_short_bursts_is_no_failure(self, stage, loss, judged):
        assert self.flapping(stage, 200, **loss) == judged

    @pytest.mark.parametrize(("since", "judged"), [(303, True), (304, False)])
    def test_it_must_have_stood_for_five_seconds(self, stage, since, judged):
        assert self.flapping(stage, since, rate=0.05) == judged

    def test_a_link_that_was_never_usable_excuses_nothing(self, ring):
        ring.mesh = replace(ring.mesh, link_loss=(((0, 2), 0.5),))
        assert self.flapping(ring, 200, rate=0.05)

    def test_a_record_of_an_earlier_release_is_judged_as_it_was_then(self, stage):
        assert not self.flapping(stage, 200, version=2, rate=0.05)
