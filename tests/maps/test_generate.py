import hashlib
import math

import pytest

from lanterncast.model.errors import UserError
from lanterncast.model.mesh_file import mesh_json, parse_mesh
from lanterncast.tools.maps.generate import RANGE_M, SHAPES, generate_city


@pytest.mark.parametrize("shape", SHAPES)
@pytest.mark.parametrize("relays", [1, 2, 3, 7, 45, 300])
def test_every_city_is_a_valid_mesh_of_the_size_asked_for_and_joined_up(shape, relays):
    for seed in range(4):
        gateways = min(relays, seed + 1)
        mesh = parse_mesh(mesh_json(generate_city(relays, seed, shape, gateways)).decode())
        assert (len(mesh.relays), len(mesh.gateways), len(mesh.hops())) == (relays, gateways, relays)


@pytest.mark.parametrize("shape", SHAPES)
def test_the_seed_alone_decides_the_city(shape):
    first, again, other = (mesh_json(generate_city(80, seed, shape)) for seed in (1, 1, 2))
    assert first == again != other


def test_the_default_city_has_900_relays_with_about_nine_links_each_and_none_out_of_range():
    mesh = generate_city()
    places = [(site.x, site.y) for site in mesh.relays]
    assert (len(mesh.relays), len(mesh.access_points)) == (900, 2400)
    assert 8.5 < 2 * len(mesh.links) / 900 < 10.5
    assert max(math.dist(places[a], places[b]) for a, b in mesh.links) <= RANGE_M


def test_more_gateways_than_relays_is_refused():
    with pytest.raises(UserError, match="1 to 3 gateways, not 4"):
        generate_city(3, gateways=4)


@pytest.mark.parametrize(
    ("shape", "digest"),
    [("town", "631f6cf2eab4"), ("river", "8203d1cb1fcd"), ("hub-and-spoke", "0080bbdd71a4")],
)
def test_a_seed_draws_the_city_that_it_drew_in_the_first_release(shape, digest):
    assert hashlib.sha256(mesh_json(generate_city(80, 1, shape))).hexdigest().startswith(digest)


@pytest.mark.parametrize("shape", SHAPES)
def test_hubs_get_their_leaves_out_of_the_relays_asked_for(shape):
    mesh = generate_city(100, 2, shape, hubs=2, leaves=40)
    assert len(mesh.hops()) == len(mesh.relays) == 100
    hubs = [hub for (hub,) in mesh.neighbours[20:]]
    assert [hubs.count(hub) for hub in set(hubs)] == [40, 40]
    with pytest.raises(UserError, match="0 to 2 hubs of 40 leaves, not 3"):
        generate_city(100, 2, shape, hubs=3, leaves=40)


def test_losses_fall_on_their_share_of_the_links_and_change_nothing_else():
    dry, wet = generate_city(200), generate_city(200, lossy_share=0.4, max_loss=0.2)
    assert (wet.relays, wet.links, wet.access_points) == (dry.relays, dry.links, dry.access_points)
    assert len(wet.link_loss) / len(wet.links) == pytest.approx(0.4, abs=0.05)
    assert 0.18 < max(rate for _, rate in wet.link_loss) <= 0.2
    assert parse_mesh(mesh_json(wet).decode()).link_loss == wet.link_loss
