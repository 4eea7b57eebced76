"""What a page lists and writes follows from the store and from what roofs state, whichever page it is."""

import shutil
from dataclasses import replace

import pytest
from msgspec import structs

from lanterncast.model.mesh_file import mesh_json
from lanterncast.model.scenario import Event
from lanterncast.model.standing_orders import StandingOrders
from lanterncast.nodes.controller.births import with_births
from lanterncast.nodes.controller.survey import Surveyor
from lanterncast.nodes.standalone import rooftop
from lanterncast.nodes.standalone.site_folder import SiteFolder
from lanterncast.protocol.messages.cable import Committed, KeyFact, ReleaseFact, Report
from lanterncast.tools.web.operator.issuing import Issuing
from tests.controller.control_room import ControlRoom
from tests.faults.test_order_client import story
from tests.standalone.ip_street import IpStreet
from tests.standalone.test_apply import MESH, Roofs, no_wall_clock_or_thread  # noqa: F401
from tests.standalone.test_setup_again import key_at

OTHER = replace(MESH, access_points=MESH.access_points[:-1])


def files_in(folder):
    return {path.name: path.read_bytes() for path in folder.glob("sites/*")}


def start_all(roofs):
    roofs.stated = {site["id"]: roofs.site(site["id"]) for site in roofs.file["relays"]}


@story
async def test_w2033_a_page_that_starts_later_lists_every_roof_that_has_never_run(tmp_path):
    start_all(roofs := Roofs(tmp_path))
    for roof, near, host in (("e", "d", 9), ("f", "a", 10)):
        roofs.add(roof, near)
        await roofs.apply(f"{roof} 10.1.0.{host}")
    del roofs.stated["d"], roofs.stated["b"]
    assert await roofs.due_at(roofs.page_in(roofs.folder)) == {"d", "e", "a", "f"}


@story
async def test_w2033_a_page_with_its_own_folder_writes_the_same_files_however_late(tmp_path):
    second = shutil.copytree((roofs := Roofs(tmp_path)).folder, tmp_path / "second")
    roofs.add("e", "d")
    await roofs.apply("e 10.1.0.9")
    start_all(roofs)
    await roofs.until_answered(roofs.pages[0].perform(Event(0, "guarantee", ap="at-d", least_mbps=1.2)))
    assert not await roofs.due_at(roofs.page_in(second)) and files_in(second) == files_in(roofs.folder)


@story
async def test_w2033_births_outlast_a_new_set_up_and_are_not_stored_in_format_1(tmp_path):
    (roofs := Roofs(tmp_path)).add("e", "d")
    await roofs.apply("e 10.1.0.9")
    born, room = roofs.room.newest, ControlRoom(MESH, stored=roofs.room.store.contents, run_id="the next")
    assert room.newest.run_id == "the next" and room.newest.births == born.births == (born.plan.epoch,)
    assert not with_births(
        structs.replace(born, orders=structs.replace(born.orders, format=1)), born, MESH
    ).births


@story
async def test_w2033_a_roof_that_has_died_is_judged_by_its_last_statement(tmp_path):
    old = (roofs := Roofs(tmp_path)).site("d")
    roofs.add("e", "d")
    await roofs.apply("e 10.1.0.9")
    surveyor = Surveyor(MESH, roofs.room.controllers[0])
    facts = [ReleaseFact(s.config.index, 5, "0.6.0", 1, 2, s.digest) for s in (old, roofs.site("e"))]
    surveyor.hear(5, Report(0, 5, facts))
    assert not (survey := surveyor.survey(100_000)).releases
    assert await roofs.due_at(roofs.page_in(roofs.folder), last_digests=survey.last_digests) == {"d"}


@story
async def test_w2033_a_gateway_that_is_leaving_is_not_due(tmp_path):
    start_all(roofs := Roofs(tmp_path))
    roofs.remove("g")
    next(site for site in roofs.file["relays"] if site["id"] == "c")["gateway"] = True
    await roofs.apply()
    assert roofs.issuing.status()["proving"] and await roofs.due_at(roofs.issuing) == {"c"}


@pytest.mark.parametrize("shared", [[], [key_at(5)]], ids=["a first change", "a key to come is withdrawn"])
@story
async def test_g2012_a_folder_that_lacks_the_newest_key_hands_out_nothing_until_it_has_it(tmp_path, shared):
    (roofs := Roofs(tmp_path)).set_up(*shared)
    start_all(roofs)
    page = roofs.page_in(second := shutil.copytree(roofs.folder, tmp_path / "second"))
    roofs.set_up(key_at(1))
    roofs.stated["a"], before = roofs.site("a"), files_in(second)
    assert await roofs.due_at(roofs.issuing) == {*"gbcd"}
    roofs.add("e", "d")
    await roofs.apply("e 10.1.0.9")
    assert not await roofs.due_at(page) and files_in(second) == before
    assert "copy keys.json" in page.status()["trouble"] and not page.status()["files_written"]
    shutil.copy(roofs.folder / "keys.json", second)
    assert await roofs.due_at(page) == {*"gbcde"} and files_in(second) == files_in(roofs.folder)


@story
async def test_g2012_a_page_that_is_given_only_the_keys_writes_its_files_with_them(tmp_path):
    start_all(roofs := Roofs(tmp_path))
    page = roofs.page_in(second := shutil.copytree(roofs.folder, tmp_path / "second"))
    assert not await roofs.due_at(page)
    roofs.set_up(key_at(1))
    shutil.copy(roofs.folder / "keys.json", second)
    roofs.stated["a"] = roofs.site("a")
    assert await roofs.due_at(page) == {*"gbcd"} and files_in(second) == files_in(roofs.folder)


@story
async def test_g2012_setup_in_a_folder_that_is_behind_can_only_draw_a_new_key(tmp_path, capsys):
    start_all(roofs := Roofs(tmp_path))
    await roofs.due_at(roofs.issuing, key_serial=2**32 - 1)
    with pytest.raises(AssertionError):
        roofs.set_up()
    assert "newer key" in capsys.readouterr().err
    roofs.set_up(key_at(1))
    start_all(roofs)
    assert not await roofs.due_at(roofs.issuing) and not roofs.issuing.status()["trouble"]
    roofs.set_up()


@story
async def test_w2033_files_that_are_copied_over_a_pages_own_are_put_right(tmp_path):
    first = shutil.copytree((roofs := Roofs(tmp_path)).folder, tmp_path / "first")
    roofs.add("e", "d")
    await roofs.apply("e 10.1.0.9")
    start_all(roofs)
    before = files_in(roofs.folder)
    shutil.copytree(first, roofs.folder, dirs_exist_ok=True)
    assert not await roofs.due_at(roofs.issuing) and files_in(roofs.folder) == before


def test_g2012_roofs_state_their_newest_key_in_format_2_alone(tmp_path, monkeypatch):
    def stated_in(number):
        last = street._head_end.commit
        plan, orders = structs.replace(last.plan, epoch=last.plan.epoch + 2), StandingOrders(format=number)
        street._head_end.hear(Committed(structs.replace(last, plan=plan, keyframe=True, orders=orders)))
        street.wait(2)
        street.reports.clear()
        street.wait(3)
        return {(f.origin, f.serial) for r in street.reports for f in r.facts if isinstance(f, KeyFact)}

    monkeypatch.setattr(rooftop, "newest_serial", lambda *_: 77)
    (street := IpStreet(tmp_path, monkeypatch)).wait(2)
    assert stated_in(2) == {(relay, 77) for relay in range(4)} and not stated_in(1)


def test_g2012_what_a_stolen_roof_states_of_keys_ends_when_it_is_locked_out():
    surveyor = Surveyor(MESH, ControlRoom(MESH).controllers[0])
    surveyor.hear(5, Report(0, 5, [KeyFact(1, 5, 70), KeyFact(2, 5, 99)]))
    assert surveyor.survey(100).key_serial == 99
    surveyor.hear(9000, Report(0, 9000, [KeyFact(1, 9000, 70), KeyFact(2, 5, 99)]))
    assert surveyor.survey(9000).key_serial == 70


@pytest.mark.parametrize("change", ["removed", "being proven"])
@story
async def test_d2009_an_apply_ends_with_the_first_commit_for_another_mesh(tmp_path, change):
    first = files_in((roofs := Roofs(tmp_path)).folder)
    roofs.remove("a")
    if change == "being proven":
        roofs.add("e", "g", "c")
    await roofs.apply("e 10.1.0.9" * (change == "being proven"))
    between = ControlRoom(OTHER, stored=roofs.room.store.contents, run_id="another mesh")
    between.light_up()
    orders = between.newest.orders
    assert (orders.alteration, orders.goal, orders.addresses) == (None, None, ())

    # No page ran meanwhile, so `setup` goes by an old copy. The page mends that before anything is aired.
    roofs.set_up()
    roofs.room = between
    await roofs.due_at(Issuing(SiteFolder(roofs.folder, MESH), MESH, "the first mesh again"), on_air=0)
    assert first.items() <= files_in(roofs.folder).items()
    assert ControlRoom(MESH, stored=between.store.contents, run_id="again").newest.mesh_in(MESH) is MESH


@story
async def test_d2009_a_page_of_the_last_set_up_writes_nothing_into_the_next(tmp_path):
    roofs = Roofs(tmp_path)
    (tmp_path / "mesh.json").write_bytes(mesh_json(OTHER))
    roofs.set_up()
    before = files_in(roofs.folder)
    await roofs.due_at(roofs.issuing)
    assert files_in(roofs.folder) == before and "restart the page" in roofs.issuing.status()["trouble"]


@story
async def test_t2047_the_old_file_of_a_removed_gateway_is_no_change_of_mesh(tmp_path):
    roofs = Roofs(tmp_path)
    roofs.remove("g")
    next(site for site in roofs.file["relays"] if site["id"] == "c")["gateway"] = True
    await roofs.apply()
    orders = roofs.room.newest.orders
    roofs.issuing.folder.issue(orders.intent, 9)
    roofs.set_up("--head-end", "studio", "standby")
    roofs.set_up("--head-end", "studio", "standby", key_at(1))
    assert len(roofs.site("c").keys) == 2
