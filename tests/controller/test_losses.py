"""The loss that plans allow for: each way's standing loss, and the city's weather."""

from dataclasses import replace
from random import Random

import pytest

from lanterncast.model.mesh import link
from lanterncast.model.plan import Plan
from lanterncast.model.row import Row
from lanterncast.nodes.controller.links import Links
from lanterncast.nodes.controller.losses import ANSWER_S, DRIFT_S, STANDING_S, LinkLosses
from lanterncast.protocol.messages.cable import LinkState
from lanterncast.tools.maps.generate import generate_city

MESH = generate_city(60)
LINK, OTHER = MESH.links[0], MESH.links[-1]
WAYS = [way for pair in MESH.links for way in (pair, pair[::-1])]
ANSWER, STANDING, DRIFT = map(MESH.radio.frames, (ANSWER_S, STANDING_S, DRIFT_S))


def lose(losses, ways, rate, frame, packets=1000, hurried=False):
    for way in ways:
        losses.measure(way, LinkState(rate, packets), frame)
    losses.review(frame, hurried=hurried)
    return dict(losses.rates)


def after(losses, frame):
    return lose(losses, [], 0, frame)


def clear_city(mesh=MESH):
    losses = LinkLosses(mesh)
    for way in WAYS:
        lose(losses, [way], mesh.way_loss.get(way, 0), 0)
    return losses


def test_a_links_loss_is_believed_once_it_has_stood_and_its_end_at_once():
    losses = clear_city()
    assert lose(losses, [LINK], 0.15, 1000) == after(losses, 1000 + STANDING - 25) == {}
    assert after(losses, 1000 + STANDING) == {LINK: 0.15}
    assert lose(losses, [LINK], 0, 2000) == {}


def test_a_loss_is_believed_within_the_five_seconds_after_which_it_is_no_failure():
    losses = clear_city()
    lose(losses, [LINK], 0.15, 1000)
    assert after(losses, 1500) == {LINK: 0.15}


def test_squalls_that_pass_change_no_plan():
    losses = clear_city()
    for frame in range(1000, 9000, 400):
        assert lose(losses, WAYS[:20], 0.3, frame) == lose(losses, WAYS[:20], 0, frame + 200) == {}


def test_a_loss_that_only_drifts_about_the_mesh_files_changes_nothing():
    losses, chance = clear_city(mesh := replace(MESH, link_loss=((LINK, 0.1),))), Random(1)
    for frame in range(100, 9000, 50):
        lose(losses, [LINK, LINK[::-1]], chance.uniform(0.05, 0.19), frame)
        assert losses.rates is mesh.link_loss


def test_each_direction_has_its_own_loss_and_the_links_is_the_worse():
    losses = clear_city()
    lose(losses, [LINK], 0.05, 1000)
    lose(losses, [LINK[::-1]], 0.18, 1000)
    assert after(losses, 1000 + STANDING) == {LINK: 0.18} and losses.lesser_rates == ((LINK, 0.05),)


def test_changes_that_come_one_after_another_are_gathered_into_few_plans():
    losses, seen = clear_city(), []
    for place, frame in enumerate(range(1000, 1000 + 4 * STANDING, 25)):
        seen.append(len(lose(losses, MESH.links[place : place + 1] if place < 30 else [], 0.15, frame)))
    assert len({*seen}) <= 4 and seen[-1] == 30


def test_while_relays_are_dark_a_rise_counts_at_once_but_a_fall_does_not():
    losses = clear_city(replace(MESH, link_loss=((OTHER, 0.15),)))
    lose(losses, [OTHER, OTHER[::-1]], 0, 1000)
    assert lose(losses, [LINK], 0.15, 1025, hurried=True) == {LINK: 0.15, OTHER: 0.15}


def test_when_most_links_turn_lossy_all_are_presumed_so_at_once_and_the_presumption_ends_with_the_loss():
    losses = LinkLosses(MESH)
    assert lose(losses, WAYS[:4], 0.15, 100) == {}
    assert lose(losses, WAYS[:8], 0.15, 125) == dict.fromkeys(MESH.links, 0.15)
    assert lose(losses, WAYS[:8], 0, 150) == {}


def test_a_few_lossy_links_make_no_weather_while_most_are_clear():
    losses = clear_city()
    lose(losses, MESH.links[:10], 0.12, 1000)
    assert after(losses, 1000 + STANDING) == dict.fromkeys(MESH.links[:10], 0.12)


def test_the_weather_adds_to_each_links_standing_loss():
    losses = clear_city(replace(MESH, link_loss=((LINK, 0.1),)))
    lose(losses, WAYS, 0.05, 1000)
    lose(losses, [LINK, LINK[::-1]], 0.15, 1000)
    assert after(losses, 3000) == pytest.approx(dict.fromkeys(MESH.links, 0.05) | {LINK: 0.15})


def test_a_link_shares_the_weather_unless_its_own_sample_rules_that_out():
    losses = LinkLosses(MESH)
    lose(losses, WAYS[2:-2], 0.02, 100)
    lose(losses, [LINK], 0.1, 1000, packets=70)
    lose(losses, [OTHER], 0.1, 1000)
    rates = after(losses, 1000 + DRIFT)
    assert (rates[LINK], rates[OTHER]) == pytest.approx((0.02, 0.1))


def test_rates_a_step_of_rounding_from_the_weather_move_no_belief():
    losses, steps = LinkLosses(MESH), [0.0982, 0.1206, 0.1481]
    lose(losses, WAYS, 0.1206, 100)
    rates = losses.rates
    for place, way in enumerate(WAYS):
        lose(losses, [way], steps[place % 3], 2000 + 25 * place)
    assert losses.rates is rates and dict(rates) == dict.fromkeys(MESH.links, 0.12)


@pytest.mark.parametrize("rates", [(0.0084, 0.0103), (0.054, 0.056), (0.0982, 0.1206), (0.1481, 0.1824)])
def test_weather_that_lies_between_two_steps_of_rounding_settles(rates):
    losses = LinkLosses(MESH)
    seen = [lose(losses, WAYS, rates[turn % 2], 100 * turn) for turn in range(20)]
    assert all(each == seen[1] for each in seen[1:]) and seen[1][LINK] == pytest.approx(rates[1], abs=0.01)


@pytest.mark.parametrize(("rate", "unusable"), [(0.2, False), (0.224, False), (0.33, True)])
@pytest.mark.parametrize("ways", [[LINK], WAYS], ids=["one link", "all"])
def test_a_link_is_unusable_only_when_rounding_cannot_explain_its_loss(ways, rate, unusable):
    losses = clear_city()
    lose(losses, ways, rate, 1000)
    after(losses, 1000 + STANDING)
    assert (LINK in losses.unusable) == unusable


@pytest.mark.parametrize(("was", "now"), [(0.4, 0.18), (0.18, 0.4)])
def test_a_link_that_has_surely_crossed_the_usable_loss_is_believed_to_have(was, now):
    losses = clear_city(replace(MESH, link_loss=((LINK, was),)))
    lose(losses, [LINK, LINK[::-1]], now, 1000)
    after(losses, 1000 + DRIFT)
    assert (LINK in losses.unusable) == (now > was)


def test_a_squall_that_triples_a_links_loss_and_passes_moves_no_belief():
    losses = clear_city(replace(MESH, link_loss=((LINK, 0.05),)))
    assert lose(losses, [LINK], 0.17, 1000) == after(losses, 1000 + DRIFT - 25) == {LINK: 0.05}
    assert lose(losses, [LINK], 0.05, 1000 + DRIFT - 20) == after(losses, 1000 + 2 * DRIFT) == {LINK: 0.05}


@pytest.mark.parametrize("state", [None, LinkState(1, 0), LinkState(0.5, 10), LinkState(-1, 1000)])
def test_a_loss_does_not_stand_once_its_link_is_down_or_hardly_measured(state):
    losses = clear_city()
    lose(losses, [LINK], 0.15, 1000)
    losses.measure(LINK, state, 1100)
    assert after(losses, 3000) == {}


def squalled(*strained, loss=0.36):
    """A link from the gateway to a listener, which the plan relies on, has grown worse than its 8%."""
    way = MESH.gateways[0], MESH.neighbours[MESH.gateways[0]][0]
    losses = clear_city(replace(MESH, link_loss=((tuple(sorted(way)), 0.08),)))
    losses.rely_on(Plan(1, 8, tuple(Row(way[0] if r == way[1] else None, (), ()) for r in range(60))))
    for end in strained:
        losses.strains.note(way[end], 1000)
    lose(losses, [way], loss, 1000)
    return losses, way


def test_a_rise_on_the_tree_is_borne_for_as_long_as_it_strains_nobody():
    losses, _ = squalled()
    assert [*after(losses, 1000 + 4 * DRIFT).values()] == [0.08]


@pytest.mark.parametrize(
    ("end", "loss", "believed"),
    [(1, 0.36, 0.36), (0, 0.15, 0.15), (1, 0.15, 0.08)],
    ids=["its listener lacks", "its sender queues", "a usable link is not why its listener is strained"],
)
def test_a_rise_that_strains_a_relay_counts_at_once(end, loss, believed):
    assert [*dict(squalled(end, loss=loss)[0].rates).values()] == [believed]


def test_f1221_word_of_a_strain_lapses_by_itself_and_a_late_copy_does_not_revive_it():
    losses, way = squalled(1, loss=0.08)
    after(losses, 1000 + 2 * ANSWER)
    losses.strains.note(way[1], 1000)
    assert [*lose(losses, [way], 0.36, 1025 + 2 * ANSWER).values()] == [0.08]


def test_f1223_a_learnt_loss_is_taken_back_as_soon_as_it_has_eased_and_so_is_the_way_back_from_a_listener():
    losses, way = squalled(1)
    assert [*lose(losses, [way[::-1]], 0.5, 1025, hurried=True).values()] == [0.5]
    assert [*lose(losses, [way], 0.1, 1500).values()] == [0.08]


def test_a_learnt_loss_that_only_wavers_is_not_taken_back_at_once():
    losses, way = squalled(1, loss=0.28)
    assert [*lose(losses, [way], 0.2, 1500).values()] == [0.28]


def test_f1424_a_trunk_that_is_usable_again_is_believed_so_at_once():
    losses, way = squalled(1, loss=0.28)
    rows = (Row(way[0] if r == way[1] else None, ((r,),) * (r in way), ()) for r in range(60))
    losses.rely_on(Plan(3, 8, tuple(rows)))
    assert lose(losses, [way], 0.22, 1500) and not losses.unusable


def test_strains_that_follow_an_answer_share_the_next():
    losses, way = squalled(1)
    lose(losses, [way], 0.08, 1300)
    losses.strains.note(way[0], 1325)
    assert [*lose(losses, [way], 0.15, 1325).values()] == [0.15]
    assert [*lose(losses, [way], 0.36, 1325 + ANSWER - 30).values()] == [0.15]
    assert [*after(losses, 1325 + ANSWER).values()] == [0.36]


def behind_bursts(others_lose, strained=True):
    """A listener's link was surveyed at 15%, and now reads as the most that bursts ever do."""
    way = MESH.gateways[0], MESH.neighbours[MESH.gateways[0]][0]
    surveyed = dict.fromkeys(MESH.links_at({way[1]}), others_lose) | {link(*way): 0.15}
    links = Links(replace(MESH, link_loss=tuple(sorted(surveyed.items()))))
    links.losses.rely_on(Plan(1, 8, tuple(Row(way[0] if r == way[1] else None) for r in range(60))))
    links.losses.measure(way, LinkState(0.18, 1000), 0)
    for frame in range(ANSWER + 1):
        assert not links.down
        if strained and frame in (0, ANSWER):
            links.losses.strains.note(way[1], frame)
        links.judge(frame, set())
    return links, way


@pytest.mark.parametrize(("others_lose", "strained"), [(0.15, True), (0.02, False)])
def test_a_bursty_link_stays_in_use_if_it_does_no_harm_or_its_listener_has_none_better(others_lose, strained):
    assert not behind_bursts(others_lose, strained)[0].down


def test_a_listener_that_bursts_keep_strained_is_planned_round_them_until_they_ease():
    links, way = behind_bursts(0.02)
    assert links.down == {link(*way)} and not links.losses.unusable and not links.broken
    links.losses.measure(way, LinkState(0.08, 1000), 1000)
    links.judge(1000, set())
    assert not links.down


@pytest.mark.parametrize(("at_the_gateway", "weather"), [(0, 0), (0.4, 0.4)])
def test_f1224_one_districts_loss_is_no_weather_though_the_spotless_links_are_hardly_measured(
    at_the_gateway, weather
):
    losses, gateway = LinkLosses(MESH), MESH.gateways[0]
    lose(losses, WAYS, 0, 0, packets=1)
    district = [way for way in WAYS if min(way) >= 50 and gateway not in way]
    lose(losses, [(gateway, near) for near in MESH.neighbours[gateway]], at_the_gateway, 1000, packets=1)
    lose(losses, district, 0.4, 1025)
    assert len(district) >= 5 and losses.weather == weather


def test_a_loss_that_was_learnt_just_before_the_weather_is_not_counted_twice():
    losses = clear_city()
    assert lose(losses, [LINK], 0.15, 1000, hurried=True) == {LINK: 0.15}
    assert lose(losses, WAYS, 0.15, 1100) == dict.fromkeys(MESH.links, 0.15)


@pytest.mark.parametrize(("rate", "packets"), [(0.6257, 1024), (0.7684, 64)])
def test_f283_a_link_is_weak_while_rounding_or_chance_explains_the_rest(rate, packets):
    losses = clear_city()
    lose(losses, [LINK], rate, 1000, packets)
    assert after(losses, 1000 + STANDING) == {LINK: 0.6}
    lose(losses, [LINK], 0.7684, 2000)
    assert after(losses, 2000 + DRIFT) == {LINK: 0.77}
