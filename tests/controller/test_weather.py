from lanterncast.controller.losses import LinkLosses
from lanterncast.maps.generate import generate_city
from lanterncast.wire.cable import LinkState

MESH = generate_city(60)
AT_GATEWAYS = sorted(MESH.links_at(MESH.gateways))


def lose(losses, pairs, rate, frame):
    for pair in pairs:
        losses.measure(pair, [LinkState(rate, 1000)])
    losses.review(frame)
    return dict(losses.rates)


def test_when_most_of_a_gateways_links_turn_lossy_all_links_are_presumed_so_until_they_have_reported():
    losses = LinkLosses(MESH)
    assert lose(losses, AT_GATEWAYS[:1], 0.15, 100).keys() == {AT_GATEWAYS[0]}
    assert lose(losses, AT_GATEWAYS, 0.15, 110) == dict.fromkeys(MESH.links, 0.2)
    assert lose(losses, [], 0, 1200).keys() == set(AT_GATEWAYS)


def test_the_presumption_ends_with_the_loss():
    losses = LinkLosses(MESH)
    lose(losses, AT_GATEWAYS, 0.15, 100)
    assert lose(losses, AT_GATEWAYS, 0, 300) == {}
