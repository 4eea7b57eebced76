"""F2222, W2223: a `setup` or a page that fails half way spoils no later site file."""

import errno
import json
import shutil
from dataclasses import replace
from pathlib import Path

import pytest

from lanterncast.model.mesh_file import load_mesh
from lanterncast.model.standing_orders import StandingOrders
from lanterncast.nodes.standalone.network import load_site
from lanterncast.nodes.standalone.site_folder import SiteFolder
from tests.faults.test_order_client import story
from tests.released.test_rescue_slots import MESH, RELEASED_FINGERPRINT
from tests.standalone.test_apply import Roofs, no_wall_clock_or_thread  # noqa: F401
from tests.standalone.test_network_folder import contents, set_up
from tests.standalone.test_setup_again import key_at

OTHER = replace(MESH, access_points=MESH.access_points[:-1])


def failing(patch, step, name):
    def fail(path, *more):
        if path.name == name:
            raise OSError(errno.ENOSPC, "No space left on device")
        return real(path, *more)

    real = getattr(Path, step)
    patch.setattr(Path, step, fail)


def seals(folder):
    sites = map(load_site, folder.glob("sites/*"))
    return {(site.config.salt, site.config.site.fingerprint) for site in sites}


@pytest.fixture(params=[{}, {"spares_masts": False}, {"spares_masts": False, "salt": 0}], ids=str)
def folder(tmp_path, request):
    """As 0.5.0, 0.4.0 and 0.3.0 left it."""
    folder = tmp_path / "network"
    assert set_up(folder, mesh=MESH) == 0
    path = folder / "network.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | request.param))
    shutil.rmtree(folder / "sites")
    assert set_up(folder, mesh=MESH) == 0
    [(salt, fingerprint)] = seals(folder)
    assert (fingerprint == RELEASED_FINGERPRINT, not salt) == (bool(request.param), "salt" in request.param)
    return folder


def test_f2222_a_setup_that_finds_no_room_changes_nothing(folder, monkeypatch):
    before = contents(folder)
    failing(monkeypatch, "write_bytes", ".m")
    assert set_up(folder, mesh=OTHER) == 2 and contents(folder) == before


def test_f2222_a_first_setup_that_found_no_room_can_be_run_again(tmp_path, monkeypatch):
    with monkeypatch.context() as patch:
        failing(patch, "write_bytes", ".m")
        assert set_up(tmp_path / "network", mesh=MESH) == 2
    assert set_up(tmp_path / "network", mesh=MESH) == 0


@pytest.mark.parametrize("stop", [".keys", ".mesh", ".m", "nowhere"])
def test_f2222_a_mesh_that_is_set_up_again_has_its_salt_and_rescue_slots(folder, monkeypatch, stop):
    before = seals(folder)
    with monkeypatch.context() as patch:
        failing(patch, "replace", stop)
        assert set_up(folder, mesh=OTHER) == 2 * (stop != "nowhere")
    assert set_up(folder, mesh=MESH) == 0 and seals(folder) == before
    assert set_up(folder, key_at(1), mesh=MESH) == 0 and seals(folder) == before


def test_f2222_nor_is_a_page_misled_by_what_a_setup_of_0_5_0_left(folder, monkeypatch):
    before = seals(folder)
    failing(monkeypatch, "replace", ".mesh")
    assert set_up(folder, mesh=OTHER) == 2
    (folder / "seals.json").unlink(missing_ok=True)
    SiteFolder(folder, load_mesh(folder / "mesh.json")).issue(StandingOrders(), 1)
    assert seals(folder) == before


@story
async def test_w2223_files_that_are_copied_over_the_pages_are_put_right(tmp_path):
    laptop = shutil.copytree((roofs := Roofs(tmp_path)).folder, tmp_path / "laptop")
    roofs.add("e", "d")
    await roofs.apply("e 10.1.0.9")
    right = roofs.site("d")
    shutil.copytree(laptop, roofs.folder, dirs_exist_ok=True)
    assert roofs.site("d") != right
    await roofs.due_at(roofs.issuing)
    assert roofs.site("d") == right
