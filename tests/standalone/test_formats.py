"""T1025: nodes of two releases in one show. A new format is used only once all can read it."""

from functools import partial
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from lanterncast.emulator.simulation import controllers
from lanterncast.model.errors import UserError
from lanterncast.model.standing_orders import StandingOrders
from lanterncast.nodes.controller.controller import Controller
from lanterncast.nodes.controller.releases import Releases
from lanterncast.nodes.head_end.paired_station import PairedStation
from lanterncast.nodes.head_end.station import Station
from lanterncast.protocol.messages.cable import Committed, Light, LinksFact, ReleaseFact
from lanterncast.protocol.messages.facts import RELEASE_PAGE, head, read_fact, release_summary
from lanterncast.protocol.messages.notes import RELEASE
from lanterncast.protocol.net.bulletins import Stated
from lanterncast.protocol.net.releases import Release, own_release
from lanterncast.tools.web.operator import order_line, ordering
from tests.faults.test_order_client import story
from tests.standalone import ip_street
from tests.web.test_ordering import MESH, Network, drain
from tests.web.test_reported_view import City

OLD, NEW = Release("0.5.0", 1, 1), Release("0.6.0", 1, 2)
CABLED = "head-end 0", "controller 0", "controller 1", "controller 2"


@pytest.mark.parametrize(
    ("version", "up_s", "heard"),
    [("0.5.0", 3.2, ("0.5.0", 3)), ("1.12.3rc1", 9000, ("1.12.3", None)), ("2", 0, ("2.0.0", 0))],
)
def test_a_release_fits_one_fact(version, up_s, heard):
    body = release_summary(ReleaseFact(0, 0, version, 3, 5, 16_000), up_s)
    fact = read_fact(RELEASE, head(7, 500, RELEASE_PAGE, Light.LIT, 1) + body, 510, 5)
    assert fact == ReleaseFact(7, 500, heard[0], 3, 5, 16_000, heard[1])


def test_a_relay_that_cannot_read_the_format_says_so_and_sends_no_video_until_that_is_lowered(
    tmp_path, monkeypatch
):
    def use_format(number):
        last = street._head_end.commit
        plan = replace(last.plan, epoch=last.plan.epoch + 2)
        street._head_end.hear(
            Committed(replace(last, plan=plan, keyframe=True, orders=StandingOrders(format=number)))
        )
        street.wait(5)
        facts = [fact for report in street.reports for fact in report.facts]
        links = max(
            (f for f in facts if isinstance(f, LinksFact) and f.origin == 2), key=lambda f: f.frame
        ).links
        return [bool(s and s.loss == 1) for s in links]

    street = ip_street.IpStreet(tmp_path, monkeypatch)
    street.roofs[2].relay._table.spoken = 1, 1
    street.wait(4)
    stated = {f.origin: f.version for r in street.reports for f in r.facts if isinstance(f, ReleaseFact)}
    assert stated == dict.fromkeys(range(4), own_release().version)
    whole = street.layers
    assert use_format(2) == [True, True]
    assert street.layers[:2] == whole[:2] and not street.layers[3]
    assert use_format(1) == [False, False] and street.layers[3]


class Upgrading(Network):
    def __init__(self):
        with patch.object(controllers, "Controller", partial(Controller, first_format=1)):
            super().__init__()

    def state(self, **exceptions):
        """Every node states the new release to every controller, but for those that are named."""
        for index in range(3):
            releases = self.room.controllers[index].releases
            releases.cabled = CABLED
            nodes = {name: name for name in CABLED} | {s.id: f"relay {n}" for n, s in enumerate(MESH.relays)}
            for name, node in nodes.items():
                if release := exceptions.get(name.replace(" ", "_"), NEW):
                    releases.hear_cable(self.room.frame, node, release)

    async def use(self, number):
        [answer] = await self.until_answered(self.pages[0].ordering.use_format(number))
        return str(answer) if answer else self.room.newest.orders.format


@story
async def test_the_leader_refuses_a_format_until_every_node_has_stated_it(monkeypatch):
    monkeypatch.setattr(order_line, "STORED_S", 400)
    with pytest.raises(UserError, match="does not speak format 3"):
        await (network := Upgrading()).pages[0].ordering.use_format(3)
    network.state(b=OLD, controller_2=OLD, d=None)
    assert await network.use(2) == (
        "format 2 is not used, since b, controller 2 cannot read it, and d stated no release lately"
    )
    network.state()
    assert await network.use(2) == 2
    await network.until_answered(network.pages[0].perform(drain("a")))
    assert (network.room.newest.orders.format, network.room.newest.orders.drained) == (2, ("a",))
    monkeypatch.setattr(ordering, "SPOKEN", range(1, 2))
    assert "gives no orders" in await network.use(1)
    monkeypatch.setattr(ordering, "SPOKEN", range(1, 3))
    network.state()
    assert await network.use(1) == 1


def test_a_word_lapses_and_an_older_fact_does_not_replace_a_refused_greeting():
    releases, fact = Releases(MESH), ReleaseFact(0, 100, *NEW, 5, 1)
    releases.hear_fact(fact)
    assert [*releases.stated(3000)] == [Stated("relay 0", NEW, 0, 5)] and not [*releases.stated(3200)]
    releases.hear_cable(200, "gateway 0", OLD)
    releases.hear_fact(fact)
    assert [word.release for word in releases.stated(200)] == [OLD]


@pytest.mark.parametrize("station", [lambda: Station(MESH, 7, 0), lambda: PairedStation(MESH, 7, 0, 0, 3)])
@pytest.mark.parametrize(("number", "choice"), [(1, (1, 5)), (2, (1, 5)), (3, None)])
def test_a_head_end_takes_the_stored_source_from_no_commit_that_it_cannot_read(station, number, choice):
    commit = replace(Network().room.newest, orders=StandingOrders(format=number, choice=(1, 5)))
    (station := station()).hear(Committed(commit, 7))
    assert station.choice == choice


def test_the_page_lists_the_releases_and_names_who_is_refused():
    believed = (city := City()).reported_view._believed
    believed.belief = believed.belief._replace(format=1)
    city.after(4)
    stated = Stated("controller 0", NEW), Stated("relay 3", OLD, city.survey.frame), Stated("relay 9", OLD)
    city.survey = replace(city.survey, releases=stated)
    seen = city.after(1)
    assert [(each["release"], each["nodes"]) for each in seen["releases"]] == [
        ("0.5.0", ["relay lane"]),
        ("0.6.0", ["controller 0"]),
    ]
    assert seen["health"]["text"] == "Live" and seen["joined"] == {"lane": seen["frame"] - 100}
    believed.belief = believed.belief._replace(format=2)
    seen = city.after(1)
    assert seen["health"]["text"] == "Refused for its release: relay lane"
    assert "relay lane refused, because it runs 0.5.0, which cannot read format 2" in seen["down"][0]["text"]
