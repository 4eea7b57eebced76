"""A mesh that grows while its relays stay as they were installed."""

import random
from dataclasses import replace
from pathlib import Path

import pyarrow.parquet as pq
import pytest

from benchmarks.room import grown
from lanterncast.controller.installation import install
from lanterncast.maps.generate import generate_city
from lanterncast.model.errors import UserError
from lanterncast.model.lineage import neighbours_by_age, revision_of
from lanterncast.model.mesh import AccessPoint, Layer, Mesh, Radio, Site, link, load_mesh
from lanterncast.model.rules import broken_rules
from lanterncast.planner.room import NoRoom
from lanterncast.wire.cable import Commit
from lanterncast.wire.site import MOST_ADDED_SLOTS, SITE_BYTES, SiteConfig
from tests.simulation.stories import running, sketch
from tests.simulation.watching import dark


def sites(installation, count):
    return [installation.site(relay).pack() for relay in range(count)]


@pytest.mark.parametrize("shape", ["town", "ring"])
def test_ten_roofs_in_a_row_fit_and_no_installed_relay_changes(shape):
    mesh, chance = generate_city(450, 3, shape), random.Random(0)
    halfway = grown(mesh, chance, 5)
    last = grown(halfway.mesh, chance, 5)
    assert sites(last, 450) == sites(install(mesh), 450) and sites(last, 455) == sites(halfway, 455)
    assert len(set(last.wards)) > 1
    for relay in range(450, 460):
        site = last.site(relay)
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
        breaches = " ".join(broken_rules(wider, install(mesh).rescue))
        try:
            assert sites(install(revision_of(mesh, wider, 9)), 120) == sites(install(mesh), 120)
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
        install(revision_of(mesh, wider, 3))


@pytest.mark.parametrize(
    ("change", "words"),
    [
        (lambda mesh: {"relays": mesh.relays[::-1]}, "must stay as it is"),
        (lambda mesh: {"relays": mesh.relays[:-1]}, "must stay as it is"),
        (lambda mesh: {"links": mesh.links[1:]}, "the link from .* must stay"),
        (lambda mesh: {"radio": Radio(slots=119)}, "the radio and the layers"),
    ],
)
def test_a_revision_only_appends(change, words):
    mesh = sketch("gab")
    with pytest.raises(UserError, match=words):
        revision_of(mesh, replace(mesh, **change(mesh)), 3)


def with_roof_n(epoch):
    """It stands beside g, and a new link joins g to c."""
    mesh = sketch("gab", "ac")
    g, n, c = mesh.relay_index["g"], len(mesh.relays), mesh.relay_index["c"]
    wider = replace(
        mesh,
        relays=(*mesh.relays, Site("n", 5, 5)),
        links=(*mesh.links, (g, n), (g, c)),
        access_points=(*mesh.access_points, *[AccessPoint("at n", n, 1)] * (epoch == 1)),
    )
    return revision_of(mesh, wider, epoch)


def test_founders_serve_a_new_roof_and_report_a_new_link_in_a_place_of_its_own(tmp_path):
    mesh = with_roof_n(1)
    g, a, c = (mesh.relay_index[name] for name in "gac")
    assert neighbours_by_age(mesh)[c] == (a, g) != mesh.neighbours[c]
    with running(mesh, tmp_path) as city:
        assert sites(city.installation, 4) == sites(install(mesh.before), 4)
        city.do("cut", links=[["g", "c"]])
        city.wait(3)
        assert not dark(city)
        assert city.commits[max(city.commits)].down_links == {(g, c)}


def test_a_roof_that_is_switched_on_early_is_silent_until_its_epoch(tmp_path):
    with running(mesh := with_roof_n(3), tmp_path) as city:
        city.do("kill", head_end=True)
        city.do("restart", head_end=True)
        city.wait(3)
    sent = pq.read_table(tmp_path / "sent", filters=[("relay", "=", mesh.relay_index["n"])])
    assert min(sent["epoch"].to_pylist()) == 3
