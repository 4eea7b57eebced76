"""A planted breach of each clause is found, and its nearest innocent neighbour is not."""

import json

import pytest

from lanterncast.tools.audit import run_audit, tables
from tests.audit.stage import END, FIRST_PLAN, WITH_SPARE_SLOT, revised

SECOND_PLAN = revised(FIRST_PLAN, 2)


def first_breach(report):
    breach = report.breaches[0]
    assert not report.ok
    return breach.promise, breach.clause, breach.frame, breach.relay


def test_a_correct_run_passes(stage):
    stage.commit(500, revised(FIRST_PLAN, 2, r2={"slots": ((5,), (15,))}))
    report = stage.play().audit()
    assert report.ok and report.breaches == [] and report.notes == []
    assert (report.collisions, report.epochs, report.transmissions) == (0, 2, len(stage.sent))


class TestOneEpochNoCollision:
    def test_a_relay_uses_two_epochs_in_a_frame(self, stage):
        stage.event(400, "loss", rate=0.001)
        stage.commit(500, SECOND_PLAN)
        stage.play().packet(550, relay=1, layer=1).epoch = 1
        assert first_breach(stage.audit()) == (1, "two-epochs-in-a-frame", 550, "r1")

    def test_an_epoch_was_never_committed(self, stage):
        stage.starts[1500] = SECOND_PLAN
        assert first_breach(stage.play().audit()) == (1, "uncommitted-epoch", 1500, "r0")

    def test_an_epoch_runs_a_frame_before_its_commit(self, stage):
        stage.commit(500, SECOND_PLAN)
        stage.starts[499] = SECOND_PLAN
        report = stage.play().audit()
        assert {(breach.clause, breach.frame) for breach in report.breaches} == {("uncommitted-epoch", 499)}

    @pytest.mark.parametrize(
        "change", [{"slot": 50}, {"slot": 119}, {"layer": 0, "seq": -1}, {"layer": 2, "seq": -1}]
    )
    def test_a_slot_is_not_the_relays_for_that_layer(self, stage, change):
        vars(stage.play().packet(701, relay=4)).update(change)
        assert first_breach(stage.audit()) == (1, "slot-not-given", 701, "r4")

    @pytest.mark.parametrize(("layer", "slot", "ok"), [(1, 10, True), (2, 0, True), (3, 0, False)])
    def test_any_stream_slot_may_carry_any_layer_that_the_row_sends(self, stage, layer, slot, ok):
        first, second = stage.play().packet(701, relay=4, layer=1), stage.packet(701, relay=4, layer=2)
        first.slot, second.slot = second.slot, first.slot
        (first if slot == 10 else second).layer = layer
        report = stage.audit()
        assert report.ok if ok else first_breach(report) == (1, "slot-not-given", 701, "r4")

    def test_a_pooled_packet_counts_for_its_own_layer_and_not_the_slots(self, stage):
        stage.play().packet(701, relay=4, layer=2).layer = 1
        assert first_breach(stage.audit())[:2] == (3, "served-unheard-video")

    def test_a_control_turn_carries_no_video(self, stage):
        stage.play().packet(700, relay=4, layer=0).seq = 700
        assert first_breach(stage.audit()) == (1, "slot-not-given", 700, "r4")

    def test_a_turn_is_taken_in_the_wrong_phase(self, stage):
        stage.play().also_send(stage.packet(701, relay=5, layer=0), frame=702)
        assert first_breach(stage.audit()) == (1, "slot-not-given", 702, "r5")

    def test_a_packet_is_too_big(self, stage):
        stage.play().packet(700, relay=1).bytes = 541
        assert first_breach(stage.audit()) == (1, "oversize-packet", 700, "r1")

    def test_relays_two_links_apart_share_a_slot_even_if_their_clocks_keep_them_apart(self, stage):
        stage.play().also_send(stage.packet(700, relay=2), slot=0, seq=-1, error_ns=3_000_000)
        report = stage.audit()
        assert report.collisions == 1 and "slot 0, as did its interferer r2" in str(report.breaches)

    @pytest.mark.parametrize(("late_ns", "collisions"), [(7_900, 0), (8_100, 1)])
    def test_a_late_clock_runs_into_the_next_slot(self, stage, late_ns, collisions):
        stage.play().packet(700, relay=1).error_ns = late_ns
        report = stage.audit()
        assert report.collisions == collisions and report.ok == (not collisions)

    @pytest.mark.parametrize("window_frames", [1000, 100])
    def test_the_last_slot_of_a_frame_runs_into_the_next_frame(self, stage, monkeypatch, window_frames):
        monkeypatch.setattr(tables, "WINDOW_FRAMES", window_frames)
        stage.play().packet(699, relay=3, layer=0).error_ns = 50_000
        stage.packet(700, relay=1).error_ns = -50_000  # it now overlaps r0 as well, which r3 cannot
        report = stage.audit()
        assert first_breach(report) == (1, "collision", 699, "r3") and report.collisions == 2

    def test_every_collision_is_counted(self, stage):
        stage.play()
        for frame in range(500, 900):
            stage.also_send(stage.packet(frame, relay=2), slot=0, seq=-1)
        assert stage.audit().collisions == 400

    def test_a_committed_plan_has_a_clash_though_it_never_runs(self, stage):
        stage.commits.append((900, revised(FIRST_PLAN, 2, r2={"slots": ((0,), (12,))})))
        assert first_breach(stage.play().audit()) == (1, "invalid-plan", 900, None)

    @pytest.mark.parametrize("something_failed", [False, True])
    def test_a_relay_may_switch_late_only_if_something_failed(self, stage, something_failed):
        if something_failed:
            stage.event(540, "loss", rate=0.001)
        stage.commit(500, SECOND_PLAN)
        stage.play().packet(550, relay=1, layer=1).epoch = stage.packet(550, relay=1, layer=2).epoch = 1
        report = stage.audit()
        assert report.ok if something_failed else first_breach(report) == (1, "ragged-switch", 550, "r1")

    @pytest.mark.parametrize(("serves_from", "is_ragged"), [(1005, False), (905, True)])
    def test_w2705_or_if_it_is_so_slow_to_start_that_it_has_no_video_yet(self, stage, serves_from, is_ragged):
        stage.event(200, "kill", relays=["r5"])
        stage.event(300, "restart", relays=["r5"])
        stage.serve([5], (serves_from, 2))
        stage.commit(900, SECOND_PLAN)
        stage.play().packet(953, relay=5, layer=0).epoch = 1
        counts = stage.audit().breach_counts
        assert ("ragged-switch" in counts, "outage" in counts) == (is_ragged, True)

    def test_a_row_names_a_relay_that_does_not_exist(self, stage):
        stage.play().also_send(stage.packet(700, relay=1), relay=6)
        assert first_breach(stage.audit()) == (1, "impossible-row", 700, None)


class TestNeverBackward:
    def test_a_commit_goes_back(self, stage):
        stage.commits += [(500, revised(FIRST_PLAN, 3)), (600, SECOND_PLAN)]
        assert first_breach(stage.play().audit()) == (2, "commit-does-not-rise", 600, None)

    def test_an_epoch_is_committed_again_with_another_plan(self, stage):
        stage.commits.append((500, revised(FIRST_PLAN, 1, r2={"slots": ((5,), (15,))})))
        assert stage.play().audit().breach_counts == {"commit-does-not-rise": 1, "commit-changed": 1}

    def test_a_relay_comes_back_from_a_restart_with_an_older_epoch(self, stage):
        stage.commit(500, SECOND_PLAN)
        stage.event(700, "kill", relays=["r5"])
        stage.event(800, "restart", relays=["r5"], disk="empty")
        stage.serve([5], (905, 2))
        stage.play().packet(801, relay=5, layer=0).epoch = 1
        assert first_breach(stage.audit()) == (2, "relay-epoch-falls", 801, "r5")

    def test_a_restarted_head_end_numbers_its_packets_from_the_start(self, stage):
        stage.play().pictures.append((END, 0, 1, 0, 4, 2000, True, 1, 0))
        assert first_breach(stage.audit()) == (2, "seq-repeats", END, None)


class TestLayersNeverRise:
    def test_a_plan_gives_a_child_more_than_its_parent(self, stage):
        stage.commits.append((900, revised(FIRST_PLAN, 2, r2={"slots": ((2,), (12,), (22,))})))
        assert first_breach(stage.play().audit()) == (3, "plan-rises", 900, None)

    def test_a_child_runs_a_bigger_row_than_its_parent(self, stage):
        stage.commit(500, revised(FIRST_PLAN, 2, r1={"slots": ((1,),)}, r2={"slots": ((2,),)}))
        stage.serve([2, 3], (550, 1))
        stage.play().packet(550, relay=2).epoch = stage.packet(550, relay=2, layer=0).epoch = 1
        assert stage.audit().breach_counts == {"ragged-switch": 2, "running-rows-rise": 1}

    def test_a_relay_forwards_a_packet_before_it_has_heard_it(self, stage):
        stage.play().packet(700, relay=2).seq = 701
        assert first_breach(stage.audit()) == (3, "sent-unheard-video", 700, "r2")

    def test_a_relay_forwards_a_packet_that_it_lost(self, stage):
        stage.play().lost.append((700, 1, 2, 1))
        assert "frame 700, relay r2: sent seq 700 of layer 1" in "".join(map(str, stage.audit().breaches))

    def test_a_relay_forwards_across_a_cut_link(self, stage):
        stage.event(700, "cut", links=[["r1", "r2"]])
        stage.play().also_send(stage.packet(699, relay=2), frame=700, seq=700)
        assert first_breach(stage.audit()) == (3, "sent-unheard-video", 700, "r2")

    def test_a_packet_may_come_from_any_neighbour(self, ring):
        ring.event(700, "kill", relays=["r1"])
        assert ring.play().audit().ok

    def test_a_packet_may_be_sent_again_long_after_it_was_heard(self, stage, monkeypatch):
        monkeypatch.setattr(tables, "WINDOW_FRAMES", 100)
        stage.event(1500, "cut", links=[["r1", "r2"]])
        stage.serve([2, 3], (1500, 0))
        stage.play().also_send(stage.packet(20, relay=2), frame=1550)
        assert stage.audit().ok

    @pytest.mark.parametrize("seq", [1000, 10**12])
    def test_a_gateway_sends_video_that_the_head_end_has_not_made(self, stage, seq):
        stage.play().packet(700, relay=4, layer=2).seq = seq
        assert stage.audit().breach_counts["sent-unheard-video"] == 1

    def test_a_crash_of_the_head_end_excuses_no_packet_without_a_row(self, stage):
        stage.event(700, "kill", head_end=True)
        stage.play().pictures.remove((696, 174, 2, 696, 700, 2000, False, 1, 0))
        assert first_breach(stage.audit()) == (3, "sent-unheard-video", 697, "r0")

    def test_a_coded_packet_gives_a_neighbour_the_one_that_it_lacks(self, stage):
        stage.commits = [(0, WITH_SPARE_SLOT)]
        stage.lost.append((710, 2, 3, 2))
        stage.play().also_send(stage.packet(712, relay=2), slot=3, seq_from=705)
        assert stage.audit().ok

    def test_a_coded_packet_needs_all_that_it_covers(self, stage):
        stage.lost.append((710, 1, 2, 1))
        stage.serve([2, 3], (712, 0), (804, 2))
        stage.play().packet(720, relay=2).seq_from = 705
        assert first_breach(stage.audit()) == (3, "sent-unheard-video", 720, "r2")


class TestServedIsNotTakenOnTrust:
    def test_one_lost_packet_breaks_the_picture_until_the_next_keyframe(self, stage):
        stage.lost.append((710, 2, 3, 2))
        report = stage.play().audit()
        assert first_breach(report) == (3, "served-unheard-video", 722, "r3")
        assert report.longest_outage_s == 0.92  # from 712, when the next picture was due

    def test_owning_up_to_it_is_no_breach(self, stage):
        stage.lost.append((710, 2, 3, 2))
        stage.serve([3], (712, 0), (804, 2))
        report = stage.play().audit()
        assert report.ok and report.longest_outage_s == 0.92

    @pytest.mark.parametrize(("dated", "ok"), [(722, True), (723, False), (770, False)])
    def test_a_break_counts_from_when_it_was_due_and_may_be_dated_only_a_little_later(self, stage, dated, ok):
        stage.lost.append((710, 2, 3, 2))
        stage.serve([3], (dated, 0), (804, 2))
        report = stage.play().audit()
        assert report.breach_counts == ({} if ok else {"served-unheard-video": 1})
        assert report.longest_outage_s == 0.92

    def test_a_gap_at_the_encoder_is_a_break_even_if_no_number_is_missing(self, stage):
        kept = [row for row in stage.play().pictures if not 750 < row[0] < 800]
        stage.pictures = [(frame, number - 12 * (frame > 750), *rest) for frame, number, *rest in kept]
        assert (766, "r3") in [(b.frame, b.relay) for b in stage.audit().breaches if "served" in b.clause]

    @pytest.mark.parametrize(("resent_after", "ok"), [(95, True), (105, False)])
    def test_a_packet_sent_again_helps_only_within_a_second(self, stage, resent_after, ok):
        stage.commits = [(0, WITH_SPARE_SLOT)]
        stage.lost.append((710, 2, 3, 2))
        stage.play().also_send(stage.packet(710, relay=2), frame=708 + resent_after, slot=3)
        report = stage.audit()
        assert report.ok == ok
        assert report.delay_ms_max == (950 if ok else 40)

    @pytest.mark.parametrize(("killed", "ok"), [(800, True), (900, False)])
    def test_a_relay_that_dies_before_it_can_notice_a_break_has_not_lied(self, stage, killed, ok):
        stage.event(700, "cut", links=[["r2", "r3"]])
        stage.event(killed, "kill", relays=["r3"])
        assert stage.play().audit().ok == ok

    @pytest.mark.parametrize(("rows", "ok"), [([(840, 2), (841, 0)], False), ([(808, 0)], True)])
    def test_waiting_for_more_layers_does_not_postpone_a_break(self, stage, rows, ok):
        stage.event(806, "cut", links=[["r2", "r3"]])
        stage.serve([3], (300, 1), *rows)
        stage.lost.append((750, 12, 3, 2))
        assert stage.play().audit().ok == ok

    def test_a_layer_that_nobody_sent_cannot_be_served(self, stage):
        stage.serve([3], (804, 3))
        report = stage.play().audit()
        assert first_breach(report) == (3, "served-unheard-video", 804, "r3")
        assert "layer 3" in report.breaches[0].what

    def test_service_cannot_resume_between_keyframes(self, stage):
        stage.event(700, "kill", relays=["r3"])
        stage.event(810, "restart", relays=["r3"])
        stage.serve([3], (830, 2))
        assert first_breach(stage.play().audit()) == (3, "served-unheard-video", 830, "r3")

    @pytest.mark.parametrize(("resumes", "ok"), [(833, True), (825, False)])
    def test_service_may_resume_at_a_keyframe_that_overtakes_an_older_one(self, stage, resumes, ok):
        stage.event(700, "kill", relays=["r3"])
        stage.event(790, "restart", relays=["r3"])
        stage.lost.append((801, 2, 3, 2))
        stage.serve([3], (resumes, 2), (868, 0), (905, 2))
        stage.play().packet(870, 2).seq = 801
        stage.pictures = [(*row[:6], row[6] or row[0] == 828, *row[7:]) for row in stage.pictures]
        assert stage.audit().ok == ok

    def test_hiding_a_long_outage_breaks_promise_4_as_well(self, stage):
        stage.sent = [p for p in stage.play().sent if not (p.relay == 4 and 700 <= p.frame < 1100)]
        assert stage.audit().breach_counts == {"served-unheard-video": 1, "outage": 1}


class TestBaseLayerInThreeSeconds:
    def test_an_early_outage_has_no_share_in_the_allowance_for_launch(self, stage):
        stage.serve([3], (200, 0), (600, 2))
        assert first_breach(stage.play().audit()) == (4, "outage", 200, "r3")

    @pytest.mark.parametrize(("back", "ok"), [(1000, True), (1001, False)])
    def test_three_seconds_is_the_limit(self, stage, back, ok):
        stage.serve([3], (700, 0), (back, 2))
        report = stage.play().audit()
        assert report.ok if ok else first_breach(report) == (4, "outage", 700, "r3")

    @pytest.mark.parametrize(("first_picture", "ok"), [(1000, True), (1001, False)])
    def test_launch_has_ten_seconds(self, stage, first_picture, ok):
        stage.served[3] = (first_picture, 3, 2)
        assert stage.play().audit().ok == ok

    def test_an_unreachable_access_point_has_no_outage(self, stage):
        stage.event(700, "cut", links=[["r2", "r3"]])
        stage.event(1250, "mend", links=["all"])
        stage.serve([3], (700, 0), (1304, 2))
        report = stage.play().audit()
        assert report.ok and report.longest_outage_s == 0.54

    @pytest.mark.parametrize(("rate", "ok"), [(0.2, False), (0.21, True)])
    def test_a_link_that_loses_a_fifth_still_counts(self, stage, rate, ok):
        stage.event(1100, "loss", rate=rate, links=[["r2", "r3"]])
        stage.serve([3], (1100, 0))
        assert stage.play().audit().ok == ok

    def test_a_restarted_relay_serves_nothing_until_it_says_so(self, stage):
        stage.event(1100, "kill", relays=["r3"])
        stage.event(1200, "restart", relays=["r3"])
        assert first_breach(stage.play().audit()) == (4, "outage", 1200, "r3")

    @pytest.mark.parametrize(
        ("misconfigured", "speaks", "clauses"),
        [(True, False, set()), (True, True, {"sent-while-misconfigured"}), (False, False, {"outage"})],
    )
    def test_only_a_misconfigured_relay_may_stay_silent_and_it_must(
        self, stage, misconfigured, speaks, clauses
    ):
        stage.event(1000, "kill", relays=["r3"])
        stage.event(1100, "restart", relays=["r3"], misconfigured=misconfigured)
        stage.sent = [p for p in stage.play().sent if speaks or p.relay != 3 or p.frame < 1000]
        assert set(stage.audit().breach_counts) == clauses

    def test_a_resumed_relay_is_not_believed_beyond_what_it_heard(self, stage):
        stage.event(1100, "pause", relays=["r3"])
        stage.event(1210, "resume", relays=["r3"])
        report = stage.play().audit()
        assert report.ok and report.longest_outage_s == 0.94

    @staticmethod
    def needs_a_new_plan(ring):
        """The running plan has r2 send nothing, so r3 hears no video."""
        ring.starts[0] = plan = revised(FIRST_PLAN, 1, r2={"slots": ()}, r3={"parent": None})
        ring.commits = [(0, plan)]
        ring.served.remove((5, 3, 2))

    def test_without_a_majority_an_outage_that_needs_a_new_plan_may_wait(self, ring):
        self.needs_a_new_plan(ring)
        ring.event(100, "kill", controllers=[0, 1])
        assert ring.play().audit().ok

    def test_w930_but_not_if_the_majority_crashed(self, ring):
        self.needs_a_new_plan(ring)
        ring.event(100, "kill", controllers=[0, 1])
        events = ring.play().write() / "events.jsonl"
        events.write_text(json.dumps(json.loads(events.read_text()) | {"cause": "crash"}) + "\n")
        assert run_audit(ring.directory).breach_counts == {"crash": 1, "outage": 1}

    @pytest.mark.parametrize(("r1_sends", "ok"), [((), True), (((1,),), False)])
    def test_w932_a_gateway_without_a_cable_needs_a_plan_that_feeds_it_by_radio(self, stage, r1_sends, ok):
        stage.mesh = stage.mesh.with_gateways([0, 2, 4])
        plan = revised(FIRST_PLAN, 1, r1={"slots": r1_sends}, r2={"parent": None})
        stage.commits, stage.starts = [(0, plan)], {0: plan}
        stage.event(1000, "kill", controllers=[0, 1])
        stage.event(1000, "cut", cables=[[0, "r2"]])
        stage.serve([2, 3], (1000, 0))
        assert stage.play().audit().ok == ok

    @pytest.mark.parametrize(("disk", "ok"), [("kept", False), ("empty", True)])
    def test_the_wait_ends_with_a_majority_that_has_its_disks(self, ring, disk, ok):
        self.needs_a_new_plan(ring)
        ring.event(100, "kill", controllers=[0, 1])
        ring.event(1200, "restart", controllers=[0], disk=disk)
        report = ring.play().audit()
        assert report.ok if ok else first_breach(report) == (4, "outage", 1200, "r3")

    def test_without_a_majority_the_running_plan_must_carry_on(self, stage):
        stage.event(1000, "isolate", controllers=[0, 1])
        stage.serve([3], (1100, 0))
        assert first_breach(stage.play().audit()) == (4, "outage", 1100, "r3")

    @pytest.mark.parametrize(("controllers", "ok"), [([0, 1], True), ([0], False)])
    def test_a_restarted_head_end_may_wait_only_for_a_majority(self, stage, controllers, ok):
        stage.event(1000, "kill", head_end=True, controllers=controllers)
        stage.event(1100, "restart", head_end=True)
        stage.serve(range(6), (1000, 0))
        assert stage.play().audit().ok == ok

    @pytest.mark.parametrize(
        ("story", "excused_until"),
        [
            ([], 1100),
            ([(1050, "kill")], None),
            ([(1050, "pause"), (1200, "resume")], 1200),
            ([(1020, "kill"), (1050, "restart")], None),
            ([(500, "kill"), (600, "restart")], 1100),
            ([(1050, "cut")], None),
            ([(1050, "cut"), (1200, "mend")], 1200),
        ],
    )
    def test_w63_a_lone_one_may_wait_only_while_a_gateway_cannot_vouch(self, stage, story, excused_until):
        stage.version = 3
        stage.event(1000, "kill", head_end=True, controllers=[0, 1])
        stage.event(1100, "restart", head_end=True)
        for frame, do in story:
            stage.event(frame, do, **{"cables": [[0, "r4"]]} if do in ("cut", "mend") else {"relays": ["r4"]})
        stage.serve([4, 5], *[(500, 0), (704, 2)] * ((600, "restart") in story))
        stage.serve(range(6), (1000, 0))
        outages = (b.frame for b in stage.play().audit().breaches if (b.clause, b.relay) == ("outage", "r3"))
        assert next(outages, None) == excused_until

    @pytest.mark.parametrize("majority_lost", [390, 600])
    def test_once_its_video_is_on_the_air_it_is_not_waiting(self, stage, majority_lost):
        """W40."""
        stage.event(majority_lost, "kill", controllers=[0, 1])
        stage.event(400, "kill", head_end=True)
        stage.event(500, "restart", head_end=True)
        stage.serve(range(6), (400, 0), (504, 2))
        stage.serve([3], (1100, 0))
        assert first_breach(stage.play().audit()) == (4, "outage", 1100, "r3")


@pytest.mark.parametrize(("switches", "ok"), [(4, True), (5, False)])
def test_four_unasked_switches_a_minute_is_the_limit(stage, switches, ok):
    stage.serve([3], *[(200 + 200 * k, 1 + k % 2) for k in range(switches)])
    report = stage.play().audit()
    assert report.unasked_switches_per_min_max == switches
    assert report.ok if ok else first_breach(report) == (0, "unasked-switches", 1000, "r3")
