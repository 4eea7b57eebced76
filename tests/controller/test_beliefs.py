import dataclasses
import itertools
import random

import pytest
from msgspec.structs import replace

from lanterncast.model.mesh import DEFAULT_LAYERS, AccessPoint, Mesh, Radio, Site
from lanterncast.model.plan import Plan
from lanterncast.model.row import Row
from lanterncast.nodes.controller.beliefs import Beliefs
from lanterncast.nodes.controller.losses import DRIFT_S, STANDING_S
from lanterncast.nodes.relay.neighbours import PATIENCE_S
from lanterncast.protocol.messages.cable import AskFact, Light, LinksFact, LinkState, Report
from lanterncast.protocol.messages.facts import head, link_byte, read_fact
from lanterncast.protocol.messages.notes import LINKS as LINKS_KIND
from tests.controller.facts import CLEAR, DOWN, about, page

#   0 -- 1 -- 4 -- 5 -- 6      0 is the gateway; it also links to 3, and 4 to each of 1, 2 and 3.
#    `-- 2 --'
LINKS = ((0, 1), (0, 2), (0, 3), (1, 4), (2, 4), (3, 4), (4, 5), (5, 6))


def city(gateways=(0,)):
    sites = tuple(Site(str(relay), 0, 0, relay in gateways) for relay in range(7))
    points = (AccessPoint("a", 6, 2), AccessPoint("b", 6, 2))
    return Mesh("city", Radio(), DEFAULT_LAYERS, sites, LINKS, points)


CITY = city()


def lost(origin, other, frame):
    return about(CITY, origin, other, frame, DOWN)


def hears(origin, other, frame):
    return about(CITY, origin, other, frame, CLEAR)


def loses(origin, other, frame, loss, packets=400):
    return about(CITY, origin, other, frame, LinkState(loss, packets))


def down_after(beliefs, frame, *facts):
    beliefs.hear(frame, Report(0, frame, list(facts)))
    beliefs.update(frame)
    return beliefs.links.down


def down_once_stood(beliefs, frame, *facts, seconds=STANDING_S):
    """Loss counts only when it has stood."""
    down_after(beliefs, frame, *facts)
    return down_after(beliefs, frame + CITY.radio.frames(seconds))


def losses_after(beliefs, frame, *facts):
    down_once_stood(beliefs, frame, *facts)
    return dict(beliefs.conditions().losses)


BYPASSED = dataclasses.replace(CITY, links=(*LINKS, (3, 5)))


def surveyed(mesh=CITY):
    beliefs = Beliefs(mesh)
    down_after(beliefs, 2, *(page(mesh, relay, 1) for relay in range(7)))
    return beliefs


def test_the_latest_fact_from_each_end_wins_in_any_order():
    for facts in itertools.permutations([lost(1, 4, 10), hears(1, 4, 20), lost(2, 4, 15), hears(2, 4, 5)]):
        assert down_after(Beliefs(CITY), 30, *facts, *facts) == {(2, 4)}


def test_a_link_is_down_while_its_other_end_has_yet_to_notice_and_until_it_is_taken_back():
    beliefs = surveyed()
    assert down_after(beliefs, 30, lost(1, 4, 10), hears(4, 1, 25)) == {(1, 4)}
    assert down_after(beliefs, 200, hears(4, 1, 195)) == {(1, 4)}
    assert down_after(beliefs, 210, hears(1, 4, 205)) == set()


def test_but_not_for_ever_on_the_word_of_an_end_that_is_cut_off():
    beliefs = surveyed()
    assert down_after(beliefs, 30, lost(6, 5, 10), hears(5, 6, 25)) == {(5, 6)}
    assert down_after(beliefs, 200, hears(5, 6, 195)) == set()


@pytest.mark.parametrize(
    ("pairs", "back", "doubted"),
    [([(1, 4)], 600, True), ([(1, 4)], 900, False), ([(4, 5)], 600, False), ([(1, 4), (0, 2)], 600, False)],
    ids=["soon back", "long cut", "the only way", "one of several"],
)
def test_a_link_that_may_be_flapping_is_left_out_for_a_while(pairs, back, doubted):
    beliefs = Beliefs(CITY)
    down_after(beliefs, 500, *(lost(*pair, 500) for pair in pairs))
    assert down_after(beliefs, back, *(hears(*pair, back) for pair in pairs)) == set(pairs * doubted)
    assert not down_after(beliefs, back + CITY.radio.frames(PATIENCE_S))


def with_a_flapping_bypass():
    beliefs = Beliefs(BYPASSED)
    down_after(beliefs, 2, page(BYPASSED, 1, 1), page(BYPASSED, 2, 1))
    down_after(beliefs, 500, about(BYPASSED, 3, 5, 500, DOWN))
    assert down_after(beliefs, 600, about(BYPASSED, 3, 5, 600, CLEAR)) == {(3, 5)}
    return beliefs


def test_l1_a_flapping_link_is_a_better_way_than_a_relay_just_lost_and_worse_than_one_still_heard():
    beliefs = with_a_flapping_bypass()
    assert (3, 5) not in down_after(beliefs, 710, lost(1, 4, 708), lost(2, 4, 708))
    assert down_after(beliefs, 820) == {(1, 4), (2, 4), (3, 5)}


def test_a_flapping_link_is_a_better_way_than_one_that_may_still_be_down():
    beliefs = with_a_flapping_bypass()
    beliefs.links.inherit([(0, 3), (3, 4)])
    assert down_after(beliefs, 610) == {(0, 3), (3, 4)}


def test_l1_a_flapping_link_is_a_better_way_than_an_unusable_one():
    mesh = dataclasses.replace(BYPASSED, link_loss=(((4, 5), 0.85),))
    beliefs = Beliefs(mesh)
    down_after(beliefs, 500, about(mesh, 3, 5, 500, DOWN))
    assert down_after(beliefs, 600, about(mesh, 3, 5, 600, CLEAR)) == {(4, 5)}


def test_a_relay_that_has_rebooted_takes_back_what_it_said():
    beliefs = surveyed()
    assert down_after(beliefs, 10, page(CITY, 4, 9, lost=(1, 3))) == {(1, 4), (3, 4)}
    assert down_after(beliefs, 20, LinksFact(4, 19, 0, (None,) * 4, False)) == set()


def test_a_relay_that_two_neighbours_lose_is_presumed_dead():
    beliefs = surveyed(BYPASSED)
    assert down_after(beliefs, 10, lost(1, 4, 8)) == {(1, 4)}
    assert down_after(beliefs, 11, lost(2, 4, 8)) == {(1, 4), (2, 4), (3, 4), (4, 5)}


def test_f61_a_quiet_relay_that_is_still_heard_is_a_better_way_than_a_link_that_was_down():
    beliefs = Beliefs(BYPASSED)
    down_after(beliefs, 2, page(BYPASSED, 1, 1), page(BYPASSED, 2, 1))
    beliefs.links.inherit([(3, 5)])
    assert (3, 5) not in down_after(beliefs, 10, lost(1, 4, 8), lost(2, 4, 8))
    assert down_after(beliefs, 120) == {(1, 4), (2, 4), (3, 5)}


def test_a_page_from_a_neighbour_that_has_yet_to_notice_is_no_sign_of_life():
    beliefs = surveyed(BYPASSED)
    assert len(down_after(beliefs, 15, lost(1, 4, 8), lost(2, 4, 8), page(BYPASSED, 3, 12))) == 4


def test_its_own_word_or_being_heard_again_ends_the_presumption():
    for sign, down in ((AskFact(4, 12, (), 0), {(1, 4), (2, 4)}), (hears(2, 4, 12), {(1, 4)})):
        beliefs = surveyed(BYPASSED)
        down_after(beliefs, 10, lost(1, 4, 8), lost(2, 4, 8))
        assert down_after(beliefs, 15, sign) == down


def test_pages_that_repeat_two_old_cuts_are_no_new_witnesses():
    beliefs = surveyed(BYPASSED)
    down_after(beliefs, 15, lost(1, 4, 8), lost(2, 4, 8), hears(4, 3, 12))
    assert down_after(beliefs, 900, lost(1, 4, 890), lost(2, 4, 895)) == {(1, 4), (2, 4)}


def test_neighbours_that_never_heard_a_relay_are_no_witnesses_of_its_death():
    assert down_after(Beliefs(BYPASSED), 62, hears(3, 4, 58), lost(1, 4, 60), lost(2, 4, 60)) == {
        (1, 4),
        (2, 4),
    }


def test_a_wrong_presumption_gives_way_by_itself_within_a_second():
    beliefs = surveyed(BYPASSED)
    assert 4 not in BYPASSED.hops(down_after(beliefs, 10, lost(1, 4, 8), lost(2, 4, 8)))
    assert 4 in BYPASSED.hops(down_after(beliefs, 110))


def test_a_relay_that_is_presumed_dead_asks_for_only_the_base_layer_until_it_speaks():
    beliefs = surveyed(dataclasses.replace(BYPASSED, access_points=(AccessPoint("a", 4, 5),)))
    down_after(beliefs, 10, lost(1, 4, 8), lost(2, 4, 8))
    assert beliefs.conditions().asks == (1,)
    down_after(beliefs, 15, AskFact(4, 12, (), 0))
    assert beliefs.conditions().asks == (5,)


def test_a_presumption_never_cuts_off_those_behind_the_relay():
    assert 6 in CITY.hops(down_after(surveyed(), 10, lost(1, 4, 8), lost(2, 4, 8)))


def test_a_district_is_reachable_again_as_soon_as_its_edge_is_heard():
    beliefs = surveyed()
    down_after(beliefs, 10, lost(1, 4, 8), lost(2, 4, 8), lost(3, 4, 8))
    assert 6 not in CITY.hops(down_after(beliefs, 500))
    assert 6 in CITY.hops(down_after(beliefs, 600, hears(2, 4, 598)))


def test_an_unusable_link_is_used_only_when_nothing_else_reaches_a_relay():
    beliefs = Beliefs(CITY)
    assert down_once_stood(beliefs, 10, loses(4, 1, 8, 0.4), loses(5, 4, 8, 0.4)) == {(1, 4)}
    assert down_after(beliefs, 520, lost(4, 2, 518), lost(4, 3, 518)) == {(2, 4), (3, 4)}


def test_a_small_sample_cannot_make_a_link_unusable():
    beliefs = Beliefs(CITY)
    assert losses_after(beliefs, 10, loses(4, 1, 8, 0.28, packets=64)) == {(1, 4): 0.2}
    assert beliefs.links.down == set()


def test_a_link_that_has_come_down_to_20_percent_is_usable_though_its_report_is_rounded_up():
    beliefs = Beliefs(CITY)
    assert down_once_stood(beliefs, 10, loses(4, 1, 8, 0.5)) == {(1, 4)}
    assert down_once_stood(beliefs, 520, loses(4, 1, 518, 0.224, packets=1024), seconds=DRIFT_S) == set()


def test_each_end_speaks_for_the_direction_that_it_hears():
    beliefs = Beliefs(CITY)
    assert losses_after(beliefs, 10, loses(1, 4, 8, 0), loses(4, 1, 8, 0.1)) == {(1, 4): 0.1}
    assert beliefs.conditions().lesser_losses == (((4, 1), 0),)


def test_the_mesh_files_loss_stands_until_the_link_is_measured():
    beliefs = Beliefs(dataclasses.replace(CITY, link_loss=(((1, 4), 0.1),)))
    assert losses_after(beliefs, 10, loses(4, 1, 8, 0, packets=5)) == {(1, 4): 0.1}
    assert losses_after(beliefs, 520, loses(4, 1, 518, 0), loses(1, 4, 518, 0)) == {}


def test_a_rate_that_only_wavers_settles_and_one_that_moves_is_followed():
    beliefs, chance, frames = Beliefs(CITY), random.Random(1), range(0, 25_000, 500)
    wavering = [losses_after(beliefs, at, loses(4, 1, at, chance.uniform(0.07, 0.09))) for at in frames]
    assert len({losses[1, 4] for losses in wavering}) <= 2
    down_once_stood(beliefs, 25_000, loses(4, 1, 25_000, 0.28), seconds=DRIFT_S)
    assert dict(beliefs.conditions().losses) == {(1, 4): 0.28}


def strained_sender(beliefs, frame):
    """Has relay 1 feed relay 4, and gives its word that it is strained."""
    beliefs.links.losses.rely_on(Plan(1, 8, tuple(Row(1 if relay == 4 else None) for relay in range(7))))
    return replace(page(CITY, 1, frame), strained=True)


def test_a_rise_is_followed_at_once_if_its_sender_is_strained():
    beliefs = surveyed(dataclasses.replace(CITY, link_loss=(((1, 4), 0.08),)))
    down_after(beliefs, 200, loses(4, 1, 200, 0.16), strained_sender(beliefs, 200))
    assert dict(beliefs.conditions().losses) == {(1, 4): 0.16}


def test_a_lossy_link_is_down_only_once_it_has_outlasted_a_burst():
    beliefs = surveyed(dataclasses.replace(CITY, link_loss=(((1, 4), 0.03),)))
    assert down_after(beliefs, 105, lost(1, 4, 100), lost(5, 6, 100)) == {(5, 6)}
    assert down_after(beliefs, 140) == {(1, 4), (5, 6)}


def test_f1226_the_time_that_its_listener_has_waited_for_bursts_counts_towards_that():
    beliefs = surveyed(dataclasses.replace(CITY, link_loss=(((1, 4), 0.03),)))
    (sent,) = read_fact(
        LINKS_KIND, head(1, 100, 0, Light.LIT, 0) + bytes([link_byte(LinkState(1, 0, 30))]), 100, 5
    ).links
    assert down_after(beliefs, 105, about(CITY, 1, 4, 100, sent)) == set()
    assert down_after(beliefs, 110) == {(1, 4)}


@pytest.mark.parametrize(("loss", "dead"), [(0.1, {4}), (0.7, set())])
def test_only_silence_on_usable_links_makes_a_relay_presumed_dead_and_that_at_once(loss, dead):
    beliefs = surveyed(dataclasses.replace(CITY, link_loss=(((1, 4), loss), ((2, 4), loss))))
    down_after(beliefs, 105, lost(1, 4, 100), lost(2, 4, 100))
    assert beliefs.links.presumed_dead == dead


def test_a_gateway_is_dead_while_its_reports_stop():
    beliefs = Beliefs(city(gateways=(0, 6)))
    assert down_after(beliefs, 5000) == set()
    assert down_after(beliefs, 5050) == {(5, 6)}
    beliefs.hear(5051, Report(6, 5051, []))
    assert down_after(beliefs, 5051) == set()


@pytest.mark.parametrize(("missed", "down"), [(False, (6, 6)), (True, (5, 6))])
def test_f48_a_silent_gateway_that_no_neighbour_has_lost_is_only_unfed(missed, down):
    beliefs = surveyed(city(gateways=(0, 6)))
    assert down_after(beliefs, 50, *[lost(5, 6, 45)] * missed) == {(5, 6)}
    assert down_after(beliefs, 149) == {(5, 6)}
    assert down_after(beliefs, 150) == {down}
    assert down_after(beliefs, 200, lost(5, 6, 195)) == {(5, 6)}


def test_inherited_links_are_avoided_until_reported_but_never_cut_a_relay_off():
    beliefs = Beliefs(CITY)
    beliefs.links.inherit({(1, 4), (5, 6)})
    assert down_after(beliefs, 10) == {(1, 4)}
    assert down_after(beliefs, 20, page(CITY, 1, 15)) == set()


def test_the_latest_asks_win():
    beliefs = Beliefs(CITY)
    down_after(beliefs, 20, AskFact(6, 15, (1, 0, 0, 1, 0), 6), AskFact(6, 10, (2, 0, 0, 0, 0), 1))
    assert sorted(beliefs.conditions().asks) == [1, 4]


def test_facts_that_no_relay_could_have_sent_are_ignored():
    from_the_future, from_nobody = lost(1, 4, 9999), LinksFact(77, 5, 0, (DOWN,), False)
    about_strangers = [LinksFact(1, 5, first, (DOWN,), False) for first in (-1, 2)]
    assert down_after(Beliefs(CITY), 10, from_the_future, from_nobody, *about_strangers) == set()


@pytest.mark.parametrize("loss", [0.02, 0.1])
def test_once_two_links_have_come_back_from_bursts_a_link_is_down_only_if_it_stays_so(loss):
    """Those two are doubted meanwhile, as any that may be flapping."""
    beliefs, doubted = Beliefs(CITY), set()
    for frame, other in ((100, 1), (200, 2)):
        doubted.add((other, 4))
        assert down_after(beliefs, frame, lost(4, other, frame)) == doubted
        assert down_after(beliefs, frame + 10, loses(4, other, frame + 10, loss)) == doubted
        assert not beliefs.links.reported
    assert down_after(beliefs, 300, lost(4, 3, 300)) == doubted
    down_after(beliefs, 340)
    assert beliefs.links.reported == {(3, 4)} <= beliefs.links.down
    assert down_after(beliefs, 2300, lost(4, 1, 2300)) == {(1, 4), (3, 4)}


def test_only_bursts_that_are_everywhere_lengthen_the_lease():
    beliefs = Beliefs(CITY)
    for frame, other in ((100, 1), (200, 2)):
        down_after(beliefs, frame, lost(4, other, frame))
        down_after(beliefs, frame + 10, loses(4, other, frame + 10, 0.1))
    assert beliefs.links.burst_frames(300) == 0
    down_after(beliefs, 300, *(loses(a, b, 300, 0.1) for a, b in LINKS))
    assert (beliefs.links.burst_frames(300), beliefs.links.burst_frames(3000)) == (40, 0)
