"""Who gets a patch, when the rescue is called for and when it is over, from reports written by hand."""

import dataclasses

import pytest
from msgspec.structs import replace

from lanterncast.model.plan import Plan
from lanterncast.model.row import Row
from lanterncast.nodes.controller import rescue
from lanterncast.nodes.controller.beliefs import Beliefs
from lanterncast.nodes.controller.darkness import Darkness
from lanterncast.nodes.controller.installation import install
from lanterncast.nodes.controller.losses import REVIEW_S, STANDING_S
from lanterncast.nodes.controller.reach import Reach
from lanterncast.nodes.controller.rescue import Rescue
from lanterncast.protocol.messages.cable import Light, LinksFact, LinkState, Report
from tests.controller.facts import DOWN, about, page
from tests.simulation.stories import sketch

#   g - a - b - c      The tree reaches b and c through a. Neither x nor c sends.
#   |`- x -'
#   `-- p - q
MESH = sketch("gabc", "gxb", "gpq")
G, A, B, C, X, P, Q = range(7)
PARENTS, SENDERS = (None, G, A, B, G, G, P), (G, A, B, P)
PLAN = Plan(1, 1, tuple(Row(parent, ((r,),) * (r in SENDERS)) for r, parent in enumerate(PARENTS)))
LOSSY, LEASE = LinkState(0.5, 1000), 20


class Watch:
    """A rescue starts as soon as it is called for, and ends as soon as it is over."""

    def __init__(self, mesh=MESH, plan=PLAN, rescue_plan=None, *, led=False):
        self.frame, self.beliefs, self.fed, self.plan = 500, Beliefs(mesh), True, plan
        self.mesh, self.led, self.rescue, self.starts = mesh, led, None, []
        self.reach = Reach(mesh, self.beliefs, rescue_plan or install(mesh).rescue)
        self.darkness = Darkness(mesh, self.beliefs, self.reach)
        self.after(200, *(self.page(relay) for relay in range(len(mesh.relays))))

    def after(self, frames, *facts):
        """Whether a rescue is then running."""
        for _ in range(frames):
            self.frame += 1
            self.beliefs.hear(self.frame, Report(G, self.frame, list(facts), fed_frame=self.frame * self.fed))
            self.beliefs.update(self.frame)
            self.reach.update(self.frame, self.plan)
            if self.rescue:
                self.darkness.note_rescue(self.frame)
                self.rescue = None if self.rescue.is_over(self.frame) else self.rescue
            elif self.darkness.needs_rescue(self.frame, self.plan, LEASE, led=self.led):
                self.starts.append(self.frame)
                self.rescue = Rescue(self.mesh.radio, self.beliefs, self.reach, self.frame)
        return self.rescue is not None

    def page(self, relay, light=Light.LIT, **how):
        return page(self.mesh, relay, self.frame, dark=light, **how)

    def insist(self, relay, seconds):
        for _ in range(round(seconds / 0.4)):
            self.after(40, self.page(relay, Light.OVERDUE))


def test_one_failure_is_only_repaired_but_after_another_all_who_lost_their_path_are_patched():
    watch = Watch(led=True)
    watch.after(30, watch.page(A, lost=[B]))
    assert not watch.darkness.to_patch
    watch.after(1, watch.page(P, lost=[Q]))
    assert watch.darkness.begin_patch(watch.frame, LEASE) == {B, C}
    watch.after(100, watch.page(A))
    assert watch.darkness.to_patch == {B, C}
    watch.after(LEASE)
    assert (watch.darkness.to_patch, watch.starts) == (set(), [])


def test_a_patch_stays_whole_while_any_of_its_relays_is_dark():
    watch = Watch(led=True)
    watch.after(1, watch.page(A, lost=[B]), watch.page(P, lost=[Q]))
    watch.darkness.begin_patch(watch.frame, LEASE)
    watch.after(70, watch.page(A))
    watch.after(80, watch.page(C, Light.DARK))
    assert watch.darkness.to_patch == {B, C}
    watch.after(1, watch.page(C))
    assert not watch.darkness.to_patch


def test_failures_that_are_over_as_soon_as_a_relay_can_restart_call_for_no_rescue():
    watch = Watch()
    watch.darkness.many = 2
    watch.after(20, watch.page(A, lost=[B]), watch.page(P, lost=[Q]))
    watch.after(200, watch.page(A), watch.page(P))
    assert watch.starts == []


def test_an_overdue_relay_is_patched_and_rescued_only_if_that_has_not_lit_it_in_time():
    watch = Watch(led=True)
    went_dark = watch.frame - 100
    watch.insist(Q, 0.8)
    assert (watch.darkness.to_patch, watch.starts) == ({Q}, [])
    watch.insist(Q, 0.4)
    assert watch.starts[0] + LEASE - went_dark <= 220


def test_an_old_word_of_darkness_does_not_show_that_the_patch_has_failed():
    watch = Watch(led=True)
    watch.insist(Q, 0.8)
    watch.after(300)
    assert watch.starts == []


def test_many_whose_words_come_late_are_rescued_in_time_all_the_same():
    watch = Watch(led=True)
    words = [watch.page(relay, Light.DARK) for relay in (A, B, C, X)]
    watch.after(120)
    assert not watch.after(30, *words) and watch.after(15)


@pytest.mark.parametrize(("hops", "rescued"), [(20, False), (40, True)])
def test_a_district_too_deep_for_a_patch_to_cross_in_time_is_rescued_at_once(hops, rescued):
    mesh = sketch("gab", "gxb" + "".join(chr(0x100 + hop) for hop in range(hops)))
    watch = Watch(mesh, Plan(1, 1, tuple(Row(None, ((0,),) * (r != 3)) for r in range(4 + hops))), led=True)
    watch.after(50, watch.page(A, lost=[B]), watch.page(B, Light.DARK, lost=[A]))
    watch.after(1, watch.page(2 + hops, lost=[3 + hops]))
    watch.darkness.begin_patch(watch.frame, LEASE)
    assert watch.after(1) == rescued


@pytest.mark.parametrize("restarted", [False, True])
def test_an_overdue_relay_gets_its_patch_first_and_then_the_rescue_in_time(restarted):
    watch = Watch(led=True)
    watch.darkness.many = 3
    watch.after(400, watch.page(B, lost=[C] * restarted))
    watch.after(100, watch.page(B), watch.page(C, Light.BLANK if restarted else Light.LIT))
    watch.after(1, watch.page(C, Light.OVERDUE))
    watch.darkness.begin_patch(watch.frame, LEASE)
    went_dark = watch.frame - 100
    assert not watch.after(1) and C in watch.darkness.to_patch
    watch.insist(C, 1.2)
    assert watch.starts[0] + LEASE - went_dark <= 220


@pytest.mark.parametrize(("rebooted", "frames", "rescued"), [(4, 45, True), (4, 20, False), (3, 90, False)])
def test_most_of_a_city_that_is_slow_to_light_after_a_reboot_is_rescued(rebooted, frames, rescued):
    watch = Watch(led=True)
    assert watch.after(frames, *(watch.page(1 + r, Light.BLANK) for r in range(rebooted))) == rescued


@pytest.mark.parametrize(("streets", "hops", "frames"), [(15, 2, 100), (1, 30, 40)])
def test_w529_relays_that_boot_one_by_one_are_waited_for_while_there_is_time(streets, hops, frames):
    paths = (
        "g" + "".join(chr(0x100 + street * hops + hop) for hop in range(hops)) for street in range(streets)
    )
    watch = Watch(sketch(*paths), Plan(1, 1, (Row(None, ((0,),)),) * 31), led=True)
    watch.after(1, *(watch.page(relay, lost=[G]) for relay in range(1, 31, hops)))
    watch.after(200)
    watch.after(1, *(watch.page(relay, Light.BLANK) for relay in range(1, 31, hops)))
    since = watch.frame
    for relay in range(2, 31, 2):
        watch.after(10, watch.page(relay, Light.BLANK))
    assert watch.starts[0] - since == pytest.approx(frames, abs=2)


def test_y5_a_relay_whose_video_is_held_up_is_no_proof_that_those_beyond_it_are_dark():
    """In bursts, some links are lost for a moment, and a trunk says that it is dark."""
    watch = Watch()
    watch.darkness.many = 3
    watch.after(60, watch.page(A, Light.DARK), watch.page(X, lost=[B]), watch.page(P, lost=[Q]))
    assert watch.starts == []
    assert watch.after(1, watch.page(A, Light.OVERDUE))


@pytest.mark.parametrize("led", [False, True])
def test_y5_nor_is_a_guess_that_a_sender_has_died(led):
    """Two listeners have lost a sender, whose link to its parent is then doubted."""
    mesh = sketch("gabc", "gxb", "gpq", "xap", "gy", "gz", "yz")
    watch = Watch(mesh, replace(PLAN, rows=(*PLAN.rows, Row(G, ()), Row(G, ()))), led=led)
    watch.after(60, watch.page(X, lost=[A]), watch.page(P, lost=[A]), watch.page(7, lost=[8]))
    assert (G, A) in watch.beliefs.links.broken
    watch.after(300)
    assert watch.starts == []


def test_a_relay_that_is_dark_waits_for_a_repair_and_one_that_is_overdue_does_not():
    watch = Watch()
    assert not watch.after(60, watch.page(Q, Light.DARK))
    assert watch.after(1, watch.page(Q, Light.OVERDUE))


@pytest.mark.parametrize(("relay", "calls"), [(X, False), (P, True)])
def test_an_overdue_relay_with_no_viewers_calls_only_if_it_sends(relay, calls):
    mesh = dataclasses.replace(MESH, access_points=tuple(p for p in MESH.access_points if p.relay != relay))
    watch = Watch(mesh)
    assert watch.after(1, watch.page(relay, Light.OVERDUE)) == calls


def test_darkness_counts_only_while_there_is_video_to_be_had():
    watch = Watch()
    watch.fed = False
    watch.after(35)
    watch.insist(Q, 3)
    watch.fed = True
    watch.insist(Q, 0.8)
    assert watch.starts == []
    watch.insist(Q, 0.8)
    assert len(watch.starts) == 1


def test_a_break_in_the_video_does_not_put_it_off_for_one_that_was_dark_before():
    watch = Watch()
    watch.after(1, watch.page(Q, Light.DARK))
    watch.fed = False
    watch.after(40)
    watch.fed = True
    watch.after(10)
    assert watch.after(1, watch.page(Q, Light.OVERDUE))


def test_it_is_not_over_while_there_is_no_video():
    watch = Watch()
    assert watch.after(1, watch.page(Q, Light.OVERDUE))
    watch.fed = False
    assert watch.after(100)
    watch.fed = True
    assert watch.after(rescue.QUIET_FRAMES - 1) and not watch.after(2)


def test_a_relay_that_nothing_can_serve_is_given_up_until_it_has_had_video():
    watch = Watch()
    watch.insist(Q, 30)
    assert (len(watch.starts), watch.rescue) == (1, None)
    watch.after(5, watch.page(Q))
    assert watch.after(1, watch.page(Q, Light.OVERDUE))


def cured_and_dark_again(*relays):
    """A rescue lights them, and the plan that ends it does not."""
    watch = Watch()
    watch.after(1, *(watch.page(relay, Light.OVERDUE) for relay in relays))
    assert not watch.after(60, *map(watch.page, relays))
    watch.after(1, *(watch.page(relay, Light.DARK) for relay in relays))
    for _ in range(5):
        watch.after(40, *(watch.page(relay, Light.OVERDUE) for relay in relays))
    return watch


def test_f21_a_district_that_one_rescue_lit_may_call_the_next():
    assert len(cured_and_dark_again(B, C).starts) == 2


def test_f21_a_lone_relay_that_one_lit_may_call_the_next_once_something_else_has_failed():
    watch = cured_and_dark_again(C)
    assert len(watch.starts) == 1
    watch.after(5, watch.page(A, lost=[B]))
    watch.insist(C, 0.4)
    assert len(watch.starts) == 2


def test_it_lasts_while_relays_keep_joining_or_failures_keep_coming():
    watch = Watch()
    watch.after(20, watch.page(Q, Light.OVERDUE))
    assert watch.after(10, watch.page(Q))
    assert watch.after(30, watch.page(C, Light.BLANK))
    assert watch.after(6, watch.page(C))
    assert watch.after(6, watch.page(A, lost=[B]))
    assert not watch.after(4)


@pytest.mark.parametrize(("rescue_plan", "lasts"), [(None, True), (replace(PLAN, epoch=0), False)])
def test_f8_news_of_a_district_that_it_misses_does_not_hold_up_the_repair(rescue_plan, lasts):
    """In the second, x has no rescue slot, and is the only way to b and c."""
    watch = Watch(rescue_plan=rescue_plan)
    assert watch.after(25, watch.page(Q, Light.OVERDUE), watch.page(A, lost=[B]))
    assert watch.after(15, watch.page(C, Light.BLANK)) == lasts


@pytest.mark.parametrize("cut", [False, True])
def test_f8_none_is_called_that_is_known_to_darken_more_than_it_would_light(cut):
    """A repair has made x a sender, which has no rescue slot."""
    plan = replace(PLAN, rows=tuple(replace(row, slots=((r,),)) for r, row in enumerate(PLAN.rows)))
    watch = Watch(plan=plan, rescue_plan=replace(PLAN, epoch=0))
    assert watch.after(1, watch.page(Q, Light.OVERDUE), watch.page(A, lost=[B] * cut)) != cut


def test_nothing_that_flaps_can_hold_the_city_in_it():
    watch = Watch()
    watch.after(1, watch.page(Q, Light.OVERDUE))
    flaps = ((watch.page(A, lost=[B][: flap % 2]), watch.page(C, Light(flap % 2))) for flap in range(40))
    assert not any([watch.after(5, *facts) for facts in flaps][10:])


def test_a_relay_that_the_plan_serves_only_over_an_unusable_link_is_stranded():
    watch = Watch()
    watch.after(1, about(MESH, B, A, watch.frame, LOSSY))
    watch.after(MESH.radio.frames(STANDING_S + REVIEW_S))
    assert watch.reach.stranded == {B, C}


@pytest.mark.parametrize("calm_frames", [0, 10, 20])
def test_a_relay_behind_an_unusable_link_costs_nobody_a_layer(calm_frames):
    watch = Watch()
    watch.after(calm_frames)
    for _ in range(10):
        overdue = LinksFact(Q, watch.frame, 0, (LOSSY,), Light.OVERDUE)
        watch.after(40, about(MESH, P, Q, watch.frame, LOSSY), overdue)
    assert watch.starts == []


def test_one_that_a_rescue_left_behind_an_unusable_link_calls_once_the_link_is_good():
    watch = Watch()
    watch.after(
        40, about(MESH, P, Q, watch.frame, LOSSY), LinksFact(Q, watch.frame, 0, (LOSSY,), Light.OVERDUE)
    )
    watch.after(1, watch.page(C, Light.OVERDUE))
    watch.after(300, watch.page(C))
    assert len(watch.starts) == 1
    watch.after(1, watch.page(P))
    watch.insist(Q, 3)
    assert len(watch.starts) == 2


def test_nor_do_many_of_them():
    watch = Watch()
    watch.darkness.many = 2
    for _ in range(10):
        dark = LinksFact(P, watch.frame, 0, (LOSSY,), Light.DARK), watch.page(Q, Light.DARK)
        watch.after(40, about(MESH, G, P, watch.frame, LOSSY), *dark)
    assert watch.starts == []


def test_a_city_that_is_mostly_behind_unusable_links_stays_in_it_while_that_lasts():
    watch = Watch(led=True)
    assert not watch.after(200, replace(watch.page(G), links=(LOSSY,) * 3))
    dark = (replace(watch.page(relay, Light.DARK), links=()) for relay in (A, X, P, Q))
    assert watch.after(2000, *dark)
    assert not watch.after(100, watch.page(G))
    assert len(watch.starts) == 1


def test_f38_a_district_has_not_returned_if_the_way_to_it_is_through_the_dead():
    """The district is behind b, which only a could hear. Once a is dead too, its report is only doubted."""
    mesh = sketch("gab", "gxa", "gya", "gza", "xy", "bcdefhi")
    g, a, b, x, y = range(5)
    rows = (Row(None, ((0,),)), *(Row(g, ()) for _ in mesh.relays[1:]))
    watch = Watch(mesh, replace(PLAN, rows=rows))
    watch.after(200, watch.page(a, lost=[b]))
    assert b not in watch.reach.reachable
    watch.after(5, watch.page(g, lost=[a]), watch.page(x, lost=[a]))
    watch.after(90, watch.page(y, lost=[a, x]))
    assert b in watch.reach.returned()
    assert watch.starts == []


def cut_in_bursts():
    watch = Watch()
    watch.darkness.many = 2
    watch.after(1, about(MESH, G, X, watch.frame, DOWN), about(MESH, G, P, watch.frame, DOWN))
    watch.after(1, *(about(MESH, G, relay, watch.frame, LinkState(0.1, 100)) for relay in (X, P)))
    watch.after(50, watch.page(A, lost=[B]), watch.page(P, lost=[Q]))
    assert watch.starts == []
    return watch


@pytest.mark.parametrize("lit", [True, False])
def test_f39_in_bursts_a_lit_relay_behind_a_link_belies_the_report_that_it_is_down(lit):
    """Word of the link's return has been lost."""
    watch = cut_in_bursts()
    assert watch.after(65, *([watch.page(C)] if lit else [watch.page(r, Light.DARK) for r in (B, C)])) != lit
