"""Where and when a district falls back, from reports written by hand."""

import pytest
from msgspec.structs import replace

from lanterncast.controller import unproven
from lanterncast.controller.beliefs import Beliefs
from lanterncast.controller.unproven import Unproven
from lanterncast.model.plan import Plan, Row
from lanterncast.wire.cable import Commit, LinksFact, LinkState, Report
from tests.controller.facts import about, page
from tests.simulation.stories import sketch

#   g - a - b - c      The tree reaches b and c through a. Neither x nor c sends.
#   |`- x -'
#   `-- p - q
MESH = sketch("gabc", "gxb", "gpq")
G, A, B, C, X, P, Q = range(7)
PARENTS, SENDERS = (None, G, A, B, G, G, P), (G, A, B, P)
PLAN = Plan(1, 1, tuple(Row(parent, ((r,),) * (r in SENDERS)) for r, parent in enumerate(PARENTS)))


class Watch:
    def __init__(self, lease_frames=30):
        self.commit = Commit(PLAN, MESH.fingerprint, lease_frames, lease_frames)
        self.frame, self.beliefs, self.fed = 500, Beliefs(MESH), True
        self.unproven = Unproven(MESH, self.beliefs)
        self.after(200, *(page(MESH, relay, self.frame) for relay in range(7)))

    def after(self, frames, *facts):
        """The district, which is committed as soon as it is asked for."""
        for _ in range(frames):
            self.frame += 1
            self.beliefs.hear(self.frame, Report(G, self.frame, list(facts), fed_frame=self.frame * self.fed))
            self.beliefs.update(self.frame)
            district = self.unproven.district(self.frame, self.commit, stamping=True)
            self.commit = replace(self.commit, district=district)
        return district

    def page(self, relay, **how):
        return page(MESH, relay, self.frame, **how)

    def mend_the_plan(self):
        rows = (*PLAN.rows[:X], Row(G, ((X,),)), *PLAN.rows[X + 1 :])
        self.commit = replace(self.commit, plan=Plan(2, 1, rows))


def test_relays_that_stay_stranded_fall_back_and_nobody_else():
    watch = Watch()
    assert watch.after(50, watch.page(A, lost=[B])) == set()
    assert watch.after(100) == {B, C}


@pytest.mark.parametrize(("many", "failures", "district"), [(2, 2, {B, C}), (2, 1, set()), (3, 2, set())])
def test_several_failures_that_strand_many_get_no_time_for_a_repair(many, failures, district, monkeypatch):
    monkeypatch.setattr(unproven, "BLIND_RELAYS", many)
    watch = Watch()
    assert watch.after(1, *(watch.page(A, lost=[B]), watch.page(P, lost=[Q]))[:failures]) == district


def test_a_repair_in_time_needs_none_even_if_nobody_went_dark_for_long_enough_to_say_so():
    watch = Watch()
    watch.after(10, watch.page(A, lost=[B]))
    watch.mend_the_plan()
    assert not any(watch.after(1) for _ in range(400))


def test_a_failure_that_a_repair_uncovers_is_timed_from_the_first():
    watch = Watch()
    watch.after(10, watch.page(A, lost=[B]))
    watch.mend_the_plan()
    watch.after(110)
    watch.commit = replace(watch.commit, plan=replace(PLAN, epoch=3))
    assert watch.after(1) == {B, C}


def test_where_the_lease_leaves_no_time_for_a_repair_first_it_comes_at_once():
    watch = Watch(lease_frames=200)
    assert watch.after(1, watch.page(A, lost=[B])) == {B, C}


def test_darkness_that_nothing_explains_gets_it_at_once_and_darkness_that_a_repair_will_end_does_not():
    watch = Watch()
    assert watch.after(1, watch.page(Q, dark=True)) == {Q}
    watch = Watch()
    watch.after(10, watch.page(A, lost=[B]))
    watch.mend_the_plan()
    watch.after(30)
    assert watch.after(40, watch.page(C, dark=True)) == set()


def test_a_relay_that_says_it_is_dark_takes_those_behind_it_along_until_all_report_video():
    watch = Watch()
    assert watch.after(120, watch.page(B, dark=True)) == {B, C}
    assert watch.after(20, watch.page(B)) == {B, C}
    assert watch.after(40) == {B, C}
    assert watch.after(2, watch.page(C)) == set()


def test_video_from_a_relay_that_has_not_judged_its_links_does_not_lift_it():
    watch = Watch()
    watch.after(120, watch.page(Q, dark=True))
    assert watch.after(20, LinksFact(Q, watch.frame, 0, (None,), False)) == {Q}
    assert watch.after(2, watch.page(Q)) == set()


def test_everybody_is_unproven_again_after_the_gateways_have_been_silent():
    watch = Watch()
    assert not watch.unproven.waiting
    watch.frame += 100
    watch.after(5, watch.page(G))
    assert watch.unproven.waiting == {A, B, C, X, P, Q}


def test_darkness_counts_only_while_there_is_video_to_be_had():
    watch = Watch()
    watch.fed = False
    watch.after(35)
    assert watch.after(300, watch.page(Q, dark=True)) == set()
    watch.fed = True
    assert watch.after(50) == set()
    assert watch.after(100) == {Q}


def test_a_relay_that_nothing_can_serve_is_given_up_until_it_has_had_video():
    watch = Watch()
    assert watch.after(120, watch.page(Q, dark=True)) == {Q}
    watch.after(900)
    assert not any(watch.after(100, watch.page(Q, dark=True)) for _ in range(30))
    watch.after(5, watch.page(Q))
    assert watch.after(120, watch.page(Q, dark=True)) == {Q}


def test_a_relay_that_the_plan_serves_only_over_an_unusable_link_is_stranded():
    watch = Watch()
    watch.after(1, about(MESH, B, A, watch.frame, LinkState(0.5, 1000)))
    assert watch.unproven.anyone_stranded


def test_a_relay_behind_an_unusable_link_costs_nobody_a_layer():
    watch = Watch()
    lossy = LinkState(0.5, 1000)
    facts = about(MESH, P, Q, watch.frame, lossy), LinksFact(Q, watch.frame, 0, (lossy,), True)
    assert not any(watch.after(1, *facts) for _ in range(400))


def test_a_city_that_is_mostly_behind_unusable_links_falls_back_while_that_lasts():
    watch = Watch()
    lossy = LinksFact(G, watch.frame, 0, (LinkState(0.5, 1000),) * 3, False)
    assert watch.after(2000, lossy) == {A, B, C, X, P, Q}
    assert watch.after(300, watch.page(G)) == set()
