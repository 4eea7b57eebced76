"""`apply` with no emulator: real controllers on a virtual clock, and a real network's folder."""

import asyncio
import json
from dataclasses import replace

import pytest
from msgspec import structs

from lanterncast.cli.main import main
from lanterncast.model.alteration import alteration, altered, bridged
from lanterncast.model.backhaul import Backhaul
from lanterncast.model.errors import UserError
from lanterncast.model.mesh_file import load_mesh, mesh_json, parse_mesh
from lanterncast.model.scenario import Event
from lanterncast.model.standing_orders import Phase, StandingOrders
from lanterncast.nodes.controller.installation import install
from lanterncast.nodes.standalone.key_serials import newest_serial
from lanterncast.nodes.standalone.network import load_site
from lanterncast.nodes.standalone.site_folder import SiteFolder
from lanterncast.protocol.net.bulletins import Stated, Survey
from lanterncast.protocol.net.config import Address
from lanterncast.protocol.net.releases import own_release
from lanterncast.tools.web.operator import order_line
from lanterncast.tools.web.operator.issuing import Issuing
from tests.faults.test_order_client import story
from tests.simulation.stories import sketch
from tests.standalone.test_network_folder import contents, set_up
from tests.standalone.test_setup_again import key_at
from tests.web.test_ordering import Network, drain

_SKETCH = sketch("gacd", "gbc")
_OVER_IP = replace(_SKETCH, links=(), backhaul=tuple(Backhaul(ends, 100) for ends in _SKETCH.links))
MESH = parse_mesh(mesh_json(_OVER_IP).decode())


class Roofs(Network):
    def __init__(self, tmp_path):
        self.folder, self._tmp_path, self.file = tmp_path / "network", tmp_path, json.loads(mesh_json(MESH))
        (tmp_path / "mesh.json").write_bytes(mesh_json(MESH))
        (tmp_path / "at.txt").write_text(
            "".join(f"{s.id} 10.1.0.{n + 1}\n" for n, s in enumerate(MESH.relays))
        )
        self.set_up()
        super().__init__(mesh=MESH)
        self.pages[0].ordering.issuing = self.issuing = self.page_in(self.folder)
        self.stated = {}
        """The site file that each running roof has."""

    def page_in(self, folder):
        return Issuing(SiteFolder(folder, MESH), MESH, self.room.newest.run_id)

    async def due_at(self, issuing, *, on_air=None, **more):
        """Once it has read the newest commit, and heard what the roofs state."""
        files = self.stated.values()
        words = (Stated(f"relay {site.config.index}", own_release(), None, site.digest) for site in files)
        serials = (newest_serial(site.keys, site.began_s, MESH.radio) for site in files)
        epoch = self.room.newest.plan.epoch if on_air is None else on_air
        survey = Survey(MESH.digest, self.room.frame, epoch, True, frozenset(), (), (), None)
        issuing.hear_commit(self.room.newest)
        issuing.hear_air(epoch)
        more = {"releases": tuple(words), "key_serial": max(serials, default=0)} | more
        issuing.hear_survey(0, structs.replace(survey, **more))
        await issuing.look()
        return issuing.status()["files_due"].keys()

    def set_up(self, *options):
        places = f"--addresses={self._tmp_path}/at.txt", "--head-end=studio", "--controllers", "a", "b", "c"
        assert not main(["setup", f"{self._tmp_path}/mesh.json", f"--out={self.folder}", *places, *options])

    def site(self, roof):
        return load_site(self.folder / f"sites/{roof}.json")

    def add(self, roof, *neighbours):
        self.file["relays"].append({"id": roof, "x": 5, "y": 5})
        self.file["backhaul"] += [{"ends": [near, roof], "mbps": 50} for near in neighbours]
        self.file["access_points"].append({"id": f"at-{roof}", "relay": roof, "asks": 1})

    def remove(self, roof):
        self.file["relays"] = [site for site in self.file["relays"] if site["id"] != roof]
        self.file["backhaul"] = [each for each in self.file["backhaul"] if roof not in each["ends"]]
        self.file["access_points"] = [at for at in self.file["access_points"] if at["relay"] != roof]

    async def apply(self, addresses=""):
        """Returns the roofs whose files were written."""
        before, event = contents(self.folder / "sites"), Event(0, "apply", mesh=self.file, may_strand=())
        [answer] = await self.until_answered(self.pages[0].ordering.give(event, addresses))
        if isinstance(answer, Exception):
            raise answer
        await self.due_at(self.issuing, on_air=1)
        assert contents(self.folder / "sites") == before, "no plan for it is on the air yet"
        await self.due_at(self.issuing)
        return {
            path.stem for path, text in contents(self.folder / "sites").items() if text != before.get(path)
        }


@pytest.fixture(autouse=True)
def no_wall_clock_or_thread(monkeypatch):
    async def at_once(work, *arguments):
        return work(*arguments)

    monkeypatch.setattr(order_line, "STORED_S", 400)
    monkeypatch.setattr(asyncio, "to_thread", at_once)


@story
async def test_an_access_point_changes_one_file_which_is_due_until_its_roof_runs_with_it(tmp_path):
    old = (roofs := Roofs(tmp_path)).site("c")
    roofs.file["access_points"].append({"id": "tent", "relay": "c", "asks": 2})
    assert await roofs.apply() == {"c"}
    new = roofs.site("c")
    assert new.access_points == ("at-c", "tent") and new.config.salt == old.config.salt
    for site, due in ((old, {"c": "c.json"}), (new, {})):
        roofs.stated["c"] = site
        await roofs.due_at(roofs.issuing)
        assert roofs.issuing.status()["files_due"] == due
    assert await roofs.apply() == set()


@story
async def test_a_new_roof_changes_only_its_far_ends_and_outlasts_a_new_key(tmp_path):
    (roofs := Roofs(tmp_path)).add("e", "d")
    assert await roofs.apply("e 10.1.0.9:9000") == {"d", "e"}
    new, near = roofs.site("e"), roofs.site("d")
    assert near.far_ends[-1].address == Address("10.1.0.9", 9000) and new.viewers.port == 9000
    assert new.config.site.birth_epoch == roofs.room.newest.plan.epoch
    assert (new.config.plan_key, new.config.salt) == (near.config.plan_key, near.config.salt)
    before = contents(roofs.folder)
    roofs.set_up()
    assert contents(roofs.folder) == before
    roofs.set_up(key_at(1))
    assert len(roofs.site("e").keys) == 2 and roofs.site("d").far_ends == near.far_ends


@story
async def test_a_removed_roof_changes_no_file_and_is_not_drained_when_it_is_put_back(tmp_path):
    whole = json.loads(json.dumps((roofs := Roofs(tmp_path)).file))
    roofs.remove("a")
    assert await roofs.apply() == set() and roofs.room.newest.plan.drained == {1}
    await roofs.until_answered(roofs.pages[0].perform(drain("d")))
    roofs.file = whole
    await roofs.apply()
    assert roofs.room.newest.orders.drained == ("d",)


@story
async def test_an_old_path_stands_for_as_long_as_the_new_roof_has_not_started(tmp_path):
    (roofs := Roofs(tmp_path)).add("e", "g", "d")
    roofs.file["backhaul"] = [each for each in roofs.file["backhaul"] if set(each["ends"]) != {"c", "d"}]
    assert await roofs.apply("e 10.1.0.9") == {"g", "d", "e"}
    roofs.room.wait(1000)
    await roofs.until_answered(roofs.pages[0].perform(drain("a")))
    orders = roofs.room.newest.orders
    assert orders.drained == ("a",)
    assert orders.phase is Phase.PROVING and not orders.mesh_in(MESH).retired_links
    assert roofs.issuing.goal.retired_links and roofs.issuing.status()["proving"]


def add_radios(roofs):
    """F2204: they could never keep time."""
    roofs.add("e", "d")
    roofs.file["relays"].append({"id": "f", "x": 9000, "y": 9000})
    roofs.file["links"].append(["e", "f"])


@pytest.mark.parametrize(
    ("addresses", "edit", "words"),
    [
        ("", lambda roofs: roofs.add("e", "d"), "no address for relay 'e'"),
        ("e 10.1.0.1", lambda roofs: roofs.add("e", "d"), "give one another port"),
        ("e studio:8801", lambda roofs: roofs.add("e", "d"), "a head-end or controller takes"),
        ("d 10.1.0.99", lambda roofs: None, "only `setup` can give d another address"),
        ("", lambda roofs: roofs.file["links"].append(["a", "b"]), "a, b a first link on the air"),
        ("", lambda roofs: roofs.remove("c"), "no path"),
        ("e 10.1.0.9", add_radios, "software cannot keep to a guard of 8"),
    ],
)
@story
async def test_what_no_roof_could_be_given_is_refused_before_it_is_stored(tmp_path, addresses, edit, words):
    edit(roofs := Roofs(tmp_path))
    before = contents(roofs.folder)
    with pytest.raises(UserError, match=words):
        await roofs.apply(addresses)
    assert contents(roofs.folder) == before and not roofs.room.newest.orders.serial


def test_a_moved_cable_changes_the_new_gateways_file_once(tmp_path):
    folder = tmp_path / "network"
    assert not set_up(folder)
    mesh = load_mesh(folder / "mesh.json")
    goal = install(mesh).admit(altered(mesh, alteration(mesh, mesh.with_gateways({0}))))
    sites = SiteFolder(folder, mesh)
    for epoch, now, changed in ((3, bridged(goal, mesh), ["r0", "r1"]), (5, goal, ["r1"])):
        assert sites.issue(StandingOrders(alteration=alteration(now, now)), epoch) == changed
    new, old = (load_site(folder / f"sites/{roof}.json") for roof in ("r0", "r1"))
    assert (new.config.gateway, new.peers, old.config.gateway, old.cables) == (True, {1: 1}, False, None)


@story
async def test_while_old_paths_stand_a_drain_is_judged_by_both_the_old_mesh_and_the_new(tmp_path):
    (roofs := Roofs(tmp_path)).add("e", "b", "d")
    roofs.file["backhaul"] = [each for each in roofs.file["backhaul"] if set(each["ends"]) != {"c", "d"}]
    await roofs.apply("e 10.1.0.9")
    roofs.room.wait(1000)
    [needed_later] = await roofs.until_answered(roofs.pages[0].perform(drain("b")))
    [spare] = await roofs.until_answered(roofs.pages[0].perform(drain("a")))
    assert "at-d" in str(needed_later) and spare.drains and roofs.room.newest.orders.drained == ("a",)


@story
async def test_a_page_that_starts_later_lists_what_is_due_and_writes_nothing_by_an_old_commit(tmp_path):
    (roofs := Roofs(tmp_path)).add("e", "d")
    first = roofs.room.newest
    await roofs.apply("e 10.1.0.9")
    last, before, later = roofs.room.newest, contents(roofs.folder), roofs.page_in(roofs.folder)
    later.hear_survey(0, Survey(MESH.digest, 0, last.plan.epoch, True, frozenset(), (), (), None))
    for commit in (first, last):
        later.hear_commit(commit)
        later.hear_air(last.plan.epoch)
        await later.look()
        assert contents(roofs.folder) == before
    assert later.status()["files_due"].keys() == {"d", "e"}


@story
async def test_a_new_address_is_due_at_the_far_end_too(tmp_path):
    (roofs := Roofs(tmp_path)).add("e", "d")
    await roofs.apply("e 10.1.0.9")
    old = roofs.site("d")
    assert await roofs.apply("e 10.1.0.10") == {"d"}
    roofs.stated["d"] = old
    assert "d" in await roofs.due_at(roofs.issuing)


@story
async def test_w2020_an_old_path_stands_until_new_backhaul_could_have_been_found_too_thin(tmp_path):
    (roofs := Roofs(tmp_path)).remove("a")
    for each in roofs.file["backhaul"]:
        each["mbps"] = 200
    await roofs.apply()
    roofs.room.wait(500)
    assert roofs.room.newest.orders.phase is Phase.PROVING
    roofs.room.wait(600)
    assert roofs.room.newest.orders.phase is Phase.DONE
