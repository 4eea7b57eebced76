"""F2404: a page of real roofs undoes its own order, through real controllers on a virtual clock."""

import asyncio
from types import SimpleNamespace

import pytest

from lanterncast.model.outbox import OVERTAKEN, Order
from lanterncast.model.scenario import Event
from lanterncast.nodes.controller.releases import Releases
from lanterncast.tools.web.operator.detours import Detour
from lanterncast.tools.web.operator.order_files import OrderFiles
from lanterncast.tools.web.operator.take_backs import TakeBacks
from tests.faults.test_order_client import story
from tests.standalone.test_apply import Roofs, no_wall_clock_or_thread  # noqa: F401
from tests.web.test_ordering import MESH, Network, drain
from tests.web.test_waiting_orders import confirmed, guarantee, restarted, told_to_wait

D = MESH.relay_index["d"]
FAILED = Detour(frozenset(), were_lit=frozenset({D}), failed={D}, taken_at=1)
WORKING = Detour(frozenset(), taken_at=1)
GUARDED = Order(drain("a"), takes_back=True)


class Watch:
    def __init__(self, network):
        self.network, self.page = network, network.pages[0]
        self.take_backs = TakeBacks(self.page.ordering.give_order)

    async def sees(self, detour):
        """Returns the trouble of each undoing so far."""
        ordering, world = self.page.ordering, self.page.world
        while ordering.carried_out:
            self.take_backs.note(ordering.carried_out.popleft())
        detours = SimpleNamespace(drains=dict.fromkeys(world.drained, detour), removal=detour)
        monitor = SimpleNamespace(run=self.page, mesh=world.mesh, frame=1, detours=detours)
        self.take_backs.sample(monitor, ordering.line.stored.goal_in(world.mesh), has_waiting=False)
        await self.network.until_answered(asyncio.gather(*self.take_backs._tasks))
        return [each.trouble for each in self.take_backs.listed]


@story
async def test_f2404_a_drain_that_waited_through_the_pages_restart_and_was_given_twice_is_taken_back(
    tmp_path,
):
    page = (network := Network()).pages[0]
    await confirmed(network, page.perform(guarantee("at-d", 0.8)))
    page.ordering.keep_in(OrderFiles(tmp_path))
    network.room.do("kill", 0, 1)
    await told_to_wait(page.ordering.give_order(GUARDED), page.ordering.give_order(GUARDED))
    page = restarted(network, tmp_path)
    network.room.do("restart", "all")
    await network.until_nothing_waits(page)
    assert network.room.newest.orders.drained == ("a",)
    assert await Watch(network).sees(FAILED) == [""] and not network.room.newest.orders.drained


@story
async def test_only_a_later_drain_that_may_darken_anybody_stands_against_it():
    anyway = Event(0, "drain", relays=("a",))
    for page, later, troubles in ((1, drain("a"), [""]), (1, anyway, [OVERTAKEN]), (0, anyway, [])):
        pages = (network := Network(pages=2)).pages
        await confirmed(network, pages[0].ordering.give_order(GUARDED), pages[page].perform(later))
        assert await Watch(network).sees(FAILED) == troubles
        assert bool(network.room.newest.orders.drained) == (later is anyway)


@pytest.mark.parametrize("in_format", [1, 2])
@pytest.mark.parametrize("may_strand", [None, ()])
@story
async def test_w2642_so_it_is_with_an_apply_and_in_format_1(tmp_path, monkeypatch, in_format, may_strand):
    monkeypatch.setattr(Releases, "objection", lambda *_: "")
    watch = Watch(roofs := Roofs(tmp_path))
    roofs.pages.append(other := roofs.new_page())
    other.hear_commit(roofs.room.newest)
    other.ordering.issuing, other.ordering.line.shared_frame = roofs.issuing, lambda: roofs.room.frame
    roofs.remove("a")
    first, again = (Event(0, "apply", mesh=roofs.file, may_strand=each) for each in ((), may_strand))
    await confirmed(roofs, other.ordering.use_format(in_format))
    await confirmed(
        roofs, watch.page.ordering.give_order(Order(first, takes_back=True)), other.perform(again)
    )
    assert await watch.sees(FAILED) == [OVERTAKEN * (may_strand is None)]


@story
async def test_no_drain_is_taken_back_unasked_or_once_it_has_been_called_safe():
    for order, first in ((Order(drain("a")), FAILED), (GUARDED, WORKING)):
        watch = Watch(network := Network())
        await confirmed(network, watch.page.ordering.give_order(order))
        assert not await watch.sees(first) and not await watch.sees(FAILED)
        assert network.room.newest.orders.drained == ("a",)


@story
async def test_d2402_an_apply_is_taken_back_with_its_guarantees_in_one_commit(tmp_path):
    watch = Watch(roofs := Roofs(tmp_path))
    roofs.remove("a")
    removal = Order(Event(0, "apply", mesh=roofs.file, may_strand=()), takes_back=True)
    await confirmed(
        roofs, watch.page.perform(guarantee("at-a", 0.8)), watch.page.ordering.give_order(removal)
    )
    await confirmed(roofs, watch.page.perform(guarantee("at-d", 1.2)))
    assert watch.page.world.mesh.retired and watch.page.world.guaranteed == {"at-d"}
    before = len(roofs.room.commits)
    assert await watch.sees(FAILED) == [""]
    back = [
        each.orders for each in roofs.room.commits[before:] if not each.orders.goal_in(roofs._mesh).retired
    ]
    assert dict(back[0].least_mbps) == {"at-a": 0.8, "at-d": 1.2}
    assert watch.page.world.guaranteed == {"at-a", "at-d"}


@story
async def test_f2645_a_second_apply_neither_ends_the_watch_nor_is_undone_with_the_first(tmp_path):
    watch = Watch(roofs := Roofs(tmp_path))
    await confirmed(roofs, watch.page.perform(guarantee("at-a", 0.8)))
    roofs.remove("a")
    for more in ([], [{"id": "tent", "relay": "b", "asks": 1}]):
        file = roofs.file | {"access_points": roofs.file["access_points"] + more}
        order = Order(Event(0, "apply", mesh=file, may_strand=()), takes_back=True)
        await confirmed(roofs, watch.page.ordering.give_order(order))
        assert not await watch.sees(Detour(frozenset()))
    assert await watch.sees(FAILED) == [""]
    mesh = roofs.room.newest.orders.goal_in(roofs._mesh)
    assert not (mesh.retired or mesh.retired_links) and {"tent", "at-a"} <= mesh.access_point_index.keys()
    assert watch.page.world.guaranteed == {"at-a"}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug F2541 is open")
@story
async def test_f2541_a_page_that_restarts_while_it_watches_still_takes_the_order_back(tmp_path):
    page = restarted(network := Network(), tmp_path)
    await confirmed(network, page.ordering.give_order(GUARDED))
    restarted(network, tmp_path)
    assert await Watch(network).sees(FAILED) == [""]
