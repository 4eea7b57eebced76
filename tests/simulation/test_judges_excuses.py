"""What once excused an order that was not obeyed, though the contract does not."""

from unittest.mock import MagicMock

import pytest

from lanterncast.emulator.faults.notes import Notes
from lanterncast.emulator.faults.order_client import OrderClient
from lanterncast.model.mesh import Radio
from lanterncast.model.resolving import NO_WITNESS
from lanterncast.model.world import Action, World
from lanterncast.nodes.controller.obeying import Obeying
from lanterncast.nodes.controller.rescue import Rescue
from lanterncast.nodes.hosting.roles import Role
from lanterncast.protocol.messages.cable import Committed
from lanterncast.protocol.net.reporting import MemberState
from lanterncast.record.blame import Amiss, Blame
from lanterncast.record.record import VERSION
from lanterncast.tools.audit import shortfalls
from tests.simulation.stories import parent_of, running, sketch
from tests.simulation.test_maintenance import DIAMOND, clauses, document

TIGHT = sketch("gacd", "gbc", "gef", "ghi", asks=4, radio=Radio(slots=34))
UNMET = {"guarantee-not-met": 1}


def test_w520_a_moment_off_the_air_does_not_excuse_an_apply_that_is_stored_and_never_runs(
    tmp_path, monkeypatch
):
    monkeypatch.setattr(OrderClient, "overdue", lambda *_: [])
    with running(DIAMOND, tmp_path, clean=False) as city:
        tell = city.controllers._to_head_end
        city.controllers._to_head_end = lambda message: isinstance(message, Committed) or tell(message)
        city.do("apply", mesh=document(DIAMOND, points=[("new", "d")]))
        city.do("pause", relays=["g"])
        city.wait(0.01)
        city.do("resume", relays=["g"])
        city.wait(3.2)
    assert city.report.breach_counts == {"apply-not-in-force": 1}
    assert "apply in-force-in-3-s" in clauses(tmp_path)


@pytest.mark.parametrize("is_ignored", [False, True])
def test_w521_an_ordered_guarantee_gives_way_to_a_later_files_higher_one(tmp_path, is_ignored):
    with running(TIGHT, tmp_path, clean=not is_ignored, reserve=False, keep_plan=is_ignored) as city:
        city.do("guarantee", ap="at-d", least_mbps=0.4)
        (file := document(TIGHT))["access_points"][3]["least_mbps"] = 3.6
        city.do("apply", mesh=file)
        city.wait(10)
    assert city.report.guarantees[0].least_mbps == 3.6
    assert city.report.breach_counts == (UNMET if is_ignored else {})


def test_w523_a_failure_excuses_no_more_of_a_shortfall_than_the_time_to_settle(tmp_path, monkeypatch):
    monkeypatch.setattr(Obeying, "note_asks", lambda *_: None)
    with running(TIGHT, tmp_path, clean=False, reserve=False) as city:
        city.do("guarantee", ap="at-d", least_mbps=3.6)
        city.wait(0.6)
        city.do("kill", controllers=["follower"])
        city.wait(7.5 + 8.7)
    assert city.report.breach_counts == UNMET


def test_w523_nor_does_a_want_of_room_at_another_time(tmp_path, monkeypatch):
    monkeypatch.setattr(Obeying, "note_asks", lambda *_: None)
    monkeypatch.setattr(shortfalls, "MOST_LOOKS", 2)
    with running(TIGHT, tmp_path, clean=False, reserve=False) as city:
        city.do("loss", rate=0.2)
        city.wait(2)
        city.do("guarantee", ap="at-d", least_mbps=3.6)
        city.wait(4)
        city.do("loss", rate=0)
        city.wait(18)
    assert city.report.breach_counts == UNMET and city.report.not_judged


def test_w527_a_link_that_an_apply_takes_down_is_not_blamed_for_what_a_failure_did_elsewhere():
    blame, world = Blame(DIAMOND), World(DIAMOND)
    blame.note(100, Amiss.of(world), 0, stops_video=True)
    world.apply(Action("cut", links=(DIAMOND.links[-1],)))
    blame.note(150, Amiss.of(world), 1, is_order=True)
    assert blame.for_loss(0, 1, 170, 190) == 0


def test_w528_to_switch_off_a_drained_roof_is_no_failure_in_a_rescue_either(tmp_path, monkeypatch):
    monkeypatch.setattr(Rescue, "is_over", lambda *_: False)
    with running(DIAMOND, tmp_path) as city:
        city.do("drain", relays=["a"])
        city.wait(1)
        city.do("kill", head_end=True)
        city.do("restart", head_end=True)
        city.wait(2)
        assert city.rescuing
        city.do("kill", relays=["a"])
        city.wait(2)
    assert not city.report.repairs and "report repairs" not in clauses(tmp_path)


@pytest.mark.parametrize(("version", "mbps"), [(3, 0.4), (VERSION, 1.2)])
def test_w641_in_an_earlier_record_a_files_lower_guarantee_replaces_an_order_too(
    tmp_path, monkeypatch, version, mbps
):
    monkeypatch.setattr("lanterncast.record.record.VERSION", version)
    with running(DIAMOND, tmp_path) as city:
        city.do("guarantee", ap="at-d", least_mbps=1.2)
        (file := document(DIAMOND))["access_points"][3]["least_mbps"] = 0.4
        city.wait(0.5)
        city.do("apply", mesh=file)
        city.wait(0.5)
    assert city.report.guarantees[0].least_mbps == mbps


@pytest.mark.parametrize("is_taken", [False, True])
def test_w644_an_apply_is_refused_while_the_head_end_and_a_controller_are_down(
    tmp_path, monkeypatch, is_taken
):
    with running(DIAMOND, tmp_path, clean=not is_taken) as city:
        city.do("kill", head_end=True, controllers=[2])
        city.wait(1)
        if is_taken:
            monkeypatch.setattr("lanterncast.model.resolving.why_nothing_is_stored", lambda _: None)
            monkeypatch.setattr(OrderClient, "overdue", lambda *_: [])
        refusal = city.do("apply", mesh=document(DIAMOND, points=[("new", "d")])).refusal
        assert is_taken or (refusal[1] == NO_WITNESS and city.world.mesh is DIAMOND)
        city.wait(4)
        city.do("restart", head_end=True, controllers=[2])
        city.wait(4)
    assert city.report.breach_counts == ({"apply-not-in-force": 1} if is_taken else {})
    assert ("apply in-force-in-3-s" in clauses(tmp_path)) == is_taken and not city.report.not_judged


@pytest.mark.parametrize(
    ("full", "after_s", "is_broken"), [([0, 1], 1, False), ([0], 1, True), ([0, 1], 3.5, True)]
)
def test_w643_full_disks_leave_a_late_drain_unjudged_and_excuse_no_apply(
    tmp_path, monkeypatch, full, after_s, is_broken
):
    monkeypatch.setattr(Obeying, "hear", lambda *_: None)
    monkeypatch.setattr(OrderClient, "overdue", lambda *_: [])
    with running(DIAMOND, tmp_path, clean=False) as city:
        notes = Notes(MagicMock(world=city.world), lambda: city.record, lambda: city.frame)
        city.do("drain", relays=[parent_of(city, "c")])
        city.do("apply", mesh=document(DIAMOND, points=[("at-d", "d")]))
        for said, seconds in ((MemberState("no space", is_disks=True), 4), (MemberState(None), after_s)):
            for controller in full:
                notes.hear(Role("controller", controller), said, ending=False)
            city.wait(seconds)
    assert city.report.verdicts[1] == ("broken" if is_broken else "not judged")
    assert city.report.breach_counts["apply-not-in-force"] == 1


def test_w780_an_apply_that_waits_for_a_head_end_and_a_controller_is_a_breach(tmp_path, monkeypatch):
    monkeypatch.setattr(OrderClient, "overdue", lambda *_: [])
    with running(DIAMOND, tmp_path, clean=False) as city:
        city.do("apply", mesh=document(DIAMOND, points=[("new", "d")]))
        city.do("kill", head_end=True, controllers=[2])
        city.wait(4)
        city.do("restart", head_end=True, controllers=[2])
        city.wait(4)
    assert city.report.breach_counts == {"apply-not-in-force": 1}
    assert "apply in-force-in-3-s" in clauses(tmp_path)
