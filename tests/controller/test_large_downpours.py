"""F810: in a large city, 3% of the links take too long to be measured and reported."""

import pytest

from lanterncast.nodes.controller.downpour import Downpour
from lanterncast.tools.maps.generate import generate_city


@pytest.mark.parametrize(
    ("relays", "share", "loss", "calls"),
    [(900, 0.02, 0.6, True), (900, 0.02, 0.3, False), (900, 0.014, 0.6, False), (200, 0.02, 0.6, False)],
)
def test_f810_half_as_many_links_make_a_downpour_if_they_are_many_and_lose_heavily(
    relays, share, loss, calls
):
    downpour = Downpour(mesh := generate_city(relays, 1))
    for pair in mesh.links[: int(share * len(mesh.links))]:
        downpour.note_unusable(pair, loss)
    assert downpour.is_on == downpour.is_unmeasured == calls
    downpour.note_rescue(0)
    assert not downpour.is_unmeasured and downpour.is_measured == calls
