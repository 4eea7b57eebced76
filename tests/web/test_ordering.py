"""Orders from the page with no emulator, to real controllers on a virtual clock."""

import asyncio

import pytest
from msgspec.structs import replace

from lanterncast.model.errors import UserError
from lanterncast.model.scenario import Event
from lanterncast.model.standing_orders import Request, StandingOrders
from lanterncast.protocol.messages.cable import Choice, HeadEndStatus
from lanterncast.protocol.messages.signing import is_signed, signed, signing_key
from lanterncast.tools.web.operator import order_line
from lanterncast.tools.web.operator.reported_view import ReportedView
from tests.controller.control_room import ControlRoom
from tests.faults.test_order_client import story
from tests.simulation.stories import sketch
from tests.web.test_reported_view import CLUSTER

MESH = sketch("gacd", "gbc")
PLAN_KEY = b"k" * 32
KEY = signing_key(PLAN_KEY, MESH)


class Network:
    def __init__(self, pages=1, mesh=MESH):
        self.room, self.read = ControlRoom(mesh), 0
        self._key = signing_key(PLAN_KEY, mesh)
        self.room.light_up()
        self._cluster, self._mesh = replace(CLUSTER.placed(mesh), plan_key=PLAN_KEY), mesh
        self.deaf, self.mute = set(), set()
        """The pages that read no commit, and those whose requests are lost."""
        self.pages = [self.new_page() for _ in range(pages)]

    def new_page(self):
        def send(request):
            assert not request or is_signed(request, self._key)
            if request and page not in self.mute:
                self.room.controllers.send(request)

        page = ReportedView(self._cluster, self._mesh, None, has_hub=False)
        page.ordering.to_controllers.send = send
        return page

    async def until_answered(self, *orders, frames=1000):
        answers = asyncio.gather(*orders, return_exceptions=True)
        for _ in range(frames):
            for commit in self.room.commits[self.read :]:
                for page in (page for page in self.pages if page not in self.deaf):
                    page.hear_commit(commit)
            self.read = len(self.room.commits)
            await asyncio.sleep(0)
            if answers.done():
                return answers.result()
            self.room.wait(1)
        raise AssertionError("it was never answered")

    async def until_nothing_waits(self, page):
        async def line_is_empty():
            while page.ordering.line.orders:
                await asyncio.sleep(0)

        await self.until_answered(line_is_empty())


@pytest.fixture(autouse=True)
def no_wall_clock(monkeypatch):
    monkeypatch.setattr(order_line, "STORED_S", 400)


def drain(roof):
    return Event(0, "drain", relays=(roof,), may_strand=())


@story
async def test_orders_from_two_pages_at_once_all_stand_through_a_change_of_leader():
    one, other = (network := Network(pages=2)).pages
    network.room.do("kill", "leader")
    guarantee = Event(0, "guarantee", ap="at-d", least_mbps=1.2)
    assert not any(
        isinstance(e, Exception)
        for e in await network.until_answered(one.perform(drain("a")), other.perform(guarantee))
    )
    orders = network.room.newest.orders
    assert (orders.drained, orders.least_mbps) == (("a",), (("at-d", 1.2),))
    await network.until_answered(other.perform(Event(0, "undrain", relays=("all",))))
    network.room.do("restart", "all")
    network.room.wait(300)  # Every controller has been sent the drain again.
    assert not network.room.newest.plan.drained and network.room.newest.orders.least_mbps


@story
async def test_w107_of_two_pages_drains_the_one_that_would_strand_is_refused():
    network = Network(pages=2)
    answers = await network.until_answered(
        *(page.perform(drain(r)) for page, r in zip(network.pages, "ab", strict=True))
    )
    [refusal] = (each for each in answers if isinstance(each, UserError))
    assert "at-c, at-d" in str(refusal) and len(network.room.newest.orders.drained) == 1


@story
async def test_an_order_that_finds_no_majority_says_so_and_waits(monkeypatch):
    monkeypatch.setattr(order_line, "STORED_S", 0)
    [page] = (network := Network()).pages
    network.room.do("kill", 0, 1)
    [error] = await asyncio.gather(page.perform(drain("a")), return_exceptions=True)
    network.room.do("restart", "all")
    await network.until_nothing_waits(page)
    assert "not stored this order yet" in str(error) and network.room.newest.plan.drained == {1}


@story
async def test_faults_need_the_emulator():
    with pytest.raises(UserError, match="emulator"):
        await Network().pages[0].perform(Event(0, "kill", relays=("a",)))


@story
async def test_the_chosen_source_is_stored_and_outlasts_other_orders():
    [page] = (network := Network()).pages
    await network.until_answered(*map(page.ordering.choose_source, (2, 1)), page.perform(drain("a")))
    assert network.room.newest.orders.choice[0] == 1 and network.room.newest.orders.drained == ("a",)


@pytest.mark.parametrize(
    ("message", "forgery"),
    [
        (Request(1, 1, 0, StandingOrders(least_mbps=(("at-d", 1),))), {"follows": 1}),
        (Request(1, 1, 0, StandingOrders()), {"orders": StandingOrders(drained=("g",))}),
        (Choice(1, 5), {"source": 0}),
        (HeadEndStatus(1, 1, 0, serial=3), {"serial": 4}),
        (HeadEndStatus(1, 1, 0, serial=3), {"orders": StandingOrders(3, ("g",))}),
    ],
)
def test_a_stolen_gateway_can_neither_sign_nor_change_an_order(message, forgery):
    assert is_signed(genuine := signed(message, KEY), KEY) and not is_signed(message, KEY)
    assert not is_signed(replace(genuine, **forgery), KEY)
