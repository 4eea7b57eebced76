"""W2020: nothing is safe to switch off until those behind it have said that their new path works."""

import json
import shutil
import time
from argparse import Namespace
from dataclasses import replace as replace_fields

import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

from lanterncast import api
from lanterncast.cli import apply_command
from lanterncast.cli.main import main
from lanterncast.cli.remote import Remote
from lanterncast.cli.switching_off import after_removal, taking_back
from lanterncast.model.backhaul import Backhaul, backhaul_link
from lanterncast.model.errors import UserError
from lanterncast.model.mesh import link
from lanterncast.model.scenario import Event
from lanterncast.model.standing_orders import StandingOrders
from lanterncast.model.waiting_orders import NOT_STORED_YET
from lanterncast.protocol.messages.cable import Commit
from lanterncast.protocol.messages.formats import FIRST, SECOND
from lanterncast.tools.web.operator import orders
from lanterncast.tools.web.operator.monitor import Monitor
from lanterncast.tools.web.operator.take_backs import watch_for
from tests.simulation.stories import sketch
from tests.simulation.test_maintenance import document
from tests.web import test_operator_monitor as hills
from tests.web.staged_run import PlayingRun, StagedRun, serving
from tests.web.test_full_frames import MESH, plan
from tests.web.test_operator_page import browser, click, find, page  # noqa: F401
from tests.web.test_reported_view import FAR, HILL, City

BY_A, BY_B = plan("gac", feeder="a"), plan("gbc", feeder="b", drained="a")
C, D = (MESH.relay_index[name] for name in "cd")


class Watched:
    def __init__(self, mesh=MESH, first=BY_A):
        self.run = StagedRun(mesh, first)
        self.run.delay_s = 2.5
        self.monitor = Monitor(self.run)
        self.after(1)

    def drain(self, then=BY_B):
        self.run.do("drain", relays=("a",))
        self.run.commit(then)

    def after(self, seconds):
        for _ in range(round(10 * seconds)):
            self.run.frame += 10
            self.monitor.sample(0.1)
        return next(iter(orders.drained(self.monitor)), None)


def test_what_the_delay_still_holds_from_the_old_path_proves_nothing():
    (show := Watched()).drain()
    early = show.after(2.5)
    assert early.sends_nothing and not early.safe_to_switch_off and "c" in early.awaited
    assert show.after(1).safe_to_switch_off


def test_those_whom_the_way_round_fails_are_named_before_the_delay_is_over():
    (show := Watched()).drain()
    show.run.belief = show.run.belief._replace(dark=frozenset({C, D}))
    assert not show.after(0.5).darkened and show.after(0.7).darkened == ["at-c", "at-d"]
    show.run.unserve(C, D)
    assert not show.after(30).safe_to_switch_off


def test_a_loss_of_all_video_is_not_blamed_on_the_way_round():
    (show := Watched()).drain()
    show.run.do("kill", head_end=True)
    assert not (drained := show.after(10)).darkened and not drained.safe_to_switch_off


@pytest.mark.parametrize(("roof", "away_s", "is_safe"), [("c", 5, False), ("c", 70, True), ("d", 5, True)])
def test_a_roof_that_it_lately_fed_must_be_back_first(roof, away_s, is_safe):
    show = Watched()
    show.run.do("kill", relays=(roof,))
    show.after(away_s)
    show.drain()
    assert show.after(20).safe_to_switch_off == is_safe
    show.run.do("restart", relays=(roof,))
    assert show.after(4).safe_to_switch_off


@pytest.mark.parametrize("roof", "dc")
def test_w2405_a_roof_that_dies_behind_a_way_round_that_works_is_not_blamed_on_it(roof):
    (show := Watched()).drain()
    show.after(0.2)
    show.run.do("kill", relays=(roof,))
    assert not (drained := show.after(2)).darkened and not drained.safe_to_switch_off
    show.run.do("restart", relays=(roof,))
    show.run.unserve(MESH.relay_index[roof], D)
    assert not show.after(2.5).darkened and "at-d" in show.after(2).darkened


def test_f2404_a_way_round_that_brings_a_second_of_video_now_and_then_is_never_safe():
    (show := Watched()).drain()
    for _ in range(10):
        show.run.unserve(C, D)
        show.after(1)
        show.run.unserve()
        assert not any(show.after(0.5).safe_to_switch_off for _ in range(12))
    assert show.after(5).safe_to_switch_off


@pytest.mark.parametrize(
    ("loss", "sheds", "is_quick"), [(0.02, False, True), (0.3, False, False), (0, True, False)]
)
def test_f2404_a_way_round_that_sheds_layers_or_loses_packets_is_watched_for_longer(loss, sheds, is_quick):
    mesh = replace_fields(MESH, links=(), backhaul=tuple(Backhaul(ends, 100) for ends in MESH.links))
    show = Watched(mesh, api.repair(mesh, api.plan(mesh, seconds=0), api.conditions(mesh, drained=["b"])))
    show.drain(api.repair(mesh, show.run.commits[-1], api.conditions(mesh, drained=["a"])))
    show.after(2)
    show.run.losses = {backhaul_link(0, MESH.relay_index["b"]): loss}
    show.run.served[C] -= sheds
    assert show.run.served[C] and show.after(7).safe_to_switch_off == is_quick
    assert show.after(2).safe_to_switch_off


def test_f2404_nor_is_one_that_worked_at_first_and_then_only_in_fits():
    (show := Watched()).drain()
    assert show.after(4).safe_to_switch_off
    for _ in range(3):
        show.run.unserve(C, D)
        show.after(0.3)
        show.run.unserve()
        drained = show.after(2)
    assert not drained.safe_to_switch_off


def test_w2600_nor_are_those_that_it_fed_when_it_is_deeper_in_the_chain():
    mesh = sketch("gacde", "gbc")
    show = Watched(mesh, api.repair(mesh, api.plan(mesh, seconds=0), api.conditions(mesh, drained=["b"])))
    show.drain(api.repair(mesh, show.run.commits[-1], api.conditions(mesh, drained=["a"])))
    show.after(0.2)
    show.run.do("kill", relays=("d",))
    assert not (drained := show.after(5)).darkened and "e" in drained.awaited


@pytest.mark.parametrize(("roof", "is_blamed"), [("g", False), ("t", False), ("b", True)])
def test_w2641_nor_is_a_failure_above_both_paths_blamed_on_it(roof, is_blamed):
    mesh = sketch("gtac", "tbc")
    show = Watched(mesh, api.repair(mesh, api.plan(mesh, seconds=0), api.conditions(mesh, drained=["b"])))
    show.drain(api.repair(mesh, show.run.commits[-1], api.conditions(mesh, drained=["a"])))
    show.after(0.2)
    show.run.do("kill", relays=(roof,))
    assert ("at-c" in show.after(5).darkened) == is_blamed
    show.run.do("restart", relays=(roof,))
    show.run.unserve(mesh.relay_index["c"])
    assert ("at-c" in show.after(2).darkened) == is_blamed and "at-c" in show.after(3).darkened


def test_w2640_nor_is_the_restart_of_a_roof_behind_an_apply():
    show = Watched()
    show.run.do("apply", mesh=document(MESH, without="a"))
    show.run.commit(BY_B)
    show.after(0.2)
    show.run.do("kill", relays=("a", "c"))
    show.after(5)
    assert (removal := orders.removal(show.monitor)).awaited and not removal.darkened


def test_w2405_nor_is_a_gateway_that_only_heard_the_drained_roof():
    mesh = sketch("gac", "gbc", "ha", gateways="gh")
    show = Watched(mesh, api.repair(mesh, api.plan(mesh, seconds=0), api.conditions(mesh, drained=["b"])))
    show.drain(api.repair(mesh, show.run.commits[-1], api.conditions(mesh, drained=["a"])))
    show.after(0.2)
    show.run.do("kill", relays=("h",))
    assert not (drained := show.after(5)).darkened and drained.awaited == ["h"]


def test_a_leaf_that_starved_and_then_died_holds_no_proven_drain_up():
    (show := Watched()).drain()
    show.after(4)
    show.run.unserve(D)
    assert not show.after(1).safe_to_switch_off
    show.run.do("kill", relays=("d",))
    assert show.after(1).safe_to_switch_off


def test_w2405_nor_is_one_of_which_only_its_link_is_seen_to_go():
    (show := Watched()).drain()
    show.after(0.2)
    show.run.world.cut.add(link(C, D))
    show.run.unserve(D)
    assert not (drained := show.after(2)).darkened and not drained.safe_to_switch_off


def test_a_roof_behind_it_that_is_off_for_maintenance_holds_nothing_up():
    show = Watched()
    show.run.do("drain", relays=("c",))
    show.run.do("kill", relays=("c",))
    show.run.do("drain", relays=("a",))
    show.run.commit(plan("gb", feeder="b", drained="ac"))
    assert show.after(4).safe_to_switch_off


def test_a_roof_that_sent_nothing_is_safe_at_once():
    show = Watched()
    show.run.do("drain", relays=("b",))
    show.run.commit(plan("gac", feeder="a", drained="b"))
    assert show.after(0.1).safe_to_switch_off


def drained_roofs(in_format):
    """The far roof is fed by the hill, and then round it."""
    roofs = City(in_format, has_hub=False)
    roofs.after(5)
    new = api.repair(hills.MESH, hills.BY_HILL, api.conditions(hills.MESH, drained=["hill"]))
    new, stored = replace(new, epoch=hills.BY_HILL.epoch + 2), StandingOrders(1, ("hill",), format=in_format)
    roofs.reported_view.hear_commit(Commit(new, hills.MESH.fingerprint, 0, 0, orders=stored))
    roofs.survey = replace(roofs.survey, epoch=new.epoch)
    return roofs


def is_safe_after(roofs, seconds):
    roofs.after(seconds)
    [drained] = orders.drained(roofs.monitor)
    assert drained.relay == hills.MESH.relays[HILL].id and drained.sends_nothing
    return drained.safe_to_switch_off


def test_a_real_roof_that_falls_silent_proves_nothing():
    roofs = drained_roofs(SECOND)
    roofs.roofs[FAR].is_heard = False
    assert not any(is_safe_after(roofs, 1) for _ in range(10))
    roofs.roofs[FAR].is_heard = True
    assert is_safe_after(roofs, 3)


@pytest.mark.parametrize("in_format", [FIRST, SECOND])
def test_w2024_a_page_that_is_cut_off_calls_nothing_safe(in_format):
    roofs = drained_roofs(in_format)
    assert not is_safe_after(roofs, 2) and is_safe_after(roofs, 3)
    roofs.notes = {}
    assert not is_safe_after(roofs, 3)


@pytest.mark.parametrize("first", ["drain", "apply"])
def test_w2822_a_later_removal_does_not_end_the_proof_of_an_earlier_order(first):
    show, without_a = Watched(), document(MESH, without="a")
    show.run.do(first, **({"relays": ("a",)} if first == "drain" else {"mesh": without_a}))
    show.run.commit(BY_B)
    show.after(0.5)
    show.run.do("apply", mesh=without_a if first == "drain" else document(show.run.world.mesh, without="d"))
    show.run.commit(BY_B if first == "drain" else plan("gbc", feeder="b", drained="ad"))
    show.after(0.5)
    assert "c" in orders.removal(show.monitor).awaited
    show.run.unserve(C, D)
    show.after(2)
    assert "at-c" in orders.removal(show.monitor).darkened


def test_w2822_the_removal_of_a_roof_whose_drain_then_fails_is_blamed_too():
    show, without_a = Watched(), document(MESH, without="a")
    for verb, fields in ("drain", {"relays": ("a",)}), ("apply", {"mesh": without_a}):
        found, detours = show.run.world.copy(), show.monitor.detours
        show.run.do(verb, **fields)
        watch = watch_for(1, Event(0, verb, **fields), found, BY_A, set(), MESH, show.run.world.mesh)
        detours.watches = [*detours.watches, watch]
        show.run.commit(BY_B)
        show.after(0.5)
    show.run.unserve(C, D)
    show.after(2)
    assert any(C in each.darkened for each in detours.of_removal(watch))


def test_w2822_of_two_watched_removals_only_the_one_that_fails_is_blamed():
    mesh = sketch("gac", "gbc", "gde", "gfe")
    show = Watched(
        mesh, api.repair(mesh, api.plan(mesh, seconds=0), api.conditions(mesh, drained=["b", "f"]))
    )
    for number, gone in enumerate(("a", "ad")):
        found, event = (
            show.run.world.copy(),
            Event(0, "apply", mesh=document(show.run.world.mesh, without=gone[-1])),
        )
        show.run.do("apply", mesh=event.mesh)
        watch = watch_for(number, event, found, show.run.commits[-1], set(), found.mesh, show.run.world.mesh)
        show.monitor.detours.watches = [*show.monitor.detours.watches, watch]
        show.run.commit(
            api.repair(mesh, show.run.commits[-1], api.conditions(mesh, drained=[*gone, *"f" * (not number)]))
        )
        show.after(0.5)
    show.run.unserve(far := mesh.relay_index["e"])
    show.after(2)
    detours = show.monitor.detours
    assert [[each.darkened for each in detours.of_removal(w)] for w in detours.watches] == [[set()], [{far}]]


def started_during(verb, dark=()):
    """Returns a show whose page has seen nothing from before the order, and that order's watch."""
    fields = {"relays": ("a",)} if verb == "drain" else {"mesh": document(MESH, without="a")}
    found = (show := Watched()).run.world.copy()
    show.run.do(verb, **fields)
    show.run.commit(BY_B)
    watch = watch_for(1, Event(0, verb, **fields), found, BY_A, set(dark), MESH, show.run.world.mesh)
    show.monitor = Monitor(show.run)
    show.monitor.detours.watches = [watch]
    return show


def darkened(show, seconds):
    return (show.after(seconds) or orders.removal(show.monitor)).darkened


@pytest.mark.parametrize("verb", ["drain", "apply"])
@pytest.mark.parametrize(("were_dark", "named"), [((), ["at-c", "at-d"]), ((D,), ["at-c"])])
def test_f2541_a_page_that_starts_finds_whom_the_way_round_has_darkened(verb, were_dark, named):
    (show := started_during(verb, were_dark)).run.unserve(C, D)
    assert darkened(show, 4.5) == named


@pytest.mark.parametrize("verb", ["drain", "apply"])
def test_f2541_and_blames_no_restart_on_it(verb):
    (show := started_during(verb)).run.do("kill", relays=("c",))
    assert not darkened(show, 10)


@pytest.mark.parametrize("verb", ["drain", "apply"])
def test_f2541_nothing_is_safe_while_any_page_could_take_it_back(verb):
    def is_safe(seconds):
        return (
            drained.safe_to_switch_off
            if (drained := show.after(seconds))
            else not orders.removal(show.monitor)
        )

    show = started_during(verb)
    assert not is_safe(20)
    show.monitor.detours.watches = []
    assert is_safe(0.1)


class FalseWayRound(PlayingRun):
    """Nothing says so, but b brings c no video."""

    async def perform(self, event):
        action = await super().perform(event)
        is_round = MESH.relay_index["a"] in self.world.drained | self.world.mesh.retired
        self.commit(BY_B if is_round else BY_A)
        self.unserve(*[C, D] * is_round)
        return action


@pytest.mark.parametrize("anyway", [[], ["--anyway"]])
@pytest.mark.parametrize("verb", ["drain", "apply"])
def test_an_order_whose_way_round_brings_no_video_is_taken_back(tmp_path, capsys, verb, anyway):
    (file := tmp_path / "new.json").write_text(json.dumps(document(MESH, without="a")))
    with serving(run := FalseWayRound(MESH, BY_A)) as url:
        code = main([verb, "a" if verb == "drain" else str(file), *anyway, "--url", url])
    said = "".join(capsys.readouterr())
    assert "brings no video to at-c, at-d" in said and "safe to switch off" not in said
    assert (code, "taken back" in said, bool(run.served[D])) == (
        (0, False, False) if anyway else (2, True, True)
    )


def test_d2402_an_apply_that_is_taken_back_leaves_the_guarantees_as_they_were(tmp_path, capsys):
    (file := tmp_path / "new.json").write_text(json.dumps(document(MESH, without="a")))
    run = FalseWayRound(MESH, BY_A)
    for point in ("at-a", "at-d"):
        run.do("guarantee", ap=point, least_mbps=0.8)
    with serving(run) as url:
        assert main(["apply", str(file), "--url", url]) == 2
    assert "taken back" in capsys.readouterr().err and run.world.guaranteed == {"at-a", "at-d"}
    assert list(run.world.least_mbps.values()) == [0.8, 0.8]


class LateStore(FalseWayRound):
    """It carries an order out, but answers as if that had yet to be stored."""

    async def perform(self, event):
        action = await super().perform(event)
        if event.may_strand is not None:
            raise UserError(NOT_STORED_YET)
        return action


@pytest.mark.parametrize("verb", ["drain", "apply"])
def test_f2404_an_order_that_had_to_wait_is_taken_back_too(tmp_path, verb):
    (file := tmp_path / "new.json").write_text(json.dumps(document(MESH, without="a")))
    (run := LateStore(MESH, BY_A)).do("guarantee", ap="at-a", least_mbps=0.8)
    with serving(run) as url:
        assert main([verb, "a" if verb == "drain" else str(file), "--url", url]) == 2
        until = run.frame + MESH.radio.frames(2 * run.delay_s + 1)
        while run.frame < until:
            time.sleep(0.05)
    assert not run.world.drained_by_order and not run.world.mesh.retired and run.served[D]
    assert run.world.guaranteed == {"at-a"}


def test_w2822_an_apply_is_not_said_to_be_taken_back_with_an_earlier_one(tmp_path):
    (file := tmp_path / "new.json").write_text(json.dumps(document(MESH, without="a")))
    with serving(FalseWayRound(MESH, BY_A)) as url:
        cluster = Remote(Namespace(url=url, pin=None, credential=None))
        earlier = cluster.get("/status")
        assert main(["apply", str(file), "--url", url]) == 2
        status = cluster.get("/status")
    assert taking_back(status, earlier) and not taking_back(status, earlier | {"mesh_edition": "a later one"})


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug F2541 is open under the emulator")
def test_f2541_the_page_of_a_conductor_that_takes_over_takes_the_order_back_too():
    class Unplanned(PlayingRun):
        perform = StagedRun.perform

    with serving(run := Unplanned(MESH, BY_A)) as url:
        cluster = Remote(Namespace(url=url, pin=None, credential=None))
        cluster.act({"do": "drain", "relays": ["a"], "may_strand": [], "take_back": True})
    run.commit(BY_B)
    run.unserve(C, D)
    with serving(run):
        until = run.frame + MESH.radio.frames(5)
        while run.frame < until:
            time.sleep(0.05)
    assert not run.world.drained_by_order


def test_w2920_an_apply_that_another_operator_gives_up_calls_nothing_safe(tmp_path, capsys, monkeypatch):
    def given_up(cluster, *more, **options):
        cluster.act({"do": "apply", "mesh": document(MESH)})
        return after_removal(cluster, *more, **options)

    monkeypatch.setattr(apply_command, "after_removal", given_up)
    (file := tmp_path / "new.json").write_text(json.dumps(document(MESH, without="a")))
    with serving(PlayingRun(MESH, BY_A)) as url:
        assert main(["apply", str(file), "--url", url]) == 2
    assert "has put back" in capsys.readouterr().err


def test_w2921_an_apply_that_is_given_again_waits_for_the_proof(tmp_path, capsys, monkeypatch):
    def failing(*more, **options):
        run.commit(BY_B)
        run.unserve(C, D)
        return after_removal(*more, **options)

    monkeypatch.setattr(apply_command, "after_removal", failing)
    (file := tmp_path / "new.json").write_text(json.dumps(mesh := document(MESH, without="a")))
    with serving(run := PlayingRun(MESH, BY_A)) as url:
        order = {"do": "apply", "mesh": mesh, "may_strand": [], "take_back": True}
        Remote(Namespace(url=url, pin=None, credential=None)).act(order)
        assert main(["apply", str(file), "--url", url]) == 2
    assert "has put back" in capsys.readouterr().err


def test_a_drain_that_stood_before_the_command_is_not_taken_back(capsys):
    with serving(run := FalseWayRound(MESH, BY_A)) as url:
        assert main(["drain", "a", "--anyway", "--url", url]) == 0
        assert main(["drain", "a", "--url", url]) == 2
    assert "`undrain` ends the drain" in capsys.readouterr().err and run.world.drained


@pytest.fixture
def run():
    return FalseWayRound(MESH, BY_A)


@pytest.mark.skipif(not shutil.which("chromium"), reason="needs chromium on PATH")
def test_the_pages_button_takes_such_a_drain_back_too(page, run):  # noqa: F811
    find(page, "a")
    click(page, "Drain")
    expect(page.locator("body")).to_contain_text("drain a has been taken back")
    assert not run.world.drained
