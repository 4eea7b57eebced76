"""Roofs that were installed before 0.5.0 keep their rescue slots, though a new set-up gives masts more."""

import json
import subprocess
import sys
from dataclasses import replace
from pathlib import Path

import msgspec
import pytest

from lanterncast.cli.main import main
from lanterncast.emulator.cluster.stored_slots import stored_spares_masts
from lanterncast.model.mesh import Layer, Radio
from lanterncast.model.mesh_file import load_mesh, mesh_json
from lanterncast.model.rules import broken_rules
from lanterncast.nodes.controller.effects import Head, StoreRead
from lanterncast.nodes.controller.installation import install, spares_masts_for
from lanterncast.nodes.controller.store.files import read_salvage
from lanterncast.nodes.controller.store.keys import EPOCHS, Entry
from lanterncast.nodes.standalone.network import Keys, Network, load, load_site
from lanterncast.protocol.net.config import CLUSTER_FILE, load_cluster
from tests.controller.control_room import ControlRoom
from tests.simulation.test_masts_in_a_rescue import mast_city

MESH = replace(
    mast_city(Radio(frame_ms=100, slots=44, guard_us=400)), layers=(Layer(0.04, 1), Layer(0.08, 1))
)
RELEASED_FINGERPRINT = 8419066694655359355
"""As 0.4.0 gave it."""
STORE = Path(__file__).with_name("store-db982211")
"""What `run --state` of 0.4.0 left after an `apply` that added a roof."""
PLACES = ["--head-end", "10.0.0.2", "--controllers", "10.0.0.3", "10.0.0.4", "10.0.0.5"]


def set_up(tmp_path, name, is_old, *options):
    """Twice, and in between the file `name` may lose what 0.4.0 did not write."""
    (mesh := tmp_path / "mesh.json").write_bytes(mesh_json(MESH))
    folder = tmp_path / "folder"
    assert main(command := ["setup", str(mesh), "--out", str(folder), *PLACES, *options]) == 0
    document = json.loads((folder / name).read_text())
    if is_old:
        del document["spares_masts"]
    (folder / name).write_text(json.dumps(document))
    assert main(command) == 0
    return folder


@pytest.mark.parametrize("is_old", [False, True])
def test_f1036_a_networks_controllers_and_roofs_agree_on_the_slots_that_it_began_with(is_old, tmp_path):
    folder = set_up(tmp_path, "network.json", is_old, "--interface", "radio0")
    mesh = load_mesh(folder / "mesh.json")
    cluster = load(folder / "network.json", Network).cluster(mesh, load(folder / "keys.json", Keys))
    mast = load_site(folder / "sites/m.json").config.site
    assert mast == install(mesh, spares_masts=cluster.spares_masts).site(1)
    assert (mast.fingerprint == RELEASED_FINGERPRINT, len(mast.rescue_slots) == 1) == (is_old, is_old)


@pytest.mark.parametrize("is_old", [False, True])
def test_f1036_a_cluster_keeps_them_too_since_its_store_may_hold_added_roofs(is_old, tmp_path):
    folder = set_up(tmp_path, CLUSTER_FILE, is_old, "--air", "10.0.0.1", "--relays", "10.0.0.6")
    assert load_cluster(folder).spares_masts != is_old


def stored():
    contents = read_salvage(STORE / "controller-0")
    commit = msgspec.msgpack.decode(contents[max(k for k in contents if k.startswith(EPOCHS))], type=Entry)
    return commit.commit(), commit.commit().orders.mesh_in(load_mesh(STORE / "mesh.json"))


def test_d2008_a_run_takes_the_rescue_slots_that_its_store_depends_on(tmp_path):
    commit, mesh = stored()
    installation = install(mesh, spares_masts=stored_spares_masts(STORE, mesh))
    assert installation.fingerprint == commit.site_fingerprint
    assert mesh.revisions and not broken_rules(mesh, installation.rescue)
    assert stored_spares_masts(tmp_path, mesh) and stored_spares_masts(STORE, MESH)


def test_f1023_reading_them_leaves_no_compiler_in_the_process_that_forks_the_relays():
    script = f"""
import sys, pathlib
from lanterncast.emulator.cluster.stored_slots import stored_spares_masts
from lanterncast.model.mesh_file import load_mesh
store = pathlib.Path({str(STORE)!r})
print(stored_spares_masts(store, load_mesh(store / "mesh.json")), "numba" in sys.modules)
"""
    said = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True, check=True)
    assert said.stdout.split() == ["False", "False"]


def test_d2008_so_it_does_after_0_5_0_has_committed_them_under_its_own_fingerprint():
    _, mesh = stored()
    assert install(mesh).rescue == install(mesh, spares_masts=False).rescue is not None
    assert not spares_masts_for(mesh, install(mesh, spares_masts=True).fingerprint)


def test_d2008_controllers_with_other_slots_commit_no_rescue_that_would_collide():
    commit, mesh = stored()
    room = ControlRoom(
        mesh.installed, stored=StoreRead(5, Head(commit.run_id, 1, 0, commit.plan.epoch), commit)
    )
    room.wait(300)
    plans = install(mesh, spares_masts=True).plans_of(room.newest)
    assert room.newest.run_id != commit.run_id
    assert room.newest.mesh_fingerprint == mesh.fingerprint and not room.newest.rescue_lease_frames
    assert [broken_rules(mesh, plan) for plan in plans] == [[]]
