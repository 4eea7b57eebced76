"""Orders that a page of real roofs cannot store in time, and orders of two operators that cross."""

import asyncio
import math
from functools import partial
from types import SimpleNamespace

import pytest

from lanterncast.emulator.simulation import controllers
from lanterncast.model.alteration import edition
from lanterncast.model.errors import UserError
from lanterncast.model.outbox import OVERTAKEN
from lanterncast.model.resolving import resolve
from lanterncast.model.scenario import Event
from lanterncast.model.waiting_orders import NOT_STORED_YET
from lanterncast.model.world import State, World
from lanterncast.nodes.controller.controller import Controller
from lanterncast.nodes.controller.releases import Releases
from lanterncast.tools.web.operator import captions, network_clock, order_line
from lanterncast.tools.web.operator.captions import NOT_AIRED, read_line
from lanterncast.tools.web.operator.order_files import OrderFiles
from tests.faults.test_order_client import story
from tests.simulation.test_maintenance import document
from tests.standalone.test_apply import Roofs, no_wall_clock_or_thread  # noqa: F401
from tests.web.test_ordering import MESH, Network, drain


@pytest.fixture(autouse=True)
def controllers_of_real_roofs(monkeypatch):
    """The emulator's raise any stored orders to the newest format."""
    monkeypatch.setattr(controllers, "Controller", partial(Controller, first_format=2))


def undrain(roof):
    return Event(0, "undrain", relays=(roof,))


def guarantee(point, mbps):
    return Event(0, "guarantee", ap=point, least_mbps=mbps)


async def told_to_wait(*orders):
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(order_line, "STORED_S", 0)
        answers = await asyncio.gather(*orders, return_exceptions=True)
    assert {str(answer) for answer in answers} == {NOT_STORED_YET}


async def confirmed(network, *orders):
    for order in orders:
        [answer] = await network.until_answered(order)
        assert not isinstance(answer, Exception), answer


def outcomes(page):
    return [(each.order, each.state, each.why) for each in page.ordering.line.waiting.listed.values()]


def restarted(network, folder, *, reads=True):
    network.pages[0].ordering.line._disk.submit(lambda: None).result()
    page = network.pages[0] = network.new_page()
    for commit in network.room.commits * reads:
        page.hear_commit(commit)
    page.ordering.keep_in(OrderFiles(folder))
    return page


@story
async def test_d2000_a_waiting_order_gives_way_only_to_a_later_one_on_the_same_thing():
    cut_off, other = (network := Network(pages=2)).pages
    await confirmed(network, other.perform(guarantee("at-c", 0.8)))
    network.deaf = network.mute = {cut_off}
    await told_to_wait(cut_off.perform(drain("a")), cut_off.perform(guarantee("at-d", 1.2)))
    await confirmed(network, other.perform(drain("a")), other.perform(undrain("a")))
    network.deaf = network.mute = set()
    cut_off.hear_commit(network.room.newest)
    await network.until_nothing_waits(cut_off)
    orders = network.room.newest.orders
    assert (orders.drained, dict(orders.least_mbps)) == ((), {"at-c": 0.8, "at-d": 1.2})
    assert outcomes(cut_off) == [
        ("drain a", "refused", OVERTAKEN),
        ("guarantee at-d 1.2 Mbps", "carried out", ""),
    ]


@story
async def test_d2000_so_does_one_whose_page_was_stopped_before_it_could_say_so(monkeypatch):
    stopped, other = (network := Network(pages=2)).pages
    network.deaf = network.mute = {stopped}
    answer = asyncio.create_task(stopped.perform(drain("a")))
    await confirmed(network, other.perform(undrain("a")))
    monkeypatch.setattr(order_line, "time", SimpleNamespace(monotonic=lambda: math.inf))
    network.deaf = network.mute = set()
    stopped.hear_commit(network.room.newest)
    assert [str(each) for each in await network.until_answered(answer)] == [OVERTAKEN]


@story
async def test_d2001_waiting_orders_outlast_the_page_in_their_order_and_so_do_their_outcomes(tmp_path):
    page = restarted(network := Network(), tmp_path)
    network.room.do("kill", 0, 1)
    await told_to_wait(*map(page.perform, (drain("a"), drain("b"), undrain("a"), guarantee("at-d", 1.2))))
    page = restarted(network, tmp_path)
    assert [state for _, state, _ in outcomes(page)] == ["waiting"] * 4
    network.room.do("restart", "all")
    await network.until_nothing_waits(page)
    assert not network.room.newest.orders.drained and network.room.newest.orders.least_mbps
    after = outcomes(restarted(network, tmp_path))
    assert [state for _, state, _ in after] == ["carried out", "refused", "carried out", "carried out"]
    assert "at-c, at-d" in after[1][2] and not network.pages[0].ordering.line.orders


@story
async def test_d2001_a_page_that_has_read_nothing_gives_way_only_to_what_is_stored_later(tmp_path):
    [_, other] = (network := Network(pages=2)).pages
    await confirmed(network, other.perform(drain("a")))
    network.room.wait(10)
    page = restarted(network, tmp_path, reads=False)
    page.ordering.line.frame, network.deaf = network.room.frame, {page}
    await told_to_wait(page.perform(undrain("a")), page.perform(guarantee("at-d", 1.2)))
    await confirmed(network, other.perform(guarantee("at-d", 0.8)))
    network.deaf = set()
    for commit in network.room.commits:
        page.hear_commit(commit)
    await network.until_nothing_waits(page)
    assert [state for _, state, _ in outcomes(page)] == ["carried out", "refused"]
    assert not network.room.newest.orders.drained


@story
async def test_d2001_a_waiting_apply_is_not_refused_for_the_outage_that_it_waited_through(tmp_path):
    [page] = (roofs := Roofs(tmp_path)).pages
    await confirmed(roofs, page.perform(guarantee("at-d", 0.8)))
    roofs.room.do("kill", 0, 1)
    roofs.file["access_points"].append({"id": "tent", "relay": "c", "asks": 2})
    await told_to_wait(page.perform(undrain("a")), page.perform(Event(0, "apply", mesh=roofs.file)))
    page.world.controllers[:2] = State.DEAD, State.DEAD
    page.world.relays[0] = State.DEAD
    roofs.room.do("restart", "all")

    async def notice_the_gateway_late():
        while len(page.ordering.line.orders) > 1:
            await asyncio.sleep(0)
        await asyncio.sleep(0)
        page.world.relays[0] = State.LIVE

    await roofs.until_answered(notice_the_gateway_late())
    await roofs.until_nothing_waits(page)
    assert "tent" in page.world.mesh.access_point_index


@story
async def test_d2001_a_notice_that_has_waited_out_its_time_is_not_shown(tmp_path):
    page = restarted(network := Network(), tmp_path)
    page.world.clock, network.mute = lambda: 1000, {page}
    notices = (
        Event(0, "notice", text={"en": "Leave"}, seconds=s, aps=(ap,))
        for s, ap in ((60, "at-c"), (900, "at-d"))
    )
    await told_to_wait(*map(page.perform, notices))
    (page := restarted(network, tmp_path)).world.clock = lambda: 1600
    await network.until_nothing_waits(page)
    assert [state for _, state, _ in outcomes(page)] == ["refused", "carried out"]
    assert [notice.aps for notice in network.room.newest.orders.notices] == [("at-d",)]


@story
async def test_d2001_an_order_that_cannot_be_saved_says_so(tmp_path, monkeypatch):
    (tmp_path / "file").touch()
    page = restarted(Network(), tmp_path / "file")
    monkeypatch.setattr(order_line, "STORED_S", 0)
    with pytest.raises(UserError, match="lost if the page stops"):
        await page.perform(drain("a"))


@story
async def test_d2002_a_choice_of_source_says_that_it_waits_and_outlasts_the_page(tmp_path):
    page = restarted(network := Network(), tmp_path)
    network.room.do("kill", "all")
    await told_to_wait(page.ordering.choose_source(1))
    network.room.do("restart", "all")
    await network.until_nothing_waits(restarted(network, tmp_path))
    assert network.room.newest.orders.choice[0] == 1


@story
async def test_d2006_an_answered_request_is_never_sent_again():
    [page] = (network := Network()).pages
    line, send = page.ordering.to_controllers, page.ordering.to_controllers.send
    line.send = lambda request: (send(request), type(line).send(line, request))
    await confirmed(network, page.perform(drain("a")))
    assert not line._newest


@story
async def test_d2003_of_two_applies_that_were_compared_with_one_mesh_the_later_is_refused(tmp_path):
    [page] = (roofs := Roofs(tmp_path)).pages
    base = edition(page.world.mesh)

    def adding(name):
        points = [*roofs.file["access_points"], {"id": name, "relay": "c", "asks": 1}]
        return page.perform(
            Event(0, "apply", mesh=roofs.file | {"access_points": points}, compared_with=base)
        )

    first, second, again = await roofs.until_answered(adding("tent"), adding("stall"), adding("tent"))
    assert first.mesh and again.mesh and "another `apply`" in str(second)
    assert "tent" in page.world.mesh.access_point_index


@story
async def test_d2540_a_waiting_apply_is_cancelled_by_one_of_the_mesh_as_it_is(tmp_path):
    [page] = (roofs := Roofs(tmp_path)).pages
    await confirmed(roofs, page.perform(guarantee("at-d", 0.8)))
    roofs.room.do("kill", 0, 1)
    tent = {"access_points": [*roofs.file["access_points"], {"id": "tent", "relay": "c", "asks": 1}]}
    for file in (roofs.file | tent, roofs.file):
        await told_to_wait(page.perform(Event(0, "apply", mesh=file, compared_with=edition(page.world.mesh))))
    roofs.room.do("restart", "all")
    await roofs.until_nothing_waits(page)
    assert [state for _, state, _ in outcomes(page)] == ["carried out"] * 2
    assert "tent" not in page.world.mesh.access_point_index


def test_d2003_the_emulator_refuses_it_likewise():
    world, base = World(MESH), edition(MESH)
    for name, is_refused in (("tent", False), ("stall", True)):
        event = Event(0, "apply", mesh=document(MESH, points=[(name, "c")]), compared_with=base)
        world.apply(action := resolve(world, event))
        assert bool(action.refusal) == is_refused


@pytest.mark.parametrize("is_given_up", [True, False])
@story
async def test_d2003_a_guarantee_ends_with_its_access_point_only_once_that_apply_is_in_force(
    tmp_path, is_given_up
):
    [page] = (roofs := Roofs(tmp_path)).pages
    await confirmed(roofs, page.perform(guarantee("at-d", 0.8)))
    earlier = {key: list(value) if isinstance(value, list) else value for key, value in roofs.file.items()}
    roofs.file["access_points"] = [each for each in roofs.file["access_points"] if each["id"] != "at-d"]
    if is_given_up:
        roofs.remove("b")
        roofs.add("n", "g", "c")
    await roofs.apply("n 10.1.0.9" * is_given_up)
    await confirmed(roofs, page.perform(guarantee("at-c", 1.2)))
    assert roofs.issuing.status()["proving"] == is_given_up
    roofs.file = earlier
    await roofs.apply()
    assert page.world.guaranteed == ({"at-c", "at-d"} if is_given_up else {"at-c"})


@story
async def test_d2003_restart_ends_only_its_own_drains():
    [page] = (network := Network()).pages

    async def restart(order):
        await confirmed(network, page.ordering.give(order, is_by_restart=True))
        return network.room.newest.orders.drained, page.ordering.status()["drained_by_restart"]

    assert await restart(drain("a")) == (("a",), ["a"])
    assert await restart(undrain("a")) == ((), [])
    await restart(drain("a"))
    await confirmed(network, page.perform(drain("a")))
    assert await restart(drain("a")) == await restart(undrain("a")) == (("a",), [])


@story
async def test_d2401_so_it_does_in_format_1(monkeypatch):
    [page] = (network := Network()).pages
    monkeypatch.setattr(Releases, "objection", lambda *_: "")
    await confirmed(network, page.ordering.use_format(1))

    async def restart(order):
        await confirmed(network, network.pages[0].ordering.give(order, is_by_restart=True))
        return network.room.newest.orders.drained

    await restart(drain("a"))
    await confirmed(network, page.perform(drain("a")))
    assert await restart(undrain("a")) == ("a",)
    await confirmed(network, page.perform(undrain("a")))
    assert await restart(drain("a")) and not await restart(undrain("a"))
    await restart(drain("a"))
    network.pages[0] = network.new_page()
    network.pages[0].hear_commit(network.room.newest)
    assert not await restart(undrain("a"))


@pytest.mark.parametrize("formats", [(1,), (1, 2), (2, 1)])
@story
async def test_d2401_every_page_knows_whose_a_drain_is_in_either_format(monkeypatch, formats):
    one, other = (network := Network(pages=2)).pages
    monkeypatch.setattr(Releases, "objection", lambda *_: "")
    await confirmed(network, one.ordering.use_format(formats[0]))
    await confirmed(network, *(one.ordering.give(drain(roof), is_by_restart=True) for roof in "ad"))
    await confirmed(network, other.ordering.use_format(formats[-1]), other.perform(drain("a")))
    assert not (formats[-1] == 1 and network.room.newest.orders.drained_by_restart)
    (page := network.new_page()).hear_commit(network.room.newest)
    network.pages.append(page)
    assert page.ordering.status()["drained_by_restart"] == ["d"]
    await confirmed(network, *(page.ordering.give(undrain(roof), is_by_restart=True) for roof in "ad"))
    assert network.room.newest.orders.drained == ("a",)


@pytest.mark.parametrize("in_format", [1, 2])
@pytest.mark.parametrize("first_back", [0, 1])
@story
async def test_d2400_of_two_pages_waiting_orders_the_one_that_was_given_later_stands(
    monkeypatch, first_back, in_format
):
    one, other = pages = (network := Network(pages=2)).pages
    monkeypatch.setattr(Releases, "objection", lambda *_: "")
    await confirmed(network, one.ordering.use_format(in_format))
    await confirmed(network, one.perform(guarantee("at-c", 0.8)))
    network.deaf = network.mute = set(pages)
    for page, order in (one, drain("a")), (other, undrain("a")):
        network.room.wait(10)
        page.ordering.line.clock = SimpleNamespace(frame=lambda: network.room.frame)
        await told_to_wait(page.perform(order))
    for page in pages[first_back], pages[1 - first_back]:
        network.deaf = network.mute = network.deaf - {page}
        page.hear_commit(network.room.newest)
        page.ordering.line._asked = None  # Its line sends the request again.
        page.ordering.line._ask()
        await network.until_nothing_waits(page)
    assert not network.room.newest.orders.drained
    assert outcomes(other) == [("undrain a", "carried out", "")]
    assert outcomes(one)[0][1] == ("refused" if first_back else "carried out")


@pytest.mark.parametrize("wrong_by_s", [-3600, 0, 3600])
@pytest.mark.parametrize("is_overtaken", [False, True])
@story
async def test_w2846_an_order_given_before_the_time_is_known_gives_way_only_to_a_later_one(
    monkeypatch, wrong_by_s, is_overtaken
):
    def air_s():
        return network.room.frame * MESH.radio.frame_ms / 1000

    [other] = (network := Network()).pages
    clocks = SimpleNamespace(time=lambda: 1e6 + wrong_by_s + air_s(), monotonic=air_s)
    monkeypatch.setattr(network_clock, "time", clocks)
    await confirmed(network, other.perform(guarantee("at-c", 0.8)))
    network.room.wait(100)
    line = (page := network.new_page()).ordering.line
    line.clock = network_clock.NetworkClock(MESH.radio, began_s=10**6)
    await told_to_wait(page.perform(guarantee("at-c", 1.2)))
    network.room.wait(100)
    if is_overtaken:
        await confirmed(network, other.perform(guarantee("at-c", 0.4)))
    network.pages.append(page)
    page.hear_commit(network.room.newest)
    line.clock.hear(SimpleNamespace(frame=network.room.frame))
    line.hear_time()
    await network.until_nothing_waits(page)
    assert network.room.newest.orders.least_mbps == (("at-c", 0.4 if is_overtaken else 1.2),)
    assert outcomes(page)[0][2] == OVERTAKEN * is_overtaken


@story
async def test_w2406_in_format_1_too_a_caption_that_no_head_end_has_aired_is_refused(monkeypatch):
    [page] = (network := Network()).pages
    monkeypatch.setattr(Releases, "objection", lambda *_: "")
    monkeypatch.setattr(captions, "RESEND_S", 0.01)
    monkeypatch.setattr(captions, "PROMISE_S", 0.02)
    await confirmed(network, page.ordering.use_format(1))
    with pytest.raises(UserError, match=NOT_AIRED):
        await page.ordering.caption(read_line('{"text": {"en": "Good evening"}}', 1))
