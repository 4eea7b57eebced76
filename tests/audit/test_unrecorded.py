"""W4: a head-end that loses the air's machine for good leaves its last packets without their rows."""

import json

import pytest

from lanterncast.tools.audit import run_audit

LOST_FRAME = 800


def cut_off(stage, unrecorded_frames, cause="outside"):
    """Its rows stop so long before it does."""
    stage.event(LOST_FRAME, "pause", head_end=True)
    stage.serve(range(6), (LOST_FRAME, 0))
    stage.pictures = [row for row in stage.play().pictures if row[0] < LOST_FRAME - unrecorded_frames]

    def audit():
        events = stage.write() / "events.jsonl"
        events.write_text(json.dumps(json.loads(events.read_text()) | {"cause": cause}) + "\n")
        return run_audit(stage.directory)

    return audit


@pytest.mark.parametrize("frames", [8, 250])
def test_w4_its_last_packets_are_neither_a_breach_nor_shown_to_be_none(stage, frames):
    report = cut_off(stage, frames)()
    assert report.ok and [report.verdicts[k] for k in (1, 2, 3, 4)] == ["kept"] * 2 + ["not shown"] * 2
    assert f"pictures after frame {(LOST_FRAME - frames - 1) // 4 * 4} are not on record" in report.not_shown


def test_a_loss_that_took_no_row_casts_no_doubt(stage):
    assert cut_off(stage, 0)().all_kept


@pytest.mark.parametrize(("frames", "cause"), [(8, None), (8, "stall"), (604, "outside")])
def test_only_a_loss_from_outside_can_have_taken_rows_and_only_the_last(stage, frames, cause):
    assert "sent-unheard-video" in cut_off(stage, frames, cause)().breach_counts


@pytest.mark.parametrize(
    ("frame", "sent_in", "relay", "seq"),
    [(798, 798, 0, 1000), (798, 1001, 0, 799), (700, 700, 0, 750), (798, 798, 1, 801)],
    ids=["too far on", "too late", "before its picture was made", "not from a gateway"],
)
def test_any_other_packet_is_still_a_breach(stage, frame, sent_in, relay, seq):
    audit = cut_off(stage, 8)
    packet = stage.packet(frame, relay)
    packet.frame, packet.seq = sent_in, seq
    assert any(f"sent seq {seq} of layer 1" in breach.what for breach in audit().breaches)


def test_so_is_a_claim_that_outlasts_those_pictures(stage):
    audit = cut_off(stage, 8)
    stage.served.remove((LOST_FRAME, 3, 0))
    assert audit().breach_counts == {"served-unheard-video": 1}


def test_so_is_a_missing_layer_of_a_picture_that_others_follow(stage):
    audit = cut_off(stage, 0)
    stage.pictures = [row for row in stage.pictures if row[:3] != (760, 190, 1)]
    assert "sent-unheard-video" in audit().breach_counts


@pytest.mark.parametrize(("mode", "verdict"), [("run", "not shown"), ("simulate", "broken")])
def test_w4_a_real_run_may_end_before_the_loss_is_noticed(stage, mode, verdict):
    stage.pictures = [row for row in stage.play().pictures if row[0] < 1690]
    info = stage.write() / "run.json"
    info.write_text(json.dumps(json.loads(info.read_text()) | {"mode": mode}))
    assert run_audit(stage.directory).verdicts[3] == verdict


@pytest.mark.parametrize(("deaf_from", "clause"), [(490, "outage"), (720, "served-unheard-video")])
def test_a_break_that_began_before_those_pictures_is_not_taken_on_trust(stage, deaf_from, clause):
    """W52. r3 hears nothing, and says nothing of it."""
    stage.lost += [(frame, 2, 3, 2) for frame in range(deaf_from, LOST_FRAME)]
    assert clause in cut_off(stage, 8)().breach_counts


def test_w54_nor_is_one_that_began_among_them(stage):
    """The rows that were lost could not give r3 packets that it never heard."""
    stage.lost += [(frame, 2, 3, 2) for frame in range(310, LOST_FRAME)]
    assert {"outage", "served-unheard-video"} <= cut_off(stage, 500)().breach_counts.keys()
