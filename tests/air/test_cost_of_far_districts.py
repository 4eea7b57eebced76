"""F1023: what the air's machine must do in each frame of a large city on many machines, counted."""

import pytest

from lanterncast.emulator.air.exchange import recorders_districts
from lanterncast.emulator.cluster.layout import on_machines
from lanterncast.model import districts
from lanterncast.protocol.net.config import Settings
from lanterncast.tools.maps.generate import generate_city
from tests.air.test_recorders_lag import DISTRICT_FRAME_S

TOO_SLOW = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="F1023: one recorder plays every far district a second time"
)


@pytest.mark.parametrize("count", [4, pytest.param(16, marks=TOO_SLOW)], ids=["1,000 relays", "4,000 relays"])
def test_the_recorder_can_play_its_districts_within_a_frame(monkeypatch, count):
    """The districts have ten relays in place of 250, since only their number matters."""
    monkeypatch.setattr(districts, "DISTRICT_RELAYS", 10)
    mesh, machines = generate_city(10 * count, seed=1023), [f"10.0.1.{n}" for n in range(count)]
    others = {"air": "10.0.0.1", "head_ends": ["10.0.0.2"], "controllers": ["10.0.0.3"]}
    cluster = on_machines(mesh, Settings(), groups=machines, first_port=None, **others)
    if districts.district_count(mesh) != count:
        pytest.fail("the city has another number of districts")

    assert len(recorders_districts(cluster, mesh)) * DISTRICT_FRAME_S <= mesh.radio.frame_ms / 1000
