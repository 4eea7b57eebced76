"""A relay's viewers keep their address, and machines run together only if they agree."""

import dataclasses
import json
import shutil
import socket
from contextlib import ExitStack
from pathlib import Path

import pytest
from msgspec.structs import replace

from lanterncast.cli.main import main
from lanterncast.emulator.cluster.viewer_ports import claim_viewer_ports
from lanterncast.model.errors import UserError
from lanterncast.model.mesh_file import load_mesh
from lanterncast.protocol.net.config import LOOPBACK, Address, load_cluster, page_credential_in
from tests.cluster.rig import Command
from tests.cluster.test_machines import folder, start_air  # noqa: F401

HOSTS = ["--air", "hall", "--controllers", "hall", "--relays", "mill", "barn"]
NAMES = [f"r{n}" for n in range(150)]


@pytest.fixture
def claim(tmp_path, monkeypatch):
    """As a run does, on a machine with a memory of its own, and with blocks that no real run takes."""
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    monkeypatch.setattr("lanterncast.emulator.cluster.viewer_ports.VIEWER_PORTS", range(15_000, 16_000))

    def claim(front, names=NAMES, held=None):
        with ExitStack() as briefly:
            return claim_viewer_ports(Address(LOOPBACK, front), names, held or briefly)

    return claim


def test_a_runs_ports_outlast_a_changed_mesh_and_other_runs_and_two_runs_never_share_any(claim, monkeypatch):
    """E4. Z4: a viewer's address moved when another run started between a crash and the restart."""
    with ExitStack() as held:
        first, beside = claim(1, held=held), claim(2, held=held)
    between = claim(3)
    assert len({*first.values(), *beside.values(), *between.values()} - {0}) == 3 * len(NAMES)

    again = claim(1, ["new", *NAMES[1:]])
    assert len(set(again.values())) == len(NAMES) and all(again[name] == first[name] for name in NAMES[1:])

    with socket.create_server((LOOPBACK, beside["r7"])):
        moved = claim(2)
    assert [name for name in NAMES if moved[name] != beside[name]] == ["r7"]

    assert all(all(claim(front).values()) for front in range(4, 12))  # The oldest make way.

    monkeypatch.setattr(
        "lanterncast.emulator.cluster.viewer_ports.passing_ports", lambda: range(1000, 15_800)
    )
    assert min(claim(11).values()) >= 15_800


def without(mesh_file: Path, relay: str) -> Path:
    mesh = json.loads(mesh_file.read_text())
    mesh["relays"] = [site for site in mesh["relays"] if site["id"] != relay]
    mesh["links"] = [ends for ends in mesh["links"] if relay not in ends]
    mesh["access_points"] = [point for point in mesh["access_points"] if point["relay"] != relay]
    (path := mesh_file.with_name(f"without-{relay}.json")).write_text(json.dumps(mesh))
    return path


def places(cluster_folder, mesh_file):
    mesh = load_mesh(mesh_file)
    cluster = load_cluster(cluster_folder).placed(mesh)
    return {s.id: (cluster.group_of(r), cluster.relays[s.id].viewer_port) for r, s in enumerate(mesh.relays)}


def test_setup_run_again_moves_no_relay_and_keeps_both_credentials(ladder, tmp_path):
    """E4."""
    out, smaller = tmp_path / "cluster", without(ladder, "b0")
    assert main(["setup", str(without(ladder, "a1")), "--out", str(out), *HOSTS]) == 0
    before, secrets = places(out, out / "mesh.json"), (load_cluster(out).secret, page_credential_in(out))
    with pytest.raises(UserError, match="no place for relay 'a1'"):
        places(out, smaller)

    assert main(["setup", str(smaller), "--out", str(out), *HOSTS]) == 0

    after = places(out, smaller)
    assert after.pop("a1")[1] not in [port for _, port in before.values()]
    assert after.items() < before.items()
    assert (load_cluster(out).secret, page_credential_in(out)) == secrets and len(set(secrets)) == 2
    assert (out / "earlier.1" / "cluster.json").exists()


def test_a_roof_can_be_taken_out_of_a_cluster_folders_mesh_by_hand(ladder, tmp_path):
    assert main(["setup", str(ladder), "--out", str(out := tmp_path / "cluster"), *HOSTS]) == 0
    assert places(out, without(ladder, "b0")).items() < places(out, ladder).items()


def test_a_released_folder_keeps_its_ports_when_it_is_brought_up_to_date(tmp_path):
    out = Path(shutil.copytree(Path(__file__).parent / "released-cluster", tmp_path / "cluster"))
    old, before = load_cluster(out), places(out, out / "mesh.json")
    assert before["a0"] == (0, old.groups[0].first_viewer_port)
    hosts = ["--air", old.front.host, "--first-port", str(old.front.port)]
    hosts += ["--controllers", *(c.host for c in old.controllers), "--relays", *(g.host for g in old.groups)]
    assert main(["setup", str(without(out / "mesh.json", "b0")), "--out", str(out), *hosts]) == 0
    assert places(out, out / "mesh.json").items() < before.items()


def test_machines_must_agree_on_all_of_the_mesh_and_on_the_groups(ladder, tmp_path):
    """E4."""
    assert main(["setup", str(ladder), "--out", str(tmp_path / "cluster"), *HOSTS]) == 0
    mesh = load_mesh(ladder)
    cluster = load_cluster(tmp_path / "cluster").placed(mesh)
    others = [
        cluster.agreement(dataclasses.replace(mesh, access_points=mesh.access_points[:-1])),
        cluster.agreement(dataclasses.replace(mesh, link_loss=((mesh.links[0], 0.1),))),
        replace(cluster, relay_groups=(0, 0, 0, 0, 0, 1)).agreement(mesh),
    ]
    assert cluster.agreement(mesh) not in others
    assert cluster.agreement(
        dataclasses.replace(mesh, name="other", links=mesh.links[::-1])
    ) == cluster.agreement(mesh)


def test_a_machine_whose_mesh_lacks_an_access_point_is_refused(start, folder, tmp_path):  # noqa: F811
    stale = shutil.copytree(folder, tmp_path / "stale")
    mesh = json.loads((stale / "mesh.json").read_text())
    (stale / "mesh.json").write_text(json.dumps(mesh | {"access_points": mesh["access_points"][:-1]}))
    start_air(start, folder)

    machine = start("node", stale, "shard:1", "relays:1", kind=Command)

    assert machine.wait() == 2
    assert "this machine's mesh" in machine.stderr.splitlines()[-1]
