"""Cuts, freezes and power losses of whole machines. Every node checks its own time and clock throughout."""

import asyncio
import os
import random
from collections import defaultdict
from contextlib import ExitStack, closing

import pytest
from msgspec.structs import replace

from lanterncast.emulator.air.air import Air
from lanterncast.emulator.air.air_messages import Cut, Grow, Loss
from lanterncast.emulator.air.deputy import Deputy
from lanterncast.emulator.air.election import HubCandidate
from lanterncast.emulator.air.relay_history import RelayHistory
from lanterncast.emulator.air.shard import run_shard
from lanterncast.emulator.machines.heartbeat import keep_heartbeat
from lanterncast.model import districts
from lanterncast.model.mesh import Revision, Site
from lanterncast.model.mesh_file import load_mesh
from lanterncast.protocol.net.config import Address
from lanterncast.protocol.net.connections import CONNECT_S
from lanterncast.protocol.net.inquiries import running_show
from tests.air.virtual_city import CONTROLLERS, City, Conductor
from tests.air.virtual_machines import STEP_S

STUDIO = "air", "he"
BACK_S = 2.5
SEEDS = int(os.environ.get("MACHINE_SEEDS", 20))


@pytest.fixture
def launch(ladder, tmp_path, monkeypatch):
    with ExitStack() as ending:
        yield lambda **shape: ending.enter_context(
            closing(City(monkeypatch, load_mesh(ladder), tmp_path, **shape))
        )


@pytest.fixture
def claims(monkeypatch):
    """The deputies'."""
    made, claim = set(), HubCandidate.claim

    def note(hub_index, hub_term):
        made.update([hub_term] if hub_term and hub_index.number else [])
        claim(hub_index, hub_term)

    monkeypatch.setattr(HubCandidate, "claim", note)
    return made


def is_back(city, seconds=BACK_S):
    city.wait(seconds)
    assert city.left_out() == []


@pytest.mark.parametrize("restarted", [None, "head-end 0", "shard 0"])
@pytest.mark.parametrize("ahead", [STUDIO, (*STUDIO, "g0")], ids=" ".join)
def test_d104_a_deputy_that_is_elected_after_an_outage_takes_nobody_back_in_time(launch, ahead, restarted):
    city = launch()
    city.split(ahead)
    city.wait(10)
    city.split(ahead, set(city.hosts).difference(ahead))
    city.wait(1.5)
    city.power_off("air")
    if restarted:
        city.restart(restarted)
    city.split(city.hosts)
    is_back(city)


def test_d104_a_recorded_air_leaps_too(launch):
    city = launch()
    city.split([*STUDIO, "g0"])
    city.wait(10)
    city.boot("air")
    city.split(["air", "g1", *CONTROLLERS])
    city.wait(3)
    assert "hub" in city.processes
    city.split(city.hosts)
    is_back(city)


@pytest.mark.parametrize("shard_dies", [False, True])
def test_d105_a_relay_that_restarted_in_the_air_that_lost_keeps_its_clock(launch, shard_dies):
    city = launch()
    city.split([*STUDIO, "g1"], ["g0", *CONTROLLERS])
    city.wait(2)
    for relay in city.cluster.relays_of(1, len(city.mesh.relays)):
        city.restart(f"relay {relay}")
    city.wait(1)
    if shard_dies:
        city.power_off("air")
        city.restart("shard 1")
    city.split(city.hosts)
    is_back(city)


def test_d104_relays_from_another_air_wait_out_its_leases(launch, monkeypatch):
    city = launch()
    city.split([*STUDIO, "g1"], ["g0", *CONTROLLERS])
    city.wait(2)
    relay = f"relay {city.cluster.relays_of(1, len(city.mesh.relays))[0]}"
    monkeypatch.setattr(Air, "horizon", horizon := city.seen[relay][1] + 80)
    city.wait(0.1)
    city.power_off("air")
    city.split(city.hosts)
    city.wait(3)
    assert relay in city.left_out() and city.seen["controller 0"][1] < horizon
    is_back(city, 3)


@pytest.mark.parametrize("shard_restarts", [False, True])
def test_t106_t111_a_conductor_that_joins_hears_of_every_shard(launch, shard_restarts):
    city = launch()
    city.meeting_s = 2
    city.boot("air")
    city.wait(1.5)
    if shard_restarts:
        city.restart("shard 1")
    is_back(city)
    assert city.has_all_shards


def test_t220_a_recorder_joins_though_nobody_has_played_one_of_its_districts(launch, monkeypatch):
    monkeypatch.setattr(districts, "DISTRICT_RELAYS", 3)
    city = launch()
    city.power_off("g0")
    city.kill("recorder")
    city.wait(1)
    city.start("air", "recorder", city.record())
    is_back(city)


def miss_two_frames(city):
    city.processes["relay 3"].is_stopped = True
    while city.seen["relay 0"][1] < city.seen["relay 3"][1] + 2:
        city.wait(STEP_S)
    city.processes["relay 3"].is_stopped = False


def end_a_pause(city):
    """The keeper has yet to tell the shard."""
    city.start("g0", "keeper", keep_heartbeat(city.cluster, 0, lambda: frozenset([3])))
    city.wait(0.5)


@pytest.mark.parametrize(("falter", "layout"), [(miss_two_frames, {}), (end_a_pause, {"groups": 1})])
def test_x7_a_conductor_that_joins_hears_of_no_stall_under_the_deputy(launch, monkeypatch, falter, layout):
    city, stalls, hear = launch(**layout), [], Conductor._hear
    monkeypatch.setattr(
        Conductor, "_hear", lambda self, news: (hear(self, news), stalls.extend(self.stalled))
    )
    city.power_off("air")
    city.wait(1)
    falter(city)
    city.boot("air")
    is_back(city)
    assert not stalls


def test_t100_the_only_relay_machine_reboots_under_its_own_deputy(launch):
    city = launch(groups=1)
    city.power_off("air")
    city.wait(2)
    city.boot("g0")
    is_back(city)


def test_t108_controllers_that_lose_the_hub_do_not_depose_it(launch):
    city = launch(groups=1)
    hub = city.processes["hub"]
    city.split([*STUDIO, "g0"], ["g0", *CONTROLLERS])
    city.wait(5)
    assert city.processes["hub"] is hub and all("controller" in name for name in city.left_out())


@pytest.mark.parametrize("also_off", [(), ("g1",)])
@pytest.mark.parametrize("fault", [City.power_off, City.boot], ids=lambda way: way.__name__)
def test_t608_a_deputy_needs_no_controller(launch, fault, also_off):
    city = launch()
    for host in (*CONTROLLERS, *also_off):
        city.power_off(host)
    city.wait(1)
    fault(city, "air")
    is_back(city)


def test_t461_a_deputy_takes_over_if_the_head_end_has_lost_the_hub_too(launch):
    city = launch(groups=1)
    city.meeting_s = 60
    city.split(["air", "g0"], ["he", "g0", *CONTROLLERS])
    is_back(city)


@pytest.mark.parametrize(("groups", "restarts"), [(1, False), (2, True)])
def test_t666_so_it_does_if_only_the_head_end_has(launch, claims, groups, restarts):
    city = launch(groups=groups)
    city.meeting_s = 60
    city.cuts = {frozenset(STUDIO)}
    if restarts:
        city.restart("head-end 0")
    is_back(city)
    assert len(claims) == 1


def test_t666_but_not_for_a_head_end_that_is_back_and_finds_the_hub_last(launch, claims):
    city = launch()
    city.cut_off("he")
    city.wait(3)
    city.cuts = {frozenset(STUDIO)}
    city.wait(CONNECT_S)
    city.split(city.hosts)
    is_back(city)
    assert not claims


def test_t790_two_deputies_that_each_have_a_quorum_do_not_depose_each_other(launch, claims, monkeypatch):
    monkeypatch.setattr("tests.air.virtual_city.CONTROLLERS", five := (*CONTROLLERS, "c3", "c4"))
    city = launch()
    city.power_off("air")
    city.split(["he", "g0", "c4"], ["g1", *five])
    city.wait(5)
    assert len(claims) <= 3
    assert not {"head-end 0", "relay 0", "controller 4"}.intersection(city.left_out())


def test_t792_deputies_that_are_too_slow_while_they_rule_stop_deposing_each_other(launch, claims):
    def ruler():
        return max(claims, key=lambda hub_term: hub_term.term).hub_index - 1

    def starve(seconds):
        for _ in range(seconds):
            (deputy := city.processes[f"deputy {ruler()}"]).is_stopped = True
            city.wait(0.9)
            deputy.is_stopped = False
            city.wait(0.1)
        return len(claims)

    city = launch()
    city.power_off("air")
    city.wait(1)
    assert starve(4) == starve(6)
    is_back(city, 4)
    city.kill(f"deputy {ruler()}")
    is_back(city, 1)


@pytest.mark.parametrize("after_s", [0, 3])
def test_t110_the_only_shard_dies_with_or_after_the_airs_machine(launch, after_s):
    city = launch(groups=1)
    city.power_off("air")
    city.wait(after_s)
    city.restart("shard 0")
    is_back(city)


def test_t100_x5_the_show_goes_on_while_only_the_airs_command_is_stopped(launch):
    city = launch()
    hub, command = city.processes["hub"], city.processes["command"]
    command.is_stopped = True
    is_back(city)
    command.is_stopped = False
    is_back(city)
    assert city.processes["hub"] is not hub


@pytest.mark.parametrize("fault", [City.power_off, City.freeze, City.cut_off], ids=lambda way: way.__name__)
def test_z103_relays_wait_under_a_second_for_a_deputy_and_for_the_next(launch, fault):
    city = launch(groups=3)
    relay = f"relay {city.cluster.relays_of(2, len(city.mesh.relays))[0]}"
    for host in ("air", "g0"):
        fault(city, host)
        for _ in range(60):
            city.wait(0.05)
            assert city.now - city.seen[relay][0] < 1


def test_d223_a_shards_own_machine_reboots_while_its_relays_are_in_the_air_that_loses(launch):
    city = launch()
    city.split([*STUDIO, "g1"], ["g0", *CONTROLLERS])
    city.wait(2)
    city.restart(f"relay {city.cluster.relays_of(1, len(city.mesh.relays))[0]}")
    city.wait(1)
    city.power_off("air")
    city.start("g1", "shard 1", run_shard(city.cluster, city.mesh, 1))
    city.split(city.hosts)
    is_back(city)


def test_d223_the_only_shards_own_machine_reboots_under_its_deputy(launch, tmp_path):
    city = launch(groups=1)
    city.power_off("air")
    city.wait(2)
    city.restart("relay 1")
    city.wait(1)
    city.restart("deputy 0")
    city.start("g0", "shard 0", run_shard(city.cluster, city.mesh, 0, RelayHistory(tmp_path / "g0")))
    is_back(city)


@pytest.mark.parametrize("after_s", [0, 2])
def test_t224_an_empty_machine_replaces_the_only_relay_machine_under_a_deputy(launch, tmp_path, after_s):
    city = launch(groups=1)
    city.power_off("air")
    city.wait(after_s)
    (tmp_path / "g0").unlink()
    city.boot("g0")
    is_back(city)


def test_t224_an_added_roof_waits_until_an_air_that_has_begun_again_has_grown(launch):
    async def added_roof():
        while not inboxes:
            with await city.dial(city.cluster.groups[0].shard, "", "relay 6 1@run") as radio:
                inboxes.extend(await asyncio.get_running_loop().sock_recv(radio, 1))
            await asyncio.sleep(0.05)

    city, inboxes = launch(groups=1), []
    city.start("g0", "deputy 0", (deputy := Deputy(city.cluster, city.mesh, 1, None)).run())
    city.power_off("air")
    city.start("g0", "added roof", added_roof())
    is_back(city)
    city.kill("shard 0")
    city.wait(0.2)
    deputy.command([Grow((Revision((Site("new", 900, 100),), ((5, 6),)),), (1,))])
    city.wait(0.2)
    assert not inboxes
    city.restart("shard 0")
    is_back(city)
    assert inboxes


def test_t722_an_air_that_has_begun_again_is_given_the_applied_losses_and_cuts(launch, monkeypatch):
    city, given = launch(groups=1), defaultdict(list)
    for name in ("set_loss", "set_cut"):
        monkeypatch.setattr(Air, name, lambda air, *words: given[air].append(words))
    city.start("g0", "deputy 0", (deputy := Deputy(city.cluster, city.mesh, 1, None)).run())
    city.power_off("air")
    is_back(city)
    deputy.command([Loss(0, ((0, 1),))])
    deputy.command([Cut(((1, 2),), True)])
    city.wait(0.2)
    city.restart("shard 0")
    is_back(city)
    first, *later = given.values()
    assert len(first) == 2 and later == [first]


@pytest.mark.parametrize("is_empty", [False, True])
def test_d540_a_machine_that_was_set_up_otherwise_does_not_revive_the_last_show(launch, tmp_path, is_empty):
    city = launch(groups=1)
    city.power_off("air")
    if is_empty:
        (tmp_path / "g0").unlink()
    city._idle = paired = replace(city._idle, standby=Address("he2", 1))
    city.boot("g0")
    city.wait(BACK_S)

    async def ask():
        found.append(await running_show(paired, city.mesh))

    found = []
    city.start("air", "command", ask())
    city.wait(BACK_S)
    assert found == [None]


def strike(city, chance):
    host = chance.choice([*city.hosts, "air", *city.groups])
    match chance.choice(["split", "split", "cut", "mend", "freeze", "thaw", "off", "boot", "kill", "kill"]):
        case "split":
            sides = {host: chance.randrange(chance.choice([2, 3])) for host in city.hosts}
            city.split(*([host for host in sides if sides[host] == side] for side in range(3)))
        case "cut":
            city.cuts |= {frozenset((host, other)) for other in chance.sample(city.hosts, 2) if other != host}
        case "mend":
            city.split(city.hosts)
        case "freeze":
            city.freeze(host)
        case "thaw":
            for each in city.hosts:
                city.freeze(each, False)
        case "off" if host in (*STUDIO, *city.groups):  # Or the show could be lost, and launched anew.
            city.power_off(host)
        case "boot":
            for each in [each for each in city.hosts if not city.on(each)][: chance.choice([1, 9])]:
                city.boot(each)
        case "kill" if host != "air":
            for process in city.on(host):
                if not process.is_stopped and chance.random() < 0.4 and host not in CONTROLLERS[1:]:
                    city.restart(process.name)


@pytest.mark.parametrize("seed", range(SEEDS))
def test_d104_d105_random_faults_of_machines_end_in_one_air(launch, monkeypatch, seed):
    chance = random.Random(seed)
    monkeypatch.setattr(districts, "DISTRICT_RELAYS", chance.choice([3, 500]))
    city = launch(groups=chance.choice([1, 2, 3]))
    city.meeting_s = chance.choice([0, 0.5])
    for _ in range(12):
        strike(city, chance)
        city.wait(chance.choice([0, 0.1, 0.6, 0.7, 0.8, 1.5, 4]))
    city.split(city.hosts)
    for host in city.hosts:
        city.freeze(host, False) if city.on(host) else city.boot(host)
    is_back(city, 4)
    is_back(city, 1)
    assert city.has_all_shards
