import pytest

from lanterncast.maps.generate import generate_city
from lanterncast.model.mesh import Radio, link
from lanterncast.wire.cable import HeadEndStatus, LinkFact
from tests.controller.control_room import GRID, ControlRoom


def settled(**how):
    room = ControlRoom(**how)
    room.wait(100)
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
    room.wait(12)
    assert room.newest.plan.rows[child].parent not in (parent, None)
    assert room.newest.down_links == {link(child, parent)}
    assert room.head_end.epoch == room.newest.plan.epoch


def test_links_that_come_back_one_by_one_are_planned_for_together():
    room = settled()
    lost = [(other, 0) for other in GRID.neighbours[0]]
    room.facts += [LinkFact(a, room.frame, b, b, (), ()) for a, b in lost]
    room.wait(30)
    room.jobs.clear()
    for a, b in lost[:3]:
        room.facts.append(LinkFact(a, room.frame, b, b, (b,), ()))
        room.wait(8)
    room.wait(15)
    assert [len(job.conditions.down_links) for _, job in room.jobs if job.kind == "repair"] == [len(lost) - 3]


def test_a_repair_does_not_wait_for_the_head_end_to_take_the_one_before():
    room = settled()
    room.head_end_listens = False
    for _ in range(2):
        child, parent = room.cut_a_tree_link()
        room.wait(12)
        assert room.newest.plan.rows[child].parent != parent


@pytest.mark.parametrize("fault", ["kill", "pause", "isolate"])
@pytest.mark.parametrize("seed", range(3))
def test_a_failure_reported_as_the_leader_fails_is_repaired_by_the_next(fault, seed):
    room = settled(seed=seed)
    room.do(fault, "leader")
    child, parent = room.cut_a_tree_link()
    room.wait(70)
    assert room.newest.plan.rows[child].parent != parent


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
    assert [commit.plan.epoch for commit in room.commits] == list(range(1, len(room.commits) + 1))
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
    assert [commit.plan.epoch for commit in room.commits] == list(range(1, len(room.commits) + 1))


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


def test_a_restarted_cluster_resumes_its_plan_and_forgets_its_failures():
    before = settled()
    before.cut_a_tree_link()
    before.wait(20)
    room = ControlRoom(stored=before.store.contents, run_id="the next run")
    assert room.told[0].commit == before.newest
    assert all(job.kind != "first" and not job.conditions.down_links for _, job in room.jobs)


def test_a_stored_plan_for_another_mesh_is_replaced_under_the_next_epoch():
    before, other = settled(), generate_city(20, seed=2)
    room = ControlRoom(other, stored=before.store.contents, run_id="the next run")
    assert room.commits[0].plan.epoch == before.newest.plan.epoch + 1
    assert {message.commit.mesh_fingerprint for message in room.told} == {other.fingerprint}


def test_nothing_is_committed_behind_an_epoch_that_the_head_end_already_runs():
    room = settled()
    room.head_end = HeadEndStatus(nonce=1, epoch=50, start=0)
    room.wait(10)
    before = len(room.commits)
    room.cut_a_tree_link()
    room.wait(50)
    assert len(room.commits) == before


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
    room = settled()
    a, b = GRID.links[-1]
    began = room.frame
    for flap in range(10):
        room.facts.append(LinkFact(a, room.frame, b, b, (b,) * (flap % 2), ()))
        room.wait(20)
    assert {job.kind for frame, job in room.jobs if frame > began + 1} == {"repair"}


@pytest.mark.parametrize(("layers_lost", "improves"), [(0, False), (1, True)])
def test_only_a_failure_that_costs_the_floor_is_followed_by_an_improvement_at_once(layers_lost, improves):
    room = settled()
    room.layers_lost = layers_lost
    room.cut_a_tree_link()
    room.wait(10)
    room.jobs.clear()
    room.wait(250)
    assert any(job.kind == "improve" for _, job in room.jobs) == improves
    room.wait(100)
    assert any(job.kind == "improve" for _, job in room.jobs)


def test_improvements_that_find_nothing_grow_rare():
    room = settled(mesh=generate_city(36, seed=1, shape="grid", radio=Radio(slots=240)))
    room.wait(6000)
    assert 1 <= sum(frame > 3000 for frame, _ in room.jobs) <= 4
