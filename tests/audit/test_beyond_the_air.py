"""A viewer server that was down is an outage, and a slow line excuses none."""

import json

import pytest

from lanterncast.model.errors import UserError
from lanterncast.tools.audit import run_audit


def audit_with(stage, name, *lines):
    directory = stage.play().write()
    (directory / name).write_text("".join(f"{json.dumps(line)}\n" for line in lines))
    return run_audit(directory)


def unserved(frame, *relays, over=False):
    return {"frame": frame, "relays": relays, "unserved": not over}


@pytest.mark.parametrize(("frames", "verdict"), [(300, "kept"), (301, "broken")])
def test_w77_viewers_without_a_server_are_dark_whatever_their_relay_has(stage, frames, verdict):
    lines = unserved(600, "r2", "r3"), unserved(700, "r2", over=True), unserved(600 + frames, "r3", over=True)
    report = audit_with(stage, "unserved.jsonl", *lines)
    assert (report.longest_outage_s, report.verdicts[4]) == (frames / 100, verdict)
    assert report.dark_ap_s == report.unserved_ap_s == (100 + frames) / 100
    assert report.worst_served_ap == "ap3"
    assert any("viewer servers were down" in caveat for caveat in report.caveats())


def test_w77_a_server_costs_nothing_more_while_its_relay_is_dead_and_no_relay_is_blamed_for_it(stage):
    stage.event(600, "kill", relays=["r3"])
    lines = unserved(610, "r3", "r5"), unserved(710, "r5", over=True)
    report = audit_with(stage, "unserved.jsonl", *lines)
    assert (report.longest_outage_s, report.unserved_ap_s) == (1, 1)
    assert [repair.dark_aps for repair in report.repairs] == [1]


def test_f24_a_thin_line_is_named_but_excuses_no_outage(stage):
    stage.serve([1, 2, 3], (600, 0), (1004, 2))
    thin = {"frame": 590, "head_end": 0, "gateway": "r0", "state": "thin", "outside": True}
    report = audit_with(stage, "lines.jsonl", thin, thin | {"frame": 1090, "state": None})
    assert report.verdicts[4] == "broken"
    assert any("to gateway r0 was thin for 5 s" in caveat for caveat in report.caveats())


@pytest.mark.parametrize(("state", "outside"), [("thin", True), ("thin", False), ("far", True)])
def test_k4_the_head_ends_own_word_for_a_slow_line_excuses_no_layer_changes(stage, state, outside):
    stage.serve([3], *((frame, 1 + frame // 100 % 2) for frame in range(804, 1500, 100)))
    line = {"frame": 100, "head_end": 0, "gateway": "r0", "state": state, "outside": outside}
    report = audit_with(stage, "lines.jsonl", line)
    assert report.breach_counts == {"unasked-switches": 1}


def test_an_unknown_relay_is_refused(stage):
    with pytest.raises(UserError, match="no relay 'r9'"):
        audit_with(stage, "unserved.jsonl", unserved(600, "r9"))


def test_w81_a_source_that_the_operator_chose_is_no_backup(stage):
    chosen = {"frame": 200, "source": 1, "chosen": 2}, {"frame": 205, "source": 2}
    stands_in = {"frame": 400, "source": 3}, {"frame": 500, "source": 2}
    undone = {"frame": 900, "source": 2, "chosen": None}, {"frame": 905, "source": 1}
    assert audit_with(stage, "sources.jsonl", *chosen, *stands_in, *undone).backup_source_s == 1


@pytest.mark.parametrize(("verb", "words"), [("kill", "died"), ("pause", "was stopped")])
def test_w116_what_a_viewer_server_cost_is_charged_to_its_failure(stage, verb, words):
    audit_with(stage, "unserved.jsonl", unserved(600, "r2", "r3"), unserved(700, "r2", "r3", over=True))
    event = {"frame": 620, "do": verb, "relays": [], "controllers": [], "cause": "outside"}
    (stage.directory / "events.jsonl").write_text(json.dumps(event) + "\n")
    report = run_audit(stage.directory)
    assert [(each.failure, each.dark_ap_s) for each in report.failures] == [
        (f"a viewer server or front port {words}", 2)
    ]
    assert not report.dark_ap_s_without_failure
