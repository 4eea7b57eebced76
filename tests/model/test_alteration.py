"""Whatever a mesh document says, a running cluster's mesh only gains relays and links, at its end."""

from dataclasses import replace

import pytest
from msgspec import structs

from lanterncast.model.alteration import alteration, altered
from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Radio
from tests.simulation.stories import sketch

MESH = sketch("gabc", "gb")


def test_a_document_that_reorders_drops_and_adds_moves_no_relay_or_link():
    g, a, b, c = MESH.relays
    sites = structs.replace(c, id="n"), b, a, g
    wanted = replace(MESH, relays=sites, links=((0, 1), (2, 3), (1, 3)), access_points=())
    new = altered(MESH, alteration(MESH, wanted))
    assert (new.relays, new.links) == ((*MESH.relays, sites[0]), (*MESH.links, (2, 4)))
    assert (new.retired, new.retired_links) == ({3}, {(1, 2)})


@pytest.mark.parametrize(
    ("change", "words"),
    [
        ({"radio": Radio(slots=119)}, "the radio or the layers"),
        ({"layers": MESH.layers[:-1]}, "the radio or the layers"),
    ],
)
def test_what_relays_were_installed_with_cannot_change(change, words):
    with pytest.raises(UserError, match=words):
        alteration(MESH, replace(MESH, **change))
