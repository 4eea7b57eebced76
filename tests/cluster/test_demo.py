"""The demo's city."""

import pytest

from lanterncast.cli import demo_command
from lanterncast.model.mesh import USABLE_LOSS


@pytest.mark.parametrize(
    ("cores", "room", "relays"), [(2, 9000, 40), (8, 9000, 500), (8, 600, 200), (64, 9000, 2000)]
)
def test_it_fits_the_cores_and_the_memory(monkeypatch, cores, room, relays):
    monkeypatch.setattr(demo_command, "usable_cores", lambda: cores)
    monkeypatch.setattr(demo_command, "relays_in_memory", lambda: room)
    assert demo_command.fitting_relays() == relays


def test_nearly_every_link_loses_packets_and_all_are_usable():
    mesh = demo_command.city(200)
    assert len(mesh.link_loss) > 0.9 * len(mesh.links)
    assert 0.1 < max(loss for _, loss in mesh.link_loss) < USABLE_LOSS
