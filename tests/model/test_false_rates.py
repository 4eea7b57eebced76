import json

import pytest

from lanterncast.model.errors import UserError
from lanterncast.model.mesh_file import parse_mesh


def mesh_file(radio, layers):
    return json.dumps(
        {
            "radio": radio,
            "layers": [{"mbps": mbps, "slots": slots} for mbps, slots in layers],
            "relays": [{"id": "hall", "x": 0, "y": 0, "gateway": True}],
            "links": [],
            "access_points": [],
        }
    )


@pytest.mark.parametrize(
    ("radio", "layers", "advice"),
    [
        ({"slot_bytes": 128}, [(0.4, 1), (1.2, 2)], r"layer 1 .* carry 0\.0704.*\[6, 12\] slots"),
        ({"frame_ms": 20}, [(0.2, 1), (1.2, 2)], r"layer 2 .* carry 0\.4\..*\[1, 5\] slots"),
        ({}, [(0.1, 3), (1.2, 1)], r"layer 2 adds 1\.1 .*\[3, 3\] slots"),
    ],
)
def test_a_layer_that_claims_more_than_its_slots_carry_is_refused_unless_it_has_run(radio, layers, advice):
    with pytest.raises(UserError, match=advice):
        parse_mesh(mesh_file(radio, layers))
    assert parse_mesh(mesh_file(radio, layers), recorded=True).layers[-1].mbps == 1.2


def test_rates_may_be_rounded_or_modest():
    assert len(parse_mesh(mesh_file({"frame_ms": 6}, [(0.667, 1), (1.333, 1), (1.5, 1)])).layers) == 3
