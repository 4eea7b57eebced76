"""What standing loss and failures cost those whom they need not touch, and whether that is won back."""

from lanterncast.tools.maps.generate import generate_city
from tests.simulation.stories import running
from tests.simulation.watching import play_out

CITY = generate_city(60, seed=3)


def floor_mbps(city):
    return city.commits[max(city.commits)].floor_mbps


def test_f9_light_standing_loss_costs_little_rate_and_few_changes(tmp_path):
    with running(CITY, tmp_path) as city:
        city.do("loss", rate=0.03)
        city.wait(12)
        play_out(city)
    assert city.report.worst_served_mbps > 5 and city.report.unasked_switches_per_min_max <= 2


def test_f12_the_ladder_is_won_back_soon_after_bursts_end(tmp_path):
    with running(CITY, tmp_path) as city:
        dry_mbps = floor_mbps(city)
        city.do("loss", rate=0.12, burst_ms=60)
        city.wait(4)
        assert floor_mbps(city) < dry_mbps
        city.do("loss", rate=0)
        city.wait(8)
        assert floor_mbps(city) == dry_mbps
