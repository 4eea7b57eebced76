"""F810: in a large city, 3% of the links take too long to be measured and reported."""

import dataclasses
from itertools import islice
from random import Random

import pytest
from msgspec.structs import replace

from lanterncast.model.lineage import revised
from lanterncast.model.mesh import Revision, Site
from lanterncast.nodes.controller.beliefs import Beliefs
from lanterncast.nodes.controller.downpour import Downpour
from lanterncast.nodes.controller.installation import install
from lanterncast.nodes.controller.rescue import Rescue
from lanterncast.tools.maps.generate import generate_city
from lanterncast.tools.maps.nights.nights import generate_night
from tests.controller.test_rescue import Watch


@pytest.mark.parametrize(
    ("relays", "share", "loss", "calls"),
    [(900, 0.02, 0.6, True), (900, 0.02, 0.3, False), (900, 0.014, 0.6, False), (200, 0.02, 0.6, False)],
)
def test_f810_half_as_many_links_make_a_downpour_if_they_are_many_and_lose_heavily(
    relays, share, loss, calls
):
    downpour = Downpour(mesh := generate_city(relays, 1))
    for pair in Random(1).sample(mesh.links, int(share * len(mesh.links))):
        downpour.note_unusable(pair, loss)
    assert downpour.is_on == downpour.is_wide() == calls
    downpour.note_rescue(0)
    assert not downpour.is_wide() and downpour.is_measured == calls


def test_f1036_the_links_of_one_district_make_no_downpour_however_many_they_are():
    downpour = Downpour(mesh := generate_city(900, 1))
    district = set(list(mesh.hops())[:80])
    for pair in filter(district.issuperset, mesh.links):
        downpour.note_unusable(pair, 0.6)
    assert downpour.is_on and not downpour.is_wide()


def test_f810_links_that_fall_silent_all_over_the_city_make_one_before_any_is_measured():
    downpour = Downpour(mesh := generate_city(900, 1))
    assert downpour.is_wide(Random(1).sample(mesh.links, len(mesh.links) // 50))


def test_f1225_reports_that_trail_a_downpours_rescue_call_for_no_other():
    downpour = Downpour(mesh := generate_city(900, 1))
    first, trailing, later = (mesh.links[start::20] for start in range(3))
    for frame, links, is_wide in ((0, first, True), (150, trailing, False), (250, later, True)):
        downpour.review(frame)
        for pair in links:
            downpour.note_unusable(pair, 0.6)
        assert downpour.is_wide() == is_wide
        if not frame:
            downpour.note_rescue(100)


def test_f1405_a_squall_round_a_few_masts_is_no_downpour_however_many_roofs_they_have():
    downpour = Downpour(mesh := generate_night("rough", 3).mesh)
    masts = sorted(range(9), key=lambda mast: -len(mesh.neighbours[mast]))[:3]
    assert sum(len(mesh.neighbours[mast]) for mast in masts) > len(mesh.relays) / 3
    for mast in masts:
        for roof in mesh.neighbours[mast][-12:]:
            downpour.note_unusable((roof, mast), 0.6)
    assert downpour.is_on and not downpour.is_wide()


@pytest.mark.parametrize(("spoilt_a_second", "seconds"), [(10, 3), (50, 12)])
def test_f1641_a_rescue_goes_on_while_word_of_spoilt_links_pours_in(spoilt_a_second, seconds):
    mesh = generate_city(300, 1)
    sites = (replace(site, gateway=not relay) for relay, site in enumerate(mesh.relays))
    watch = Watch(mesh := dataclasses.replace(mesh, relays=tuple(sites)), install(mesh).rescue)
    downpour, links = watch.beliefs.links.losses.downpour, iter(mesh.links)
    watch.rescue = Rescue(mesh.radio, watch.beliefs, watch.reach, start := watch.frame)
    for pair in islice(links, 300):
        downpour.note_unusable(pair, 0.6)
    while watch.after(10) and watch.frame < start + 1300:
        for pair in islice(links, spoilt_a_second // 10):
            downpour.note_unusable(pair, 0.6)
    assert watch.frame - start == pytest.approx(100 * seconds, abs=10)


def test_f2720_a_head_ends_beliefs_count_the_links_of_added_roofs():
    """A head-end keeps its beliefs through an `apply`, and begins a new watch."""
    beliefs = Beliefs(mesh := generate_city(12, 1))
    links = tuple((relay, 12 + relay) for relay in range(6))
    roofs = tuple(Site(f"new{relay}", 0, relay) for relay in range(6))
    beliefs.take_mesh(revised(mesh, (Revision(roofs, links),)))
    assert beliefs.links.losses.downpour.is_wide(links)
