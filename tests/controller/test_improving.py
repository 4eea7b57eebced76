"""When the leader searches, and what becomes of what it finds. The test stands in for the planner."""

from msgspec.structs import replace

from lanterncast.model.plan import Conditions, Plan
from lanterncast.nodes.controller.effects import PlanDone, PlanJob
from lanterncast.nodes.controller.improving import RAISE_WAIT_S, Improving
from lanterncast.planner.local.climb import STYLES
from lanterncast.protocol.messages.cable import Commit
from tests.controller.control_room import GRID

CALM = Conditions.of(GRID)
ONE, SEVERAL = GRID.links_at([14]), GRID.links_at([8, 27])
SERVED = (5,) * len(GRID.relays)
REPAIR = PlanJob("repair", None, CALM, 0)


class Leader:
    def __init__(self, floor_mbps=4.0):
        self.improving, self.frame, self.conditions, self.epoch = Improving(GRID), 0, CALM, 1
        self.commit(floor_mbps)

    def commit(self, floor_mbps):
        self.epoch += 2
        down_links = self.conditions.down_links
        self.newest = Commit(Plan(self.epoch, 1, ()), "", 1, 1, down_links=down_links, floor_mbps=floor_mbps)
        self.improving.remember(self.newest)

    def lose(self, links):
        """Returns the other start that the repair is given."""
        self.conditions = replace(CALM, down_links=frozenset(links))
        self.improving.disturbed(self.frame)
        return self.improving.start_for_repair(self.frame, self.newest, self.conditions)

    def job(self, mending=False, busy=()):
        newest, now = self.newest, self.conditions
        return self.improving.job(self.frame, newest, now, SERVED, set(busy), 0, mending=mending)

    def finish(self, job, floor_mbps=None):
        """With a rate, the job has found a new plan."""
        plan = replace(job.plan, cycle_frames=2) if floor_mbps else job.plan
        self.frame += 20
        done = PlanDone(job, plan, 1, SERVED, floor_mbps or self.newest.floor_mbps, False)
        self.improving.finished(self.frame, done)
        return plan

    def searches(self, frames):
        """Those that begin within so many frames, if nothing is found."""
        end, jobs = self.frame + frames, []
        while self.frame < end:
            self.frame += 1
            if job := self.job():
                jobs.append(job)
                self.finish(job)
        return [job for job in jobs if job.kind == "search"]


def test_every_style_is_tried_at_once_and_searches_then_grow_rarer_but_never_end():
    leader = Leader()
    assert {job.style for job in leader.searches(300)} == set(range(len(STYLES)))
    early, _, late = (len(leader.searches(6000)) for _ in range(3))
    assert 0 < 2 * late < early


def test_nothing_is_searched_for_while_everybody_has_everything():
    assert not Leader(floor_mbps=6.0).searches(3000)


def test_after_a_single_failure_the_search_waits_for_the_repair_and_for_a_while_takes_no_layer():
    leader = Leader()
    leader.searches(3000)
    assert leader.lose(ONE) is None
    assert leader.job(mending=True) is None
    leader.improving.proposed(leader.frame, PlanDone(REPAIR, leader.newest.plan, 1, SERVED, 3.6, False))
    jobs = leader.searches(600)
    assert (jobs[0].style, jobs[0].lossless, jobs[-1].lossless) == (0, True, False)


def test_while_several_failures_are_mended_only_the_search_runs_and_the_next_repair_starts_from_its_find():
    leader = Leader()
    leader.lose(SEVERAL)
    job = leader.job(mending=True)
    assert job.kind == "search"
    assert leader.job(mending=True, busy=["search"]) is None
    leader.finish(replace(job, kind="repair"), 2.0)
    found = leader.finish(job, 4.0)
    assert leader.lose(SEVERAL | ONE) is found
    again = leader.job(mending=True)
    assert (again.earlier, again.lossless) == (found, False)


def test_a_find_is_brought_up_to_date_before_any_lesser_improvement_is_begun_or_committed():
    leader = Leader()
    search, improvement = leader.job(), leader.job(busy=["search"])
    assert (search.kind, improvement.kind) == ("search", "improve")
    found = leader.finish(search, 4.4)
    assert leader.improving.is_outdone(PlanDone(improvement, found, 1, SERVED, 4.0, False))
    again = leader.job()
    assert (again.kind, again.earlier, again.enough_mbps) == ("search", found, 4.4)
    assert leader.job(busy=["search"]) is None


def test_f1240_a_single_failure_voids_no_find_and_a_repair_that_nobody_waits_for_sets_out_from_it():
    leader = Leader()
    found = leader.finish(leader.job(), 4.4)
    assert leader.lose(ONE) is None
    improving, now = leader.improving, leader.conditions
    assert improving.start_for_repair(leader.frame, leader.newest, now, is_urgent=False) is found
    assert leader.job().earlier is found


def test_f1240_links_that_keep_changing_do_not_hold_the_search_to_its_first_style():
    leader, styles = Leader(), set()
    for count in range(2 * len(STYLES)):
        leader.lose(SEVERAL if count % 2 else SEVERAL | ONE)
        styles.add((job := leader.job(mending=True)).style)
        leader.finish(job)
    assert styles == set(range(len(STYLES)))


def test_f1243_a_fall_of_the_rate_is_answered_in_windows_though_an_older_search_then_misses():
    leader = Leader()
    leader.finish(leader.job())
    city_wide = leader.job()
    leader.improving.proposed(leader.frame, PlanDone(REPAIR, leader.newest.plan, 1, SERVED, 3.6, False))
    leader.commit(3.6)
    leader.finish(city_wide)
    assert (city_wide.style, leader.job().style) == (1, 0)


def beside_a_search(leader, asks, received):
    leader.frame += 10
    now = replace(CALM, asks=asks)
    return leader.improving.job(leader.frame, leader.newest, now, received, {"search"}, 0, mending=False)


def test_a_raise_is_tried_at_once_unless_many_already_go_without_that_layer():
    leader, size, two_layers = Leader(), len(CALM.asks), (2,) * len(SERVED)
    leader.conditions = replace(CALM, asks=(2,) * size)
    leader.searches(3000)
    job = beside_a_search(leader, (3,) * 10 + (2,) * (size - 10), two_layers)
    assert job.kind == "improve" and job.raises
    leader.finish(job)
    assert beside_a_search(leader, (3,) * 11 + (2,) * (size - 11), two_layers) is None
    leader.frame += GRID.radio.frames(RAISE_WAIT_S)
    assert beside_a_search(leader, (3,) * 11 + (2,) * (size - 11), two_layers).kind == "improve"


def test_f1241_a_raise_whose_improvement_was_overtaken_is_handed_to_the_next_repair():
    leader = Leader()
    leader.finish(beside_a_search(leader, (4,) * len(CALM.asks), (4,) * len(SERVED)))
    job = beside_a_search(leader, (5,) * len(CALM.asks), (4,) * len(SERVED))
    leader.finish(job)
    assert job.raises and not leader.improving.guarded(leader.frame, REPAIR).raises
    leader.improving.dropped(PlanDone(job, replace(job.plan, cycle_frames=2), 1, SERVED, 6.0, False))
    assert leader.improving.guarded(leader.frame, REPAIR).raises


def test_f1662_a_repair_that_will_void_an_improvement_serves_its_raises():
    leader = Leader()
    leader.finish(beside_a_search(leader, (4,) * len(CALM.asks), (4,) * len(SERVED)))
    job = beside_a_search(leader, (5,) * len(CALM.asks), (4,) * len(SERVED))
    assert job.raises and leader.improving.guarded(leader.frame, REPAIR).raises


def test_few_epochs_a_minute_go_to_steps_that_raise_no_rate():
    leader, chores = Leader(floor_mbps=6.0), []
    leader.finish(leader.job())
    leader.improving.disturbed(0)
    for leader.frame in range(20, 6000):
        if (job := leader.job()) and job.chores:
            chores.append(leader.frame)
            leader.improving.proposed(leader.frame, PlanDone(job, job.plan, 1, SERVED, 6.0, False))
    assert chores[1] < 100 and 4 <= len(chores) <= 6


def test_a_rescue_ends_with_the_running_plan_if_that_was_made_for_these_very_links():
    leader = Leader()
    leader.lose(SEVERAL)
    found = leader.finish(leader.job(mending=True), 4.0)
    assert leader.improving.start_for_repair(leader.frame, leader.newest, leader.conditions, True) is found
    leader.commit(3.2)
    assert leader.improving.start_for_repair(leader.frame, leader.newest, leader.conditions, True) is None


def test_a_search_goes_on_from_where_the_last_one_gave_up():
    leader = Leader()
    job = leader.job(mending=True)
    leader.improving.finished(0, PlanDone(job, job.plan, 1, SERVED, 4.0, False, lead=(1, 2, 3)))
    assert leader.job(mending=True).lead == (1, 2, 3)


def test_a_relay_that_has_lost_a_layer_is_spared_until_a_link_fails_however_lossy_links_come_and_go():
    leader, weak = Leader(), GRID.links[0]
    job = leader.job(mending=True)
    leader.improving.proposed(0, PlanDone(job, job.plan, 1, SERVED, 4.4, False, losers=frozenset({7})))
    for down_links, loss in ((frozenset({weak}), 0.3), (frozenset(), 0.2)):
        leader.conditions = replace(CALM, down_links=down_links, losses=((weak, loss),))
        assert leader.job().spared == {7}
    leader.lose(ONE)
    assert not leader.job().spared


def test_relays_that_return_are_offered_the_plan_that_had_room_for_them_not_a_richer_one_without_them():
    leader = Leader()
    intact = leader.newest.plan
    leader.lose(SEVERAL)
    leader.commit(5.2)
    leader.commit(4.8)
    leader.frame += 1000
    assert leader.lose(()) is intact


def test_while_most_of_a_district_is_still_away_a_repair_starts_from_the_last_find_not_the_intact_plan():
    leader = Leader()
    leader.lose(SEVERAL | ONE)
    leader.commit(3.2)
    found = leader.finish(leader.job(mending=True), 3.6)
    assert leader.lose(SEVERAL) is found
