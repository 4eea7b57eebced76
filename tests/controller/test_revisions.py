"""A mesh that grows while its relays stay as they were installed."""

import random
from dataclasses import replace
from pathlib import Path

import pytest

from benchmarks.room import admitted, grown
from lanterncast.model.mesh import Layer, Mesh, Radio, Site, link
from lanterncast.model.mesh_file import load_mesh
from lanterncast.model.rules import broken_rules
from lanterncast.nodes.controller.installation import install
from lanterncast.planner.room import NoRoom
from lanterncast.protocol.messages.cable import Commit
from lanterncast.protocol.messages.site import MOST_ADDED_SLOTS, SITE_BYTES, SiteConfig
from lanterncast.tools.maps.generate import generate_city


def sites(installation, count):
    return [installation.site(relay, 1).pack() for relay in range(count)]


@pytest.mark.parametrize("shape", ["town", "ring"])
def test_ten_roofs_in_a_row_fit_and_no_installed_relay_changes(shape):
    mesh, chance = generate_city(450, 3, shape), random.Random(0)
    halfway = grown(mesh, chance, 5)
    last = grown(halfway.mesh, chance, 5)
    assert sites(last, 450) == sites(install(mesh), 450) and sites(last, 455) == sites(halfway, 455)
    assert len(set(last.wards)) > 1
    for relay in range(450, 460):
        site = last.site(relay, 1)
        assert site.turn and site.ward in {last.wards[other] for other in last.mesh.neighbours[relay]}
        assert (site.fingerprint, site.birth_epoch) == (install(mesh).fingerprint, 1)


def test_a_commit_of_0_3_0_still_yields_its_own_rescue_plan_which_left_no_room():
    """The fingerprint and the count of slots are what that release gave."""
    ours = install(load_mesh(Path(__file__).parents[2] / "benchmarks/cities/lantern-bay.json"))
    commit = Commit(ours.rescue, ours.mesh.fingerprint, 20, 20, site_fingerprint=13993733270751335673)
    now, then = (sum(len(row.slots[0]) for row in plan.rows if row.slots) for plan in ours.plans_of(commit))
    assert now < then == 2490


def test_the_largest_site_of_an_added_roof_fits_its_bytes_and_reads_back():
    site = SiteConfig(7, 2, 2**64 - 1, 32, (31, 4095), tuple(range(MOST_ADDED_SLOTS)), (True,), 2**31 - 1)
    assert len(site.pack()) <= SITE_BYTES + 1 and SiteConfig.unpack(site.pack()) == site


def test_a_new_link_is_refused_exactly_if_installed_relays_would_collide_and_names_them():
    mesh, chance, refused = generate_city(120, 1, "strip"), random.Random(0), 0
    for _ in range(40):
        wider = replace(mesh, links=tuple({*mesh.links, link(*chance.sample(range(120), 2))}))
        if len(wider.links) == len(mesh.links):
            continue
        breaches = " ".join(broken_rules(wider, install(mesh).rescue))
        try:
            assert sites(install(admitted(mesh, wider)), 120) == sites(install(mesh), 120)
            assert not breaches
        except NoRoom as refusal:
            refused += 1
            assert refusal.relays == [r for r, site in enumerate(mesh.relays) if repr(site.id) in breaches]
            assert repr(mesh.relays[refusal.relays[0]].id) in str(refusal)
    assert 0 < refused < 40


def test_a_roof_for_which_no_turn_is_free_is_refused():
    pair = Site("g", 0, 0, True), Site("a", 1, 0)
    mesh = Mesh("full", Radio(slots=2), (Layer(0.4, 1),), pair, ((0, 1),), ())
    wider = replace(mesh, relays=(*pair, Site("b", 2, 0)), links=((0, 1), (0, 2)))
    with pytest.raises(NoRoom, match="no control turn is free for relay 'b'; in the way: 'g'"):
        admitted(mesh, wider)


def test_where_only_links_interfere_the_turns_leave_room_for_roofs_that_join_strangers():
    city, chance = generate_city(40, 2, "strip"), random.Random(0)
    mesh = replace(city, radio=Radio(interference_m=1))
    assert all(grown(mesh, chance, 3) for _ in range(10))
