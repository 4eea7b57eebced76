import random
from pathlib import Path

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from lanterncast.emulator.simulation.costs import JOB_S
from lanterncast.model.mesh import Radio, link
from lanterncast.model.score import score, stranded
from lanterncast.nodes.controller.effects import Head, StoreRead
from lanterncast.nodes.controller.jobs import run_job, vet
from lanterncast.protocol.messages.cable import AskFact, Commit, HeadEndStatus, Light, LinksFact, LinkState
from lanterncast.tools.maps.generate import generate_city
from tests.controller.control_room import GRID, ControlRoom
from tests.controller.facts import CLEAR, DOWN, about, page
from tests.simulation.stories import sketch

REPAIR_FRAMES = GRID.radio.frames(JOB_S["repair"][0]) + 8
"""What the simulator charges for any repair, and a few frames more."""


def settled(**how):
    room = ControlRoom(**how)
    room.light_up()
    return room


def test_one_controller_commits_the_first_plan_while_the_air_is_held():
    room = ControlRoom()
    assert room.frame == 0
    assert [commit.plan.epoch for commit in room.commits] == [1]
    assert len(room.leaders()) == 1
    assert room.head_end.epoch == 1


def test_a_lone_controller_leads():
    assert ControlRoom(count=1).head_end.epoch == 1


def test_a_healthy_leader_keeps_the_lead():
    room = settled()
    term = room.head.term
    room.wait(1000)
    assert room.head.term == term


def test_a_cut_link_is_planned_round_within_a_few_frames():
    room = settled()
    child, parent = room.cut_a_tree_link()
    room.wait(REPAIR_FRAMES)
    assert room.newest.plan.rows[child].parent not in (parent, None)
    assert room.newest.down_links == {link(child, parent)}
    assert room.head_end.epoch == room.newest.plan.epoch


def test_links_that_come_back_one_by_one_are_planned_for_together():
    room = settled()
    lost = [(other, 0) for other in GRID.neighbours[0]]
    room.facts += [about(GRID, a, b, room.frame, DOWN) for a, b in lost]
    room.wait(300)
    room.jobs.clear()
    for a, b in lost[:3]:
        room.facts.append(about(GRID, a, b, room.frame, CLEAR))
        room.wait(8)
    room.wait(15)
    assert [len(job.conditions.down_links) for _, job in room.jobs if job.kind == "repair"] == [len(lost) - 3]


def test_a_repair_does_not_wait_for_the_head_end_to_take_the_one_before():
    room = settled()
    room.head_end_listens = False
    for _ in range(2):
        child, parent = room.cut_a_tree_link()
        room.wait(REPAIR_FRAMES)
        assert room.newest.plan.rows[child].parent != parent


@pytest.mark.parametrize("fault", ["kill", "pause", "isolate"])
@pytest.mark.parametrize("seed", range(3))
def test_a_failure_reported_as_the_leader_fails_is_repaired_by_the_next(fault, seed):
    room = settled(seed=seed)
    room.do(fault, "leader")
    child, parent = room.cut_a_tree_link()
    room.wait(70)
    assert room.newest.plan.rows[child].parent != parent


def test_a_new_leader_repairs_at_once_though_some_relay_has_never_been_heard():
    room = ControlRoom()
    room.wait(100)
    room.do("kill", "leader")
    a, b = next(pair for pair in GRID.links if not stranded(GRID, room.newest.plan, {pair}))
    room.facts.append(about(GRID, a, b, room.frame, DOWN))
    room.jobs.clear()
    room.wait(25)
    assert room.jobs[0][1].conditions.down_links == {(a, b)}


@pytest.mark.parametrize(("away", "back"), [("kill", "restart"), ("pause", "resume"), ("isolate", "rejoin")])
@pytest.mark.parametrize("who", ["leader", "follower"])
def test_a_controller_that_comes_back_leaves_the_leader_alone(away, back, who):
    room = settled()
    room.do(away, who)
    room.wait(230)
    term, leader = room.head.term, room.head.leader
    room.do(back, "all")
    room.wait(400)
    assert (room.head.term, room.leaders()) == (term, [leader])


@pytest.mark.parametrize("frames_into_the_repair", range(10))
def test_a_leader_paused_in_the_middle_of_a_repair_commits_nothing_stale(frames_into_the_repair):
    room = settled()
    room.cut_a_tree_link()
    room.wait(frames_into_the_repair)
    room.do("pause", "leader")
    room.wait(100)
    child, parent = room.cut_a_tree_link()
    room.wait(30)
    room.do("resume", "all")
    room.wait(100)
    assert [commit.plan.epoch for commit in room.commits] == list(range(1, 2 * len(room.commits), 2))
    assert room.newest.plan.rows[child].parent != parent


def test_a_leader_that_hears_the_gateways_but_not_the_store_makes_way():
    room = settled()
    room.store.connect(room.head.leader, False)
    child, parent = room.cut_a_tree_link()
    room.wait(90)
    assert room.newest.plan.rows[child].parent != parent


@pytest.mark.parametrize("seed", range(6))
def test_a_repair_that_timed_out_with_no_majority_is_committed_once_when_it_returns(seed):
    room = settled(seed=seed)
    room.do("pause", "follower", "follower")
    before = len(room.commits)
    child, parent = room.cut_a_tree_link()
    room.wait(150)
    assert len(room.commits) == before
    room.do("resume", "all")
    room.wait(100)
    assert room.commits[before].plan.rows[child].parent != parent
    assert [commit.plan.epoch for commit in room.commits] == list(range(1, 2 * len(room.commits), 2))


def test_the_newest_commit_is_sent_until_the_head_end_shows_it():
    room = settled()
    room.head_end_listens = False
    room.cut_a_tree_link()
    room.wait(50)
    room.head_end_listens = True
    room.wait(20)
    assert room.head_end.epoch == room.newest.plan.epoch
    told = len(room.told)
    room.wait(20)
    assert len(room.told) == told


def test_a_restarted_head_end_hears_nothing_until_a_swap_has_proved_the_newest_epoch():
    room = settled()
    room.do("pause", "follower", "follower")
    room.head_end, room.told = HeadEndStatus(nonce=2, epoch=0, start=0), []
    room.wait(200)
    assert room.told == []
    room.do("resume", "all")
    room.wait(100)
    assert room.told[0].nonce == 2
    assert room.head_end.epoch == room.newest.plan.epoch


def test_a_restarted_cluster_resumes_its_plan_and_forgets_a_failure_once_the_link_is_heard():
    before = settled()
    before.cut_a_tree_link()
    before.wait(20)
    room = ControlRoom(stored=before.store.contents, run_id="the next run")
    assert room.told[0].commit.plan == replace(before.newest.plan, epoch=before.newest.plan.epoch + 2)
    room.light_up()
    assert all(job.kind != "first" for _, job in room.jobs)
    assert room.jobs[-1][1].conditions.down_links == set()


def test_a_stored_plan_for_another_mesh_is_replaced_under_the_next_epoch():
    before, other = settled(), generate_city(20, seed=2)
    room = ControlRoom(other, stored=before.store.contents, run_id="the next run")
    assert room.commits[0].plan.epoch == before.newest.plan.epoch + 2
    assert {message.commit.mesh_fingerprint for message in room.told} == {other.fingerprint}


def test_nothing_is_committed_behind_an_epoch_that_the_head_end_already_runs():
    room = settled()
    before = len(room.commits)
    room.head_end = HeadEndStatus(nonce=1, epoch=50, start=0)
    room.wait(10)
    room.cut_a_tree_link()
    room.wait(50)
    epochs = [commit.plan.epoch for commit in room.commits[before:]]
    assert epochs and min(epochs) > 51


def test_a_leader_with_no_memory_does_not_plan_over_a_link_that_the_last_one_avoided():
    room = settled()
    child, parent = room.cut_a_tree_link()
    room.wait(20)
    room.do("kill", "all")
    room.do("restart", "all")
    room.wait(400)
    assert room.jobs[-1][0] > 250
    assert room.jobs[-1][1].conditions.down_links == {link(child, parent)}


def test_nothing_is_improved_while_links_keep_changing():
    """It is a relay's last link, since one that can be done without is left out while it flaps."""
    room = settled()
    a, b = GRID.links[-1]
    room.facts += [about(GRID, near, b, room.frame, DOWN) for near in GRID.neighbours[b] if near != a]
    room.wait(400)
    began = room.frame
    for flap in range(10):
        room.facts.append(about(GRID, a, b, room.frame, (DOWN, CLEAR)[flap % 2]))
        room.wait(20)
    assert {job.kind for frame, job in room.jobs if frame > began + 1} == {"repair"}


def test_what_a_failure_took_is_sought_back_within_half_a_second():
    room = settled()
    room.wait(3000)
    room.jobs.clear()
    a, b = next(pair for pair in GRID.links if not stranded(GRID, room.newest.plan, {pair}))
    room.facts.append(about(GRID, a, b, room.frame, DOWN))
    room.wait(50)
    assert [job.kind for _, job in room.jobs][:2] == ["repair", "search"]


def test_nothing_but_its_end_is_committed_during_a_rescue():
    room = settled()
    room.wait(300)
    before, rescue = len(room.commits), room.newest.plan.epoch + 1
    room.head_end = replace(room.head_end, rescue=rescue, rescue_start=room.frame)
    for first in (0, 10, 20):
        child, parent = room.cut_a_tree_link(first)
        room.wait(10)
    assert len(room.commits) == before
    room.wait(40)
    assert (room.commits[before].ends_rescue, len(room.commits[before].down_links)) == (rescue, 3)
    assert room.commits[before].plan.rows[child].parent != parent


@pytest.mark.parametrize("strands", [False, True])
def test_if_the_repair_that_would_end_a_rescue_fails_the_old_plan_does_unless_it_strands_somebody(strands):
    room = settled(method="greedy-backbone")
    room.planner, plan = lambda *asked: 1 / 0, room.newest.plan
    sends = [bool(row.slots) for row in plan.rows]
    relay = next(
        r for r, near in enumerate(GRID.neighbours) if not any((sends[r], all(sends[n] for n in near)))
    )
    room.facts += [
        about(GRID, relay, n, room.frame, DOWN) for n in GRID.neighbours[relay] if sends[n] and strands
    ]
    room.head_end = replace(room.head_end, rescue=plan.epoch + 1, rescue_start=room.frame)
    room.wait(300)
    assert (room.newest.plan.rows, room.newest.ends_rescue) == (plan.rows, (plan.epoch + 1) * (not strands))
    assert sum(job.ends_rescue for _, job in room.jobs) == (3 if strands else 1)
    room.planner = run_job
    room.wait(120)
    assert room.newest.ends_rescue == room.head_end.rescue


def test_a_leader_that_alone_cannot_hear_the_head_end_makes_way(monkeypatch):
    room = settled()
    deaf = room.controllers[room.head.leader]
    step = deaf.step
    monkeypatch.setattr(
        deaf, "step", lambda at, news: [] if isinstance(news, HeadEndStatus) else step(at, news)
    )
    room.head_end = HeadEndStatus(nonce=2, epoch=0, start=0)
    room.wait(100)
    assert room.head_end.epoch == room.newest.plan.epoch
    term = room.head.term
    room.wait(300)
    assert (room.head.term, deaf.leading) == (term, False)


def test_while_a_relay_is_relighting_no_improvement_overtakes_its_table():
    """A repair may. If that keeps a relay dark, the rescue lights it, and nothing overtakes that."""
    room = settled()
    room.wait(300)
    room.planner = lambda *asked: replace(run_job(*asked), lease_frames=room.newest.lease_frames + 1)
    before, relay = len(room.commits), GRID.access_points[-1].relay
    for layers in (1, 5, 1, 5, 1, 5):
        asks = tuple(15 * (layer == layers) for layer in range(1, 6))
        room.facts += [page(GRID, relay, room.frame, dark=Light.BLANK), AskFact(relay, room.frame, asks, 9)]
        room.wait(40)
    assert len(room.commits) == before
    room.facts.append(page(GRID, relay, room.frame))
    room.wait(80)
    assert len(room.commits) > before


def test_nothing_is_improved_until_the_relays_have_been_heard_from():
    room = ControlRoom()
    for relay in range(len(GRID.relays) - 1):  # The news of a slow relighting keeps coming.
        room.facts.append(page(GRID, relay, room.frame))
        room.wait(8)
    assert "improve" not in {job.kind for _, job in room.jobs}
    room.light_up()
    assert "improve" in {job.kind for _, job in room.jobs}


def test_improvements_that_find_nothing_grow_rare():
    room = settled(mesh=generate_city(36, seed=1, shape="grid", radio=Radio(slots=240)))
    room.wait(6000)
    assert 1 <= sum(frame > 3000 for frame, _ in room.jobs) <= 4


def test_losses_that_keep_being_reported_are_planned_for_as_they_begin_and_then_seldom():
    room, chance = settled(), random.Random(1)
    room.jobs.clear()
    for _ in range(1500):
        relay = chance.randrange(len(GRID.relays))
        links = tuple(LinkState(chance.uniform(0.01, 0.1), 300) for _ in GRID.neighbours[relay])
        room.facts.append(LinksFact(relay, room.frame, 0, links, False))
        room.wait(1)
    repairs = {frame: job for frame, job in room.jobs if job.kind == "repair"}
    assert 1 <= len(repairs) <= 8 and sum(frame > 300 for frame in repairs) <= 3
    assert len(repairs[max(repairs)].conditions.losses) == len(GRID.links)


@pytest.mark.parametrize("loss", [0, 0.03])
def test_layers_that_a_search_brings_get_a_keyframe_of_their_own(loss):
    room = settled()
    for relay, near in enumerate(GRID.neighbours):
        room.facts.append(LinksFact(relay, room.frame, 0, (LinkState(loss, 3000),) * len(near), False))
    room.wait(300)

    def gaining(mesh, job, options):
        done = vet(mesh, job, job.plan)
        return replace(done, lease_frames=done.lease_frames + len(room.jobs), gains=True)

    room.planner, before = gaining, len(room.commits)
    room.wait(600)
    assert {commit.keyframe for commit in room.commits[before:]} == {True}


def test_losses_do_not_wait_for_a_relay_that_they_keep_dark():
    room = settled()
    room.wait(300)
    for loss in (0.05, 0.15):
        links = tuple(LinkState(loss, 300) for _ in GRID.neighbours[7])
        room.facts.append(LinksFact(7, room.frame, 0, links, Light.OVERDUE))
        room.wait(70)
    assert max(rate for _, rate in room.jobs[-1][1].conditions.losses) == 0.15


def test_a_repair_that_fails_is_not_tried_again_but_whoever_it_left_dark_calls_for_the_rescue(caplog):
    room = settled(method="greedy-backbone")
    room.planner = lambda mesh, job, options: 1 / 0 if job.kind == "repair" else run_job(mesh, job, options)
    sends = [bool(row.slots) for row in room.newest.plan.rows]
    relay = next(
        r for r, near in enumerate(GRID.neighbours) if not sends[r] and not all(sends[n] for n in near)
    )
    room.facts += [about(GRID, relay, n, room.frame, DOWN) for n in GRID.neighbours[relay] if sends[n]]
    room.jobs.clear()
    room.wait(200)
    assert [job.kind for _, job in room.jobs].count("repair") == 1
    assert "ZeroDivisionError" in caplog.text
    assert room.alarms == []
    room.facts.append(LinksFact(relay, room.frame, 0, (), Light.OVERDUE))
    room.wait(3)
    assert room.alarms


def test_another_meshs_lease_is_not_waited_out():
    stored = settled().store.contents
    stored = replace(stored, commit=replace(stored.commit, lease_frames=500, longest_lease_frames=500))
    first = ControlRoom(generate_city(20, seed=2), stored=stored, run_id="the next run").commits[0]
    assert first.longest_lease_frames == max(first.lease_frames, first.rescue_lease_frames) < 500


def test_a_raise_is_planned_for_at_once_however_long_the_plan_has_been_idle():
    room = settled()
    room.planner = lambda *asked: replace(run_job(*asked), received=(1,) * len(GRID.relays))
    room.wait(3000)
    room.jobs.clear()
    room.facts.append(AskFact(GRID.access_points[0].relay, room.frame, (0, 15, 0, 0, 0), 9))
    room.wait(25)
    assert [job.kind for _, job in room.jobs if job.kind != "search"] == ["improve"]


def test_a_relay_that_an_improvement_cost_a_layer_is_spared_for_a_minute():
    room = settled()
    room.wait(1000)

    def takes_a_layer(mesh, job, options):
        done = run_job(mesh, job, options)
        if job.kind == "search":
            return done
        room.planner = run_job
        return replace(done, lease_frames=room.newest.lease_frames + 1, losers=frozenset({7}))

    room.planner = takes_a_layer
    room.wait(9000)
    spared = [frame for frame, job in room.jobs if 7 in job.spared]
    assert 5000 < spared[-1] - spared[0] < 6000
    assert room.jobs[-1][1].spared == set()


def test_a_city_that_release_0_1_left_on_the_base_layer_gets_its_layers_back():
    packed = Path(__file__).with_name("released-lifeboat.msgpack").read_bytes()
    commit = msgpack.decode(packed, type=Commit)
    room = settled(stored=StoreRead(5, Head("an earlier run", 1, 0, 2), commit))
    assert room.told[0].commit.plan.epoch == 3  # Its turns are not those that relays are installed with.
    room.wait(300)
    assert score(GRID, commit.plan).floor == 1
    assert score(GRID, room.newest.plan).floor >= 4


def test_an_even_epoch_that_release_0_2_stored_runs_again_as_the_next_odd_one():
    commit = msgpack.decode(Path(__file__).with_name("released-0.2.0.msgpack").read_bytes(), type=Commit)
    room = ControlRoom(stored=StoreRead(5, Head("an earlier run", 1, 0, 2), commit))
    assert (commit.plan.epoch, room.told[0].commit.plan) == (2, replace(commit.plan, epoch=3))
    assert room.told[0].commit.rescue_lease_frames > 0
    assert all(job.kind != "first" for _, job in room.jobs)


@pytest.mark.parametrize(("unheard", "improves"), [(20, False), (2, True)])
def test_improvements_wait_while_a_city_lights_up_but_not_for_its_last_few_reports(unheard, improves):
    mesh = generate_city(120, seed=1, shape="grid")
    room = ControlRoom(mesh)

    def gaining(mesh, job, options):
        done = vet(mesh, job, job.plan)
        return replace(done, lease_frames=done.lease_frames + len(room.jobs) * (job.kind == "improve"))

    room.facts += [page(mesh, relay, room.frame) for relay in range(unheard, len(mesh.relays))]
    room.planner, before = gaining, len(room.commits)
    room.wait(90)
    assert (len(room.commits) > before) == improves


def test_f26_a_plan_for_a_city_that_loss_has_cut_off_is_never_gone_back_to():
    """It gives the few who are left all that they ask, and everyone else what airtime is spare."""
    room = settled()
    calm_mbps = score(GRID, room.newest.plan).floor_mbps

    def lose(rate, links):
        ways = [way for pair in links for way in (pair, pair[::-1])]
        room.facts += [about(GRID, *way, room.frame, LinkState(rate, 5000)) for way in ways]
        room.wait(200)

    lose(0.3, GRID.links[::2])
    lose(0.3, GRID.links)
    room.cut_a_tree_link()
    room.wait(200)
    assert (stormy_mbps := score(GRID, room.newest.plan).floor_mbps) < calm_mbps
    room.jobs.clear()
    lose(0, GRID.links[::2])
    offered = [job.earlier for _, job in room.jobs if job.earlier]
    assert offered and all(score(GRID, plan).floor_mbps > stormy_mbps for plan in offered)


def test_f32_a_repair_is_dropped_if_later_news_shows_that_it_would_darken_many():
    """It moves the district behind b to its other way in, which is reported cut while it is planned."""
    mesh = sketch("gabcdefh", "gxb", "gpq", "gq")
    a, b, x, p, q = 1, 2, 8, 9, 10
    room = settled(mesh=mesh, method="greedy-backbone")
    way_in = room.newest.plan.rows[b].parent

    def by_the_other_way(mesh, job, options):
        room.planner = run_job
        room.facts.append(about(mesh, a + x - way_in, b, room.frame, DOWN))
        conditions = replace(job.conditions, down_links=job.conditions.down_links | {link(way_in, b)})
        done = run_job(mesh, replace(job, conditions=conditions), options)
        rows = (replace(row, slots=()) if r == way_in else row for r, row in enumerate(done.plan.rows))
        return replace(done, job=job, plan=replace(done.plan, rows=tuple(rows)))

    room.planner = by_the_other_way
    room.facts.append(about(mesh, q, 0, room.frame, DOWN))
    room.wait(50)
    assert {commit.plan.rows[b].parent for commit in room.commits} == {way_in}
    assert room.newest.plan.rows[q].parent == p
