from lanterncast.controller.losses import LinkLosses
from lanterncast.maps.generate import generate_city
from lanterncast.wire.cable import LinkState
from tests.planner.test_search import drawn

MESH = generate_city(60)
AT_GATEWAYS = sorted(MESH.links_at(MESH.gateways))
ELSEWHERE = sorted({*MESH.links} - {*AT_GATEWAYS})


def lose(losses, pairs, rate, frame, packets=1000):
    losses.review(frame)
    for pair in pairs:
        losses.measure(pair, [LinkState(rate, packets)])
    losses.review(frame)
    return dict(losses.rates)


def test_when_most_of_a_gateways_links_turn_lossy_all_links_are_presumed_so_until_they_have_reported():
    losses = LinkLosses(MESH)
    assert lose(losses, AT_GATEWAYS[:1], 0.15, 100).keys() == {AT_GATEWAYS[0]}
    assert lose(losses, AT_GATEWAYS, 0.15, 110) == dict.fromkeys(MESH.links, 0.15)
    assert lose(losses, ELSEWHERE, 0, 200) == dict.fromkeys(MESH.links, 0.15)
    assert lose(losses, [], 0, 1200).keys() == set(AT_GATEWAYS)


def test_a_gateways_few_links_make_no_weather_until_those_beside_them_agree():
    mesh = drawn(
        [(0, 1), (0, 2), (0, 3), *((hub, 4 + leaf) for hub in (1, 2) for leaf in range(4))], {}, slots=9
    )
    losses, flapping = LinkLosses(mesh), [(0, 1), (0, 2)]
    assert lose(losses, flapping, 0.12, 100).keys() == set(flapping)
    assert lose(losses, mesh.links_at([1]), 0.12, 110) == dict.fromkeys(mesh.links, 0.12)


def test_the_presumption_ends_with_the_loss():
    losses = LinkLosses(MESH)
    lose(losses, AT_GATEWAYS, 0.15, 100)
    assert lose(losses, AT_GATEWAYS, 0, 400) == {}


def test_a_link_shares_the_weather_unless_its_own_sample_rules_that_out():
    losses, (thin, thick) = LinkLosses(MESH), ELSEWHERE[:2]
    lose(losses, AT_GATEWAYS, 0.02, 100)
    lose(losses, [thin], 0.06, 1200, packets=60)
    rates = lose(losses, [thick], 0.06, 1200)
    assert (rates[thin], rates[thick]) == (0.02, 0.06)


def test_a_link_that_falls_clear_waits_until_loss_has_stopped_turning_up_near_it():
    losses, link = LinkLosses(MESH), ELSEWHERE[-1]
    beside = next(other for other in ELSEWHERE if other != link and link[0] in other)
    lose(losses, [link], 0.1, 100)
    lose(losses, [beside], 0.1, 400)
    assert lose(losses, [link], 0, 450)[link] == 0.1
    assert link not in lose(losses, [], 0, 600)


def test_rates_a_step_of_rounding_from_the_weather_move_no_belief_and_are_no_trouble():
    losses, steps = LinkLosses(MESH), [0.0982, 0.1206, 0.1481]
    lose(losses, MESH.links, 0.1206, 100)
    for place, pair in enumerate(ELSEWHERE):
        rates = lose(losses, [pair], steps[place % 3], 2000)
    assert (rates, losses.changed_at) == (dict.fromkeys(MESH.links, 0.12), 100)


def test_a_link_that_surely_turns_lossy_is_trouble():
    losses = LinkLosses(MESH)
    lose(losses, ELSEWHERE[:1], 0.06, 100, packets=60)
    assert losses.changed_at == 0
    lose(losses, ELSEWHERE[1:2], 0.06, 200)
    assert losses.changed_at == 200


def test_links_that_show_a_change_of_loss_late_are_no_new_trouble():
    losses = LinkLosses(MESH)
    for place, (frame, trouble_frame) in enumerate([(200, 200), (1600, 200), (3000, 200), (5100, 5100)]):
        lose(losses, ELSEWHERE[place : place + 1], 0.1, frame)
        assert losses.changed_at == trouble_frame
