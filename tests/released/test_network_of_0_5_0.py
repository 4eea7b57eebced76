"""The page's folder and a controller's store, as 0.5.0 left them on five roofs over IP.

It had added the roof silo, drained mill, and stored a guarantee and a notice. A new key was still to come.
Its keys were drawn for this test.
"""

import tarfile
from pathlib import Path

import msgspec
import pytest

from lanterncast.cli.main import main
from lanterncast.model.mesh_file import load_mesh
from lanterncast.nodes.controller.installation import install
from lanterncast.nodes.controller.store.files import read_salvage
from lanterncast.nodes.controller.store.keys import EPOCHS, Entry
from lanterncast.nodes.standalone.cabled import CabledNodes
from lanterncast.nodes.standalone.network import Keys, load
from lanterncast.nodes.standalone.site_folder import SiteFolder
from tests.standalone.test_network_folder import contents


@pytest.fixture
def folder(tmp_path):
    with tarfile.open(Path(__file__).with_name("network-44872c2e.tar.xz")) as archive:
        archive.extractall(tmp_path, filter="data")
    return tmp_path / "network"


def newest_commit(folder):
    stored = read_salvage(folder / "store/controller-0")
    return msgspec.msgpack.decode(stored[max(k for k in stored if k.startswith(EPOCHS))], type=Entry).commit()


def test_its_store_has_every_order_and_is_of_this_set_up(folder):
    commit, mesh = newest_commit(folder), load_mesh(folder / "mesh.json")
    orders, cluster = commit.orders, CabledNodes(folder, mesh).cluster
    assert (orders.format, orders.drained, orders.least_mbps) == (1, ("mill",), (("at-dock", 1.2),))
    assert [dict(notice.text) for notice in orders.notices] == [{"en": "The east gate is closed"}]
    assert commit.mesh_in(mesh).relays[-1].id == orders.addresses[0][0] == "silo"
    assert commit.run_id == cluster.run_id
    assert len(install(mesh, spares_masts=cluster.spares_masts).plans_of(commit)) == 2


def test_neither_a_page_nor_setup_changes_a_byte_that_0_5_0_would_read(folder, tmp_path, monkeypatch):
    before, commit = contents(folder), newest_commit(folder)
    assert not SiteFolder(folder, load_mesh(folder / "mesh.json")).issue(commit.orders, commit.plan.epoch)
    monkeypatch.setattr("time.time", lambda: load(folder / "keys.json", Keys).began_s + 86400)
    roofs = enumerate(["g0", "mill", "hall", "dock"], 22230)
    (tmp_path / "at.txt").write_text("".join(f"{roof} 127.0.0.1:{port}\n" for port, roof in roofs))
    places = [
        "--encoding",
        "replay",
        "--head-end",
        "127.0.1.1",
        "--controllers",
        "127.0.2.1",
        "127.0.2.2",
        "127.0.2.3",
    ]
    assert not main(
        ["setup", f"{folder}/mesh.json", f"--out={folder}", f"--addresses={tmp_path}/at.txt", *places]
    )
    assert before.items() <= contents(folder).items()
