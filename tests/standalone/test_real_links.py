"""The promises on IP links as they really are: with queues, reordering, wrong delays and wrong clocks."""

from dataclasses import replace
from itertools import pairwise

import pytest
from msgspec import structs

from tests.standalone import ip_weather
from tests.standalone.ip_town import ALL, IpTown, ip_mesh
from tests.standalone.wires import Download

FOUND_WITHIN_S = 8


@pytest.fixture
def town_of(tmp_path, monkeypatch):
    return lambda mesh, **options: IpTown(mesh, tmp_path, monkeypatch, **options)


def starved_s(town, since_s):
    return max(town.starved_s(name, since_s) for name in town.layers)


def fewest_layers(town, seconds):
    since_s = town.wait(seconds)
    return min(layers for name, layers in town.fewest_layers(since_s).items() if name in town.layers)


def test_w2031_a_link_that_is_quicker_than_its_file_is_not_called_cut_and_moves_no_clock(town_of):
    town = town_of(ip_mesh("gabc", ga=30, ab=200, bc=60))
    town.wire("bc", ms=60)
    town.wait(10)
    assert fewest_layers(town, 3) == ALL and not town.beliefs.links.reported
    assert all(-0.03 < town.ahead_s(name) <= 0 for name in "abc")


def test_w2031_gateways_whose_clocks_are_apart_both_play_and_either_can_take_over(town_of):
    town = town_of(ip_mesh("gabk", gateways="gk"), ahead_s={"k": -0.19})
    town.wait(8)
    assert fewest_layers(town, 4) == ALL and not town.beliefs.links.reported
    town.kill("g")
    since_s = town.wait(8)
    assert fewest_layers(town, 3) == ALL and starved_s(town, since_s) < 1
    assert town.named(town.beliefs.links.reported) <= {"ag", "gg"} and town.ahead_s("b") < -0.1


def test_w2031_a_lone_gateway_whose_clock_is_behind_is_known_to_be_fed(town_of):
    town = town_of(ip_mesh("ga"), ahead_s={"g": -0.19})
    town.wait(5)
    for _ in range(40):
        town.wait(0.025)
        assert town.beliefs.is_fed(town.frame - 1) and all(town.layers.values())


@pytest.mark.parametrize("queue_ms", [1200, 2000])
def test_f2042_a_download_behind_a_deep_queue_darkens_nobody(queue_ms, town_of):
    town = town_of(ip_mesh("gab"))
    town.wire("ga", ms=5, mbps=10, queue_ms=queue_ms)
    town.wait(6)
    town.wire("ga", one_way=True, download=Download(town.now_s))
    assert starved_s(town, town.wait(40)) < 3


def test_f2562_a_probe_does_not_pass_a_layer_that_only_the_queue_has_room_for(town_of):
    town = town_of(ip_mesh("gab"))
    town.wait(6)
    town.wire("ga", ms=5, mbps=1.6, queue_ms=2000)
    town.wait(24)
    assert fewest_layers(town, 36) == 2


@pytest.mark.parametrize(("mbps", "fitting"), [(0.9, {1}), (2, {2, 3})])
def test_f2042_a_thin_link_with_a_deep_queue_carries_what_fits_and_its_probes_cost_nothing(
    mbps, fitting, town_of
):
    """Three layers' real bytes just fit in 2 Mbps, but without the tenth to spare that a probe looks for."""
    town = town_of(ip_mesh("gab"))
    town.wait(6)
    town.wire("ga", ms=5, mbps=mbps, queue_ms=2000)
    assert starved_s(town, town.wait(20)) < 3
    assert fewest_layers(town, 18) in fitting and not town.rescues
    assert starved_s(town, town.now_s - 18) <= 0 and town.wires["ga"]._free_s < town.now_s + 0.3
    town.wire("ga", mbps=100)
    town.wait(16)
    assert fewest_layers(town, 1) == ALL


def test_f2042_a_way_round_that_is_far_slower_than_its_file_carries_every_layer(town_of):
    town = town_of(ip_mesh("gab", way := "g123a"))
    for ends in pairwise(way):
        town.wire("".join(ends), ms=300)
    town.wait(10)
    town.wire("ga", loss=1)
    assert starved_s(town, town.wait(12)) < 3 and fewest_layers(town, 3) == ALL


@pytest.mark.parametrize("true_ms", [(5, 5), (1, 120)], ids=["overstated", "uneven"])
def test_f2043_time_gains_nothing_by_going_round_a_ring(true_ms, town_of):
    town = town_of(ip_mesh("gab", "gbc", "gca", ab=60, bc=60, ca=60))
    for ends in ("ab", "bc", "ca"):
        town.wire(ends, one_way=True, ms=true_ms[0])
        town.wire(ends[::-1], one_way=True, ms=true_ms[1])
    town.wait(5)
    for name in "abc":
        town.wire(f"g{name}", loss=0.15, burst_ms=100)
    since_s = town.now_s
    for _ in range(12):
        town.wait(2)
        assert max(map(town.ahead_s, "abc")) < 0.4
    assert starved_s(town, since_s) < 1


@pytest.mark.parametrize("jitter_ms", [2, 60])
def test_f2044_reordering_costs_no_layer_and_is_no_loss(jitter_ms, town_of):
    town = town_of(ip_mesh("gab", ga=20))
    town.wire("ga", ms=20, jitter_ms=jitter_ms, reorders=True)
    town.wait(10)
    assert fewest_layers(town, 4) == ALL and not town.beliefs.links.down
    assert max(town.roofs[1].relay._neighbours._links[place].loss for place in (0, 1)) < 0.01


@pytest.mark.parametrize("queue_ms", [0, 100, 2000])
def test_w2020_a_spare_link_that_cannot_carry_the_base_layer_is_known_until_it_is_wide(queue_ms, town_of):
    town = town_of(ip_mesh("gmq", "gpq"))
    town.wait(6)
    spare = (
        "mq" if town.room.newest.plan.rows[town.names.index("q")].parent == town.names.index("p") else "pq"
    )
    town.wire(spare, one_way=True, mbps=0.24, queue_ms=queue_ms)
    town.wait(FOUND_WITHIN_S)
    for _ in range(12):
        assert town.named(town.beliefs.capacities.too_thin) == {spare}
        town.wait(1)
    town.wire(spare, mbps=100, queue_ms=50)
    town.wait(12)
    assert not town.beliefs.capacities.too_thin


def test_a_usable_spare_link_that_is_thin_and_lossy_is_not_called_too_thin(town_of):
    town = town_of(ip_mesh("gmq", "gpq"))
    for ends in ("mq", "pq"):
        town.wire(ends, mbps=0.9, loss=0.2)
    for _ in range(30):
        town.wait(1)
        assert not town.beliefs.capacities.too_thin


def test_f2205_a_roof_that_returns_beside_a_gateway_with_no_video_stays_up(town_of):
    town = town_of(ip_mesh("gak", gateways="gk", ga=60))
    town.wire("ga", ms=60)
    town.wait(4)
    town.uncabled.add(town.names.index("k"))
    town.wait(2)
    town.kill("a")
    town.wait(8)
    town.boot("a")
    town.wait(3)
    assert town.boots["a"] == 2 and all(town.layers.values())


def test_the_leader_knows_how_slow_a_link_really_is_and_forgets_it_once_it_is_quick(town_of):
    town = town_of(ip_mesh("gab", ab=100))
    town.wire("ga", ms=400)
    town.wire("ab", ms=100)
    town.wait(FOUND_WITHIN_S)
    assert town.beliefs.capacities.slower[0, 1] == pytest.approx(400, abs=50)
    assert town.beliefs.capacities.slower.keys() == {(0, 1), (1, 0)} and not town.beliefs.cable_frames
    town.wire("ga", ms=1)
    town.wait(24)
    assert not town.beliefs.capacities.slower


def test_a_link_whose_rating_is_short_of_whole_layers_recovers_from_a_queue(town_of):
    mesh = ip_mesh("ga")
    town = town_of(replace(mesh, backhaul=(structs.replace(mesh.backhaul[0], mbps=4.7),)))
    town.wait(8)
    before = fewest_layers(town, 1)
    town.wire("ga", mbps=1, queue_ms=2000)
    town.wait(5)
    town.wire("ga", mbps=100)
    town.wait(25)
    assert fewest_layers(town, 1) == before == ALL


@pytest.mark.long
@pytest.mark.parametrize("seed", [1, 10])
def test_a_town_that_is_drawn_from_a_seed_keeps_the_promises(seed, tmp_path, monkeypatch):
    assert ip_weather.play(seed, tmp_path, monkeypatch)[0] == []


def test_f2761_a_lossy_link_keeps_its_copies_behind_a_queue_that_backing_off_does_not_drain(town_of):
    town = town_of(ip_mesh("ga"))
    town.wire("ga", ms=60, jitter_ms=30, loss=0.05, mbps=10, queue_ms=1200)
    town.wait(16)
    town.wire("ga", one_way=True, download=Download(town.now_s))
    assert starved_s(town, town.wait(45)) < 3


@pytest.mark.xfail(raises=AssertionError, strict=False, reason="bug F2761 is open")
def test_f2761_a_lossy_link_that_turns_thin_behind_a_deep_queue_is_soon_lit_again(town_of):
    town = town_of(ip_mesh("gab"))
    town.wait(6)
    town.wire("ga", ms=5, mbps=1, queue_ms=2000, loss=0.05)
    assert starved_s(town, town.wait(15)) < 3
