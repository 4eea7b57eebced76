import itertools

from lanterncast.controller.beliefs import Beliefs
from lanterncast.model.mesh import DEFAULT_LAYERS, AccessPoint, Mesh, Radio, Site
from lanterncast.wire.cable import AllGoodFact, AskFact, LinkFact, Report

#   0 -- 1 -- 4 -- 5 -- 6      0 is the gateway; it also links to 3, and 4 to each of 1, 2 and 3.
#    `-- 2 --'
LINKS = ((0, 1), (0, 2), (0, 3), (1, 4), (2, 4), (3, 4), (4, 5), (5, 6))


def city(gateways=(0,)):
    sites = tuple(Site(str(relay), 0, 0, relay in gateways) for relay in range(7))
    points = (AccessPoint("a", 6, 2), AccessPoint("b", 6, 2))
    return Mesh("city", Radio(), DEFAULT_LAYERS, sites, LINKS, points)


def lost(origin, other, frame):
    return LinkFact(origin, frame, other, other, (), ())


def hears(origin, other, frame):
    return LinkFact(origin, frame, other, other, (other,), ())


def poor(origin, other, frame):
    return LinkFact(origin, frame, other, other, (), (other,))


def down_after(beliefs, frame, *facts):
    beliefs.hear(frame, Report(0, frame, list(facts)))
    return beliefs.down_links(frame)


def test_the_latest_fact_about_a_link_wins_in_any_order_and_from_either_end():
    for facts in itertools.permutations([lost(1, 4, 10), hears(4, 1, 20), lost(2, 4, 15), hears(4, 2, 5)]):
        assert down_after(Beliefs(city()), 30, *facts, *facts) == {(2, 4)}


def test_a_roster_speaks_for_every_neighbour_in_its_range():
    beliefs = Beliefs(city())
    assert down_after(beliefs, 10, LinkFact(4, 9, 0, 3, good=(2,), poor=())) == {(1, 4), (3, 4)}
    assert down_after(beliefs, 20, AllGoodFact(4, 19)) == set()


def test_a_relay_that_two_neighbours_lose_is_presumed_dead():
    beliefs = Beliefs(city())
    assert down_after(beliefs, 10, lost(1, 4, 8)) == {(1, 4)}
    assert down_after(beliefs, 11, lost(2, 4, 8)) == {(1, 4), (2, 4), (3, 4), (4, 5)}


def test_any_sign_of_life_ends_the_presumption():
    for sign in (AskFact(4, 12, (), 0), hears(3, 4, 12)):
        beliefs = Beliefs(city())
        down_after(beliefs, 10, lost(1, 4, 8), lost(2, 4, 8))
        assert down_after(beliefs, 15, sign) == {(1, 4), (2, 4)}


def test_rosters_that_repeat_two_old_cuts_are_no_new_witnesses():
    beliefs = Beliefs(city())
    down_after(beliefs, 15, lost(1, 4, 8), lost(2, 4, 8), hears(3, 4, 12))
    assert down_after(beliefs, 900, lost(1, 4, 890), lost(2, 4, 895)) == {(1, 4), (2, 4)}


def test_rosters_that_never_heard_a_relay_are_no_witnesses_of_its_death():
    rosters = [LinkFact(origin, 60, 0, 6, good=(0,), poor=()) for origin in (1, 2)]
    assert down_after(Beliefs(city()), 62, hears(3, 4, 58), *rosters) == {(1, 4), (2, 4)}


def test_a_wrong_presumption_gives_way_by_itself_within_a_second():
    beliefs = Beliefs(city())
    down_after(beliefs, 10, lost(1, 4, 8), lost(2, 4, 8))
    assert 6 in city().hops(down_after(beliefs, 110))


def test_a_district_is_reachable_again_as_soon_as_its_edge_is_heard():
    beliefs = Beliefs(city())
    down_after(beliefs, 10, lost(1, 4, 8), lost(2, 4, 8), lost(3, 4, 8))
    assert 6 not in city().hops(down_after(beliefs, 500))
    assert 6 in city().hops(down_after(beliefs, 600, hears(2, 4, 598)))


def test_a_poor_link_is_used_only_when_nothing_else_reaches_a_relay():
    beliefs = Beliefs(city())
    assert down_after(beliefs, 10, poor(4, 1, 8), poor(5, 4, 8)) == {(1, 4)}
    assert down_after(beliefs, 20, lost(4, 2, 18), lost(4, 3, 18)) == {(2, 4), (3, 4)}


def test_a_gateway_is_dead_while_its_reports_stop():
    beliefs = Beliefs(city(gateways=(0, 6)))
    assert down_after(beliefs, 50) == {(5, 6)}
    beliefs.hear(51, Report(6, 51, []))
    assert beliefs.down_links(51) == set()


def test_inherited_links_are_avoided_until_reported_but_never_cut_a_relay_off():
    beliefs = Beliefs(city())
    beliefs.inherit({(1, 4), (5, 6)})
    assert down_after(beliefs, 10) == {(1, 4)}
    assert down_after(beliefs, 20, AllGoodFact(1, 15)) == set()


def test_the_latest_asks_win_and_a_raise_is_noticed_once():
    beliefs = Beliefs(city())
    down_after(beliefs, 20, AskFact(6, 15, (1, 0, 0, 1, 0), 6), AskFact(6, 10, (2, 0, 0, 0, 0), 1))
    assert sorted(beliefs.conditions(20).asks) == [1, 4]
    assert (beliefs.take_raised(), beliefs.take_raised()) == ({6}, set())


def test_facts_that_no_relay_could_have_sent_are_ignored():
    from_the_future, from_nobody, about_a_stranger = lost(1, 4, 9999), lost(77, 4, 5), lost(1, 6, 5)
    assert down_after(Beliefs(city()), 10, from_the_future, from_nobody, about_a_stranger) == set()
