"""Backhaul links in mesh, plan and scenario files."""

import json

import pytest

from lanterncast.model.backhaul import Backhaul
from lanterncast.model.errors import UserError
from lanterncast.model.mesh import mesh_json, parse_mesh

DISH = {"ends": ["c", "b"], "mbps": 100}


def document(*backhaul):
    """a - b and c - d on the air, with an access point on d."""
    return {
        "name": "two halves",
        "layers": [{"mbps": 0.4, "slots": 1}, {"mbps": 1.2, "slots": 2}, {"mbps": 2.0, "slots": 2}],
        "relays": [{"id": name, "x": 5000 * n, "y": 0, "gateway": not n} for n, name in enumerate("abcd")],
        "links": [["a", "b"], ["c", "d"]],
        "backhaul": backhaul,
        "access_points": [{"id": "ap", "relay": "d", "asks": 3}],
    }


def mesh_with(*backhaul):
    return parse_mesh(json.dumps(document(*backhaul)))


@pytest.mark.parametrize(
    ("given", "meant"),
    [
        ({}, Backhaul((2, 1), 100)),
        ({"loss": 0.1}, Backhaul((2, 1), 100, 0.1, 0.1)),
        ({"loss": 0.1, "loss_back": 0}, Backhaul((2, 1), 100, 0.1, 0)),
        ({"loss_back": 0.2, "delay_ms": 7, "assumed": True}, Backhaul((2, 1), 100, 0, 0.2, 7, assumed=True)),
    ],
)
def test_a_backhaul_link_is_saved_as_it_was_read(given, meant):
    mesh = mesh_with(DISH | given)
    assert mesh.backhaul == (meant,)
    assert json.loads(mesh_json(mesh))["backhaul"] == [DISH | given]


@pytest.mark.parametrize(
    ("backhaul", "cause"),
    [
        ([DISH | {"ends": ["b", "b"]}], "joins relay 'b' to itself"),
        ([DISH | {"ends": ["b", "z"]}], "unknown relay 'z'"),
        ([DISH, DISH | {"ends": ["b", "c"]}], "'b' to 'c' is listed twice"),
        ([{"ends": ["b", "c"]}], "missing required field `mbps`"),
        ([DISH | {"mbps": 0}], r"backhaul\[0\].mbps"),
        ([DISH | {"mbps": "nan"}], r"backhaul\[0\].mbps"),
        ([DISH | {"loss": 5}], r"backhaul\[0\].loss"),
        ([DISH | {"delay_ms": -1}], r"backhaul\[0\].delay_ms"),
    ],
)
def test_a_bad_backhaul_link_is_refused_with_its_cause(backhaul, cause):
    with pytest.raises(UserError, match=cause):
        mesh_with(*backhaul)


def test_backhaul_joins_relays_and_adds_no_interference():
    mesh, without = mesh_with(DISH), mesh_with()
    assert mesh.hops() == {0: 0, 1: 1, 2: 2, 3: 3}
    assert mesh.hops(down_backhaul={(1, 2)}) == mesh.hops(drained={1}) == without.hops() == {0: 0, 1: 1}
    assert (mesh.interference != without.interference).nnz == 0


def test_only_what_a_plan_must_fit_is_in_the_fingerprint():
    mesh, lossy = mesh_with(DISH), mesh_with(DISH | {"loss": 0.1})
    assert len({mesh.fingerprint, mesh_with().fingerprint, mesh_with(DISH | {"mbps": 2}).fingerprint}) == 3
    assert lossy.fingerprint == mesh.fingerprint
    assert lossy.digest != mesh.digest == mesh_with(DISH | {"ends": ["b", "c"]}).digest


def test_a_mesh_with_no_backhaul_is_known_as_it_was_in_release_0_4():
    mesh = mesh_with()
    assert (mesh.fingerprint, mesh.digest) == ("01534411a2102c56", "2f39baa4812ed2a1")
    assert b"backhaul" not in mesh_json(mesh)
