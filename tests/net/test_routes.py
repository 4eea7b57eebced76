"""Reports, proofs and commits get through by any path that works (T2, T3, T4)."""

import asyncio
import itertools
import random
from collections import Counter, defaultdict, deque
from functools import partial

import pytest
from msgspec.structs import replace

from lanterncast.model.plan import Plan
from lanterncast.nodes.controller.beliefs import GATEWAY_SILENCE_S, MISSED_REPORTS
from lanterncast.protocol.messages.cable import (
    CONTROLLER,
    DRAINING,
    GATEWAY,
    HEAD_END,
    LEAN,
    Alarm,
    Claim,
    Commit,
    Committed,
    HeadEndStatus,
    Heartbeat,
    Report,
    kind_of,
)
from lanterncast.protocol.messages.cadence import report_every_frames
from lanterncast.protocol.net.cables import Cables, Carried
from lanterncast.protocol.net.config import LOOPBACK, Address, Cluster, ControllerPlace
from lanterncast.protocol.net.connections import bind
from lanterncast.protocol.net.routes import BEAT_S, MISSED_BEATS, SLOW_MISSED_BEATS, Beat, Routes, View
from lanterncast.protocol.net.transport import LENGTH, Channel

HEAD, LEADER = "head-end 0", "controller 0"
CONTROLLERS, GATEWAYS = [f"controller {n}" for n in range(3)], ["gateway 4", "gateway 7"]
NODES = [HEAD, *CONTROLLERS, *GATEWAYS]
CABLES = [pair for pair in itertools.combinations(NODES, 2) if list(pair) != GATEWAYS]
COMMITTED = Committed(Commit(Plan(3, 1, ()), "mesh", 10, 10), nonce=7)
NOTICED_BEATS = MISSED_BEATS + 2


class End(Channel):
    """One direction of a cable."""

    def __init__(self, wiring, sender, receiver):
        super().__init__(Carried, partial(wiring.nodes[receiver].receive, sender))
        self.wiring, self.way = wiring, (sender, receiver)

    def send_packed(self, data):
        if self.way not in self.wiring.cut:
            self.wiring.carried_bytes += len(data)
            self.wiring.ways_used[self.way] += 1
            self.wiring.in_flight.append(partial(self.take, data[LENGTH.size :]))


class Wiring:
    """The production `Cables` of six machines, with no sockets and no clock."""

    def __init__(self, gateways=GATEWAYS, near=False):
        self.nodes, self.heard, self.cut, self.in_flight = {}, defaultdict(list), set(), deque()
        self.near, self.carried_bytes, self.ways_used = near, 0, Counter()
        for name in (HEAD, *CONTROLLERS, *gateways):
            self.boot(name)

    def boot(self, name):
        kind, number = name.split()
        self.nodes[name] = Cables(None, kind, int(number), lambda message: self.heard[name].append(message))
        for peer in self.nodes.keys() - {name}:
            for one, other in ((name, peer), (peer, name)) if {kind, kind_of(peer)} != {GATEWAY} else ():
                self.nodes[one].plug(other, End(self, one, other), near=self.near)
        self.beat(NOTICED_BEATS)

    def sever(self, one, other):
        self.cut |= {(one, other), (other, one)}

    def beat(self, times):
        for _ in range(times):
            for node in self.nodes.values():
                node.beat()
            self.deliver()

    def deliver(self):
        while self.in_flight:
            self.in_flight.popleft()()

    def hearers(self, sender, to, message):
        """Each as often as it gets the message."""
        self.heard.clear()
        self.nodes[sender].send(to, message)
        self.deliver()
        return sorted(name for name, heard in self.heard.items() for each in heard if each == message)

    def assert_all_gets_through(self):
        for gateway in GATEWAYS:
            assert self.hearers(gateway, CONTROLLER, Report(4, 1, [])) == CONTROLLERS
        assert self.hearers(HEAD, CONTROLLER, HeadEndStatus(7, 0, 0)) == CONTROLLERS
        for name in CONTROLLERS:
            assert self.hearers(name, HEAD_END, COMMITTED) == self.hearers(name, HEAD_END, Alarm(1)) == [HEAD]
            assert self.hearers(name, CONTROLLER, Heartbeat(0, 1, 3)) == sorted({*CONTROLLERS} - {name})


@pytest.mark.parametrize("ways", ["there", "back", "both"])
@pytest.mark.parametrize("cable", CABLES, ids="+".join)
def test_all_gets_through_once_whichever_cable_is_cut_and_when_it_is_mended(cable, ways):
    """T2 is the cut between a controller and the head-end, and T3 that between one and a gateway."""
    wiring = Wiring()
    wiring.cut = {"there": {cable}, "back": {cable[::-1]}, "both": {cable, cable[::-1]}}[ways]
    wiring.beat(NOTICED_BEATS)
    wiring.assert_all_gets_through()
    wiring.cut = set()
    wiring.beat(NOTICED_BEATS)
    wiring.assert_all_gets_through()


def test_t4_a_head_end_that_reaches_no_controller_speaks_through_the_gateways():
    wiring = Wiring()
    for name in CONTROLLERS:
        wiring.sever(HEAD, name)
    wiring.beat(NOTICED_BEATS)
    wiring.assert_all_gets_through()
    wiring.sever(HEAD, GATEWAYS[0])
    wiring.sever(LEADER, GATEWAYS[1])  # The leader's commits now cross three cables.
    wiring.beat(NOTICED_BEATS + 1)
    wiring.assert_all_gets_through()


def test_t3_a_report_that_is_sent_into_a_cut_arrives_before_the_gateway_is_taken_for_dead():
    wiring, report = Wiring(), Report(4, 1, [])
    wiring.sever(LEADER, GATEWAYS[0])
    assert LEADER not in wiring.hearers(GATEWAYS[0], CONTROLLER, report)
    wiring.beat(int(GATEWAY_SILENCE_S / BEAT_S) - 1)
    assert wiring.heard[LEADER] == [report]


def test_t2_a_head_end_that_restarts_behind_a_cut_is_reached_though_its_old_views_were_newer():
    wiring = Wiring()
    for _ in range(5):
        wiring.cut = {(name, HEAD) for name in NODES}
        wiring.beat(NOTICED_BEATS)
        wiring.cut = set()
        wiring.beat(NOTICED_BEATS)
    wiring.sever(HEAD, LEADER)
    wiring.beat(NOTICED_BEATS)
    wiring.sever(HEAD, CONTROLLERS[1])
    wiring.boot(HEAD)
    wiring.assert_all_gets_through()


def test_a_leader_that_reaches_no_controller_is_not_heard_and_claims_take_no_detour():
    wiring = Wiring()
    for name in (HEAD, *CONTROLLERS[1:]):
        wiring.sever(LEADER, name)
    wiring.beat(NOTICED_BEATS)
    assert wiring.hearers(LEADER, CONTROLLER, Heartbeat(0, 1, 3)) == []
    assert wiring.hearers(HEAD, CONTROLLER, Claim(0, 1, 1, True)) == CONTROLLERS[1:]


def test_a_node_that_the_scenario_isolates_is_neither_reached_nor_a_go_between():
    wiring = Wiring()
    wiring.sever(LEADER, GATEWAYS[0])
    wiring.nodes[CONTROLLERS[1]].isolated = True
    wiring.nodes[HEAD].cut = frozenset({CONTROLLER})
    wiring.beat(NOTICED_BEATS)
    assert wiring.hearers(GATEWAYS[0], CONTROLLER, Report(4, 1, [])) == [LEADER, CONTROLLERS[2]]
    assert wiring.hearers(HEAD, CONTROLLER, HeadEndStatus(7, 0, 0)) == []
    assert wiring.hearers(LEADER, HEAD_END, COMMITTED) == []


def test_t4_on_real_connections_a_commit_and_a_status_pass_through_a_gateway():
    async def story(head_end, controller, nowhere):
        place = ControllerPlace(controller.host, controller.port, 0)
        cluster = Cluster(nowhere, nowhere, nowhere, head_end, (place,), (), secret="secret", run_id="run")
        heard, status = defaultdict(list), HeadEndStatus(7, 0, 0)
        views = {HEAD: cluster, LEADER: replace(cluster, head_end=nowhere), f"{GATEWAY} 0": cluster}
        nodes = {name: Cables(view, kind_of(name), 0, heard[name].append) for name, view in views.items()}
        async with asyncio.timeout(60), asyncio.TaskGroup() as tasks:
            running = [tasks.create_task(node.run()) for node in nodes.values()]
            while not (heard[HEAD] and heard[LEADER]):
                nodes[HEAD].send(CONTROLLER, status)
                nodes[LEADER].send(HEAD_END, COMMITTED)
                await asyncio.sleep(0.01)
            for task in running:
                task.cancel()
        assert (heard[HEAD][0], heard[LEADER][0], heard[f"{GATEWAY} 0"]) == (COMMITTED, status, [])

    far = Address("127.0.0.2", 0)
    with bind(far) as one, bind(far) as other, bind(Address(LOOPBACK, 0)) as closed:
        asyncio.run(story(*(Address(*held.getsockname()) for held in (one, other, closed))))


@pytest.mark.parametrize("cap", [DRAINING, LEAN])
def test_f24_nothing_goes_twice_to_a_gateway_whose_line_is_full(cap, monkeypatch):
    wiring, once = Wiring(), []
    monkeypatch.setattr(End, "send_once", lambda end, data: once.append(end.way))
    for said, expected in ((cap, [(HEAD, GATEWAYS[0])] * 2), (LEAN + 1, [])):
        wiring.hearers(GATEWAYS[0], HEAD_END, Report(4, 1, [], feed_cap=said))
        once.clear()
        wiring.nodes[HEAD].send(GATEWAY, Claim(0, 7, 1, stands=False))
        wiring.nodes[HEAD].beat()  # The claim stands for this one.
        wiring.nodes[HEAD].beat()
        assert once == expected


def test_f40_reports_still_go_round_a_cut_once_it_is_on_record():
    wiring = Wiring()
    wiring.sever(HEAD, GATEWAYS[0])
    wiring.nodes[HEAD].cut = frozenset({GATEWAYS[0]})
    wiring.beat(NOTICED_BEATS)
    assert wiring.hearers(GATEWAYS[0], HEAD_END, Report(4, 1, [])) == [HEAD]


def _gateways(count):
    return [f"{GATEWAY} {number}" for number in range(count)]


def test_t2056_a_lost_controller_costs_each_gateway_the_views_of_few_others():
    wiring = Wiring(_gateways(40))
    for name in wiring.nodes:
        wiring.sever(LEADER, name)
    told = set()
    routes = wiring.nodes["gateway 39"]._routes
    routes.hear = lambda peer, beat, hear=routes.hear: (told.update(beat.views), hear(peer, beat))
    wiring.beat(2 * NOTICED_BEATS)
    assert len(told) < 8
    assert wiring.nodes["gateway 39"].reached == wiring.nodes.keys() - {LEADER}
    assert not any(node._detours for node in wiring.nodes.values())


def _many_on_the_air(count, **options):
    wiring = Wiring(_gateways(count), **options)
    for name in _gateways(count):
        wiring.nodes[name].stop_counting_gateways()
        wiring.nodes[name].set_slow(True)
    wiring.beat(NOTICED_BEATS)
    return wiring


def test_t2056_no_gateway_on_the_air_is_told_that_another_has_come():
    wiring = _many_on_the_air(20, near=True)
    wiring.ways_used.clear()
    wiring.boot("gateway 99")
    assert {name for way in wiring.ways_used for name in way} == {HEAD, *CONTROLLERS, "gateway 99"}
    assert wiring.nodes["gateway 99"].reached == wiring.nodes.keys()


@pytest.mark.parametrize("seed", range(12))
def test_a_report_of_one_among_many_finds_any_way_that_there_is(seed):
    chance, wiring, gateways = random.Random(seed), _many_on_the_air(8), _gateways(8)
    cables = [
        *itertools.combinations([HEAD, *CONTROLLERS], 2),
        *itertools.product([HEAD, *CONTROLLERS], gateways),
    ]
    for _ in range(3):
        working, wiring.cut = chance.sample(cables, chance.randint(9, 18)), set()
        for pair in set(cables) - set(working):
            wiring.sever(*pair)
        wiring.beat(SLOW_MISSED_BEATS + 3 * NOTICED_BEATS)
        joined = {HEAD}
        for _ in cables:
            joined |= {name for pair in working if joined.intersection(pair) for name in pair}
        heard = {name for name in gateways if wiring.hearers(name, HEAD_END, Report(4, 1, [])) == [HEAD]}
        assert heard == joined.intersection(gateways)


def test_t2056_a_gateway_learns_of_the_one_among_many_that_leads_to_the_head_end():
    wiring = _many_on_the_air(20)
    for name in wiring.nodes.keys() - {"gateway 13"}:
        wiring.sever(HEAD, name)
    wiring.beat(SLOW_MISSED_BEATS + NOTICED_BEATS)
    assert wiring.hearers("gateway 5", HEAD_END, Report(5, 1, [])) == [HEAD]


def test_t2056_cables_on_one_machine_come_to_rest():
    wiring = Wiring(near=True)
    wiring.carried_bytes = 0
    wiring.beat(3)
    assert not wiring.carried_bytes
    assert all(node._routes.is_at_rest for node in wiring.nodes.values())


@pytest.mark.parametrize("needs_all", [True, False])
def test_only_a_gateway_of_0_5_0_is_told_the_views_of_all_the_others(needs_all):
    routes = Routes(HEAD)
    for name in GATEWAYS:
        routes.connect(name, near=False)
        routes.hear(name, Beat({name: View(1, frozenset({HEAD}))}, needs_all))
    assert (GATEWAYS[1] in routes.beat()[GATEWAYS[0]].views) == needs_all


def _report_every_120_ms(wiring, times):
    for frame in range(times):
        wiring.nodes["gateway 0"].send(CONTROLLER, Report(0, frame, []))
        wiring.beat(4)


def test_t2056_a_gateway_among_many_needs_no_beats_besides_its_reports_and_is_sent_a_fifth():
    wiring = _many_on_the_air(3)
    _report_every_120_ms(wiring, 1)
    wiring.ways_used.clear()
    _report_every_120_ms(wiring, 10)
    assert (wiring.ways_used["gateway 0", LEADER], wiring.ways_used[LEADER, "gateway 0"]) == (10, 8)
    assert wiring.ways_used[HEAD, LEADER] == 40 and not wiring.nodes["gateway 0"]._detours


@pytest.mark.parametrize("ways", [[("gateway 0", LEADER)], [("gateway 0", LEADER), (LEADER, "gateway 0")]])
def test_its_reports_too_go_round_a_cut_before_it_is_taken_for_dead(ways):
    wiring, report = _many_on_the_air(3), Report(0, 99, [])
    wiring.hearers("gateway 0", CONTROLLER, Report(0, 98, []))
    wiring.cut = set(ways)
    assert LEADER not in wiring.hearers("gateway 0", CONTROLLER, report)
    wiring.beat(int((MISSED_REPORTS + 1) * report_every_frames(4) / 100 / BEAT_S) - 1)
    assert report in wiring.heard[LEADER]


def test_a_cable_to_a_node_of_0_5_0_is_never_slow():
    routes = Routes("gateway 0")
    routes.connect(HEAD, near=False)
    routes.hear(HEAD, Beat({HEAD: View(1, frozenset({"gateway 0"}))}))
    routes.set_slow(True)
    assert all(HEAD in routes.beat() for _ in range(SLOW_MISSED_BEATS))


def test_t2056_no_way_to_a_dead_controller_is_left_through_a_gateway_that_died_with_it():
    """All the others would send every report down it, and redial twenty times a second."""
    for seed in range(40):
        chance, wiring = random.Random(seed), _many_on_the_air(8, near=True)
        dead = sorted({LEADER, *chance.sample(_gateways(8), 2)})
        live = [node for name, node in sorted(wiring.nodes.items()) if name not in dead]
        for pair in itertools.product(dead, wiring.nodes):
            wiring.sever(*pair)
        ends = [(name, node) for name in dead for node in live if name in node._peers]
        for name, node in chance.sample(ends, len(ends)):
            node._routes.disconnect(name)
            for other in chance.sample(live, chance.randint(0, 4)):
                other.beat()
                wiring.deliver()
        wiring.beat(2 * NOTICED_BEATS)
        assert not any(node._detours for node in live), seed
