"""F2404, F2541: the pages of real roofs undo an order, through real controllers on a virtual clock."""

import asyncio
from types import SimpleNamespace

import pytest
from msgspec import msgpack

from lanterncast.model.outbox import OVERTAKEN, Order
from lanterncast.model.resolving import NO_MAJORITY
from lanterncast.model.scenario import Event
from lanterncast.model.world import State
from lanterncast.nodes.controller.releases import Releases
from lanterncast.tools.web.operator import order_line
from lanterncast.tools.web.operator.detours import Detour
from lanterncast.tools.web.operator.order_files import OrderFiles
from lanterncast.tools.web.operator.take_backs import TakeBacks
from tests.faults.test_order_client import story
from tests.standalone.test_apply import Roofs, no_wall_clock_or_thread  # noqa: F401
from tests.web.test_ordering import MESH, Network, drain
from tests.web.test_waiting_orders import (
    confirmed,
    controllers_of_real_roofs,  # noqa: F401
    guarantee,
    restarted,
    told_to_wait,
)

D = MESH.relay_index["d"]
FAILED = Detour(frozenset(), were_lit=frozenset({D}), failed={D}, taken_at=1)
WORKING = Detour(frozenset(), taken_at=1)
GUARDED = Order(drain("a"), takes_back=True)


class Watch:
    def __init__(self, network, page=0):
        self.network, self.page = network, network.pages[page]
        self.take_backs = TakeBacks(self.page.ordering.line.give)

    def looks(self, detour):
        world = self.page.world
        detours = SimpleNamespace(drains=dict.fromkeys(world.drained, detour), of_removal=lambda _: [detour])
        frame = self.network.room.frame
        monitor = SimpleNamespace(
            run=self.page, mesh=world.mesh, frame=frame, detours=detours, is_current=True, majority=True
        )
        self.take_backs.sample(
            monitor, self.page.belief.watches, self.page.ordering.line.stored.goal_in(world.mesh)
        )

    async def is_answered(self):
        """Returns the trouble of each undoing so far."""
        await self.network.until_answered(asyncio.gather(*self.take_backs._asking.values()))
        return [each.trouble for each in self.take_backs.listed]

    async def sees(self, detour):
        self.looks(detour)
        return await self.is_answered()


@pytest.fixture(params=[1, 2], ids=["format 1", "format 2"])
def in_format(request, monkeypatch):
    monkeypatch.setattr(Releases, "objection", lambda *_: "")
    return request.param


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
async def test_only_a_later_drain_that_may_darken_anybody_stands_against_it(in_format):
    anyway = Event(0, "drain", relays=("a",))
    for page, later, troubles in ((1, drain("a"), [""]), (1, anyway, []), (0, anyway, [])):
        pages = (network := Network(pages=2)).pages
        await confirmed(network, pages[0].ordering.use_format(in_format))
        await confirmed(network, pages[0].ordering.give_order(GUARDED), pages[page].perform(later))
        assert await Watch(network).sees(FAILED) == troubles
        assert bool(network.room.newest.orders.drained) == (later is anyway)


@pytest.mark.parametrize("may_strand", [None, ()])
@story
async def test_w2642_so_it_is_with_an_apply_and_in_format_1(tmp_path, in_format, may_strand):
    watch = Watch(roofs := Roofs(tmp_path))
    roofs.pages.append(other := roofs.new_page())
    other.hear_commit(roofs.room.newest)
    other.ordering.issuing = roofs.issuing
    other.ordering.line.clock = SimpleNamespace(frame=lambda: roofs.room.frame)
    roofs.remove("a")
    first, again = (Event(0, "apply", mesh=roofs.file, may_strand=each) for each in ((), may_strand))
    await confirmed(roofs, other.ordering.use_format(in_format))
    await confirmed(
        roofs, watch.page.ordering.give_order(Order(first, takes_back=True)), other.perform(again)
    )
    assert await watch.sees(FAILED) == [""] * (may_strand is not None)
    assert bool(roofs.room.newest.orders.goal_in(roofs._mesh).retired) == (may_strand is None)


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


@pytest.mark.parametrize("second_may_strand", [(), pytest.param(None, id="F2825")])
@story
async def test_f2645_a_second_apply_neither_ends_the_watch_nor_is_undone_with_the_first(
    tmp_path, second_may_strand
):
    watch = Watch(roofs := Roofs(tmp_path))
    await confirmed(roofs, watch.page.perform(guarantee("at-a", 0.8)))
    roofs.remove("a")
    for more in ([], [{"id": "tent", "relay": "b", "asks": 1}]):
        file = roofs.file | {"access_points": roofs.file["access_points"] + more}
        may_strand = second_may_strand if more else ()
        order = Order(Event(0, "apply", mesh=file, may_strand=may_strand), takes_back=may_strand is not None)
        await confirmed(roofs, watch.page.ordering.give_order(order))
        assert not await watch.sees(Detour(frozenset()))
    assert await watch.sees(FAILED) == [""]
    mesh = roofs.room.newest.orders.goal_in(roofs._mesh)
    assert not (mesh.retired or mesh.retired_links) and {"tent", "at-a"} <= mesh.access_point_index.keys()
    assert watch.page.world.guaranteed == {"at-a"}


@story
async def test_f2541_a_page_that_restarts_while_it_watches_still_takes_the_order_back(tmp_path, in_format):
    page = restarted(network := Network(), tmp_path)
    await confirmed(network, page.ordering.use_format(in_format), page.ordering.give_order(GUARDED))
    restarted(network, tmp_path)
    assert await Watch(network).sees(FAILED) == [""] and not network.room.newest.orders.drained


@story
async def test_f2541_so_does_a_page_that_never_had_the_apply(tmp_path, in_format):
    [page] = (roofs := Roofs(tmp_path)).pages
    roofs.remove("a")
    removal = Order(Event(0, "apply", mesh=roofs.file, may_strand=()), takes_back=True)
    await confirmed(roofs, page.ordering.use_format(in_format), page.perform(guarantee("at-a", 0.8)))
    await confirmed(roofs, page.ordering.give_order(removal))
    page = roofs.pages[0] = roofs.new_page()
    page.hear_commit(roofs.room.newest)
    page.ordering.issuing = roofs.issuing
    assert await Watch(roofs).sees(FAILED) == [""]
    assert not page.world.mesh.retired and page.world.guaranteed == {"at-a"}


@pytest.mark.parametrize("verdicts", [(FAILED, FAILED), (FAILED, WORKING), (WORKING, FAILED)])
@story
async def test_f2541_of_two_pages_one_ends_the_watch_and_both_say_what_became_of_it(in_format, verdicts):
    one, other = watches = [Watch(network := Network(pages=2)), Watch(network, 1)]
    await confirmed(network, one.page.ordering.use_format(in_format), one.page.ordering.give_order(GUARDED))
    serial, network.mute = network.room.newest.orders.serial, {other.page}
    for watch, verdict in zip(watches, verdicts, strict=True):
        watch.looks(verdict)
    await one.is_answered()
    await other.is_answered()
    troubles = [await watch.sees(FAILED) for watch in watches]
    assert troubles == ([[""], [""]] if verdicts[0] is FAILED else [[], [OVERTAKEN]])
    orders = network.room.newest.orders
    assert (orders.serial, bool(orders.drained)) == (serial + 1, verdicts[0] is WORKING)


@story
async def test_f2825_w2826_no_order_on_another_thing_stops_a_take_back_and_nor_does_whose_the_drain_is(
    in_format,
):
    [page] = (network := Network()).pages
    await confirmed(network, page.ordering.use_format(in_format))
    await confirmed(network, page.ordering.give_order(Order(drain("a"), is_by_restart=True, takes_back=True)))
    await confirmed(
        network, page.ordering.give_order(GUARDED), page.perform(Event(0, "drain", relays=("d",)))
    )
    assert await Watch(network).sees(FAILED) == [""] and network.room.newest.orders.drained == ("d",)


@story
async def test_f2824_a_take_back_that_is_refused_for_want_of_a_majority_is_asked_for_again(tmp_path):
    watch = Watch(roofs := Roofs(tmp_path))
    roofs.remove("a")
    removal = Order(Event(0, "apply", mesh=roofs.file, may_strand=()), takes_back=True)
    await confirmed(roofs, watch.page.ordering.give_order(removal))
    watch.page.world.controllers[:2] = State.DEAD, State.DEAD
    assert await watch.sees(FAILED) == [NO_MAJORITY]
    watch.page.world.controllers[:2] = State.LIVE, State.LIVE
    roofs.room.wait(200)
    assert await watch.sees(FAILED) == [""] and not watch.page.world.mesh.retired


@story
async def test_in_format_1_nothing_is_stored_that_0_5_0_has_no_field_for(in_format):
    [page] = (network := Network()).pages
    await confirmed(network, page.ordering.use_format(in_format))
    await confirmed(network, page.ordering.give_order(Order(drain("a"), is_by_restart=True, takes_back=True)))
    new = {"last_orders", "drained_by_restart", "watches"}
    stored = msgpack.decode(msgpack.encode(network.room.newest.orders))
    assert new & stored.keys() == (new if in_format == 2 else set()) and stored["drained"] == ["a"]


@pytest.mark.parametrize("is_insisted_on", [False, True])
@story
async def test_f2829_a_proof_that_is_stored_long_after_the_way_round_has_failed_does_not_save_the_order(
    in_format, is_insisted_on
):
    prover, watch = Watch(network := Network(pages=2)), Watch(network, 1)
    await confirmed(
        network, watch.page.ordering.use_format(in_format), watch.page.ordering.give_order(GUARDED)
    )
    network.mute = {watch.page}
    for _ in range(2):
        watch.looks(FAILED)
        network.room.wait(150)
    await prover.sees(WORKING)
    if is_insisted_on:
        await confirmed(network, prover.page.perform(Event(0, "drain", relays=("a",))))
    await watch.is_answered()
    network.mute = set()
    network.room.wait(150)
    assert await watch.sees(FAILED) == [OVERTAKEN * is_insisted_on] and not watch.take_backs._overdue
    assert bool(network.room.newest.orders.drained) == is_insisted_on


@story
async def test_f2541_the_end_of_a_watch_is_judged_anew_and_never_waits(monkeypatch):
    watch = Watch(network := Network())
    await confirmed(network, watch.page.ordering.give_order(GUARDED))
    with monkeypatch.context() as patch:
        patch.setattr(order_line, "STORED_S", 0)
        network.mute = {watch.page}
        assert not await watch.sees(WORKING) and not watch.page.ordering.line.waiting.listed
    network.mute = set()
    network.room.wait(200)
    assert await watch.sees(FAILED) == [""] and not network.room.newest.orders.drained
