"""`setup --interface` on a folder whose files have been handed out."""

import json
import time
from dataclasses import replace
from datetime import UTC, datetime
from pathlib import Path

import pytest

from lanterncast.cli.main import main
from lanterncast.emulator.trial.builtin_mesh import village
from lanterncast.nodes.standalone.network import Network, load, load_site
from tests.standalone.test_network_folder import PLACES, contents, set_up


@pytest.fixture
def folder(tmp_path):
    assert set_up(tmp_path / "network") == 0
    return tmp_path / "network"


def key_at(hours):
    return f"--new-key-at={datetime.fromtimestamp(int(time.time()) + 3600 * hours, UTC).isoformat()}"


def site(folder):
    return load_site(folder / "sites/r0.json")


def edited_in_place(folder, edit, *options):
    edit(mesh := json.loads((path := folder / "mesh.json").read_text()))
    path.write_text(json.dumps(mesh))
    return main(["setup", str(path), "--out", str(folder), *PLACES, *options])


def test_d103_a_key_that_is_yet_to_begin_stays(folder):
    assert set_up(folder, option := key_at(1)) == 0
    before, keys = contents(folder), site(folder).keys
    assert set_up(folder, option) == set_up(folder) == 0 and contents(folder) == before
    assert set_up(folder, key_at(2)) == 0 and keys.items() < site(folder).keys.items()


def test_w104_other_access_points_give_every_roof_another_seal(folder):
    salt, mesh = site(folder).config.salt, village()
    assert set_up(folder, mesh=replace(mesh, access_points=mesh.access_points[:-1])) == 0
    assert site(folder).config.salt != salt


def test_l110_the_delay_stays(folder):
    assert set_up(folder, "--delay=4") == set_up(folder) == 0 and site(folder).config.delay_s == 4


def test_g444_the_folders_own_mesh_file_cannot_change_the_frames_length(folder, capsys):
    assert edited_in_place(folder, lambda mesh: mesh["radio"].update(frame_ms=20, slots=20)) == 2
    assert "frames of another length" in capsys.readouterr().err


def test_g444_any_other_edit_of_it_is_a_change_of_mesh(folder, capsys):
    salt = site(folder).config.salt
    assert edited_in_place(folder, lambda mesh: mesh["access_points"].pop(), key_at(1)) == 2
    assert "also change mesh" in capsys.readouterr().err
    assert edited_in_place(folder, lambda mesh: None) == 0 and site(folder).config.salt != salt
    assert load(folder / "network.json", Network).former_gateways == ("r1",)


def test_g100_a_site_file_from_0_3_0_still_opens():
    """Its keys were drawn for this test."""
    assert load_site(Path(__file__).with_name("site-0.3.0.json")).config.plan_key is None


def test_t484_a_mesh_that_comes_back_is_another_set_up(folder):
    assert edited_in_place(folder, lambda mesh: mesh["access_points"].pop()) == 0
    assert set_up(folder) == set_up(folder) == 0 and load(folder / "network.json", Network).turnovers == 2


def test_e2067_a_head_ends_unit_also_encodes_its_replay_when_it_is_reloaded(folder):
    def reload_of(host):
        lines = (folder / f"systemd/lanterncast-{host}.service").read_text().splitlines()
        return next(line for line in lines if line.startswith("ExecReload=")).partition(" prepare")[2]

    assert [reload_of(host) for host in ("studio", "a", "relay-r0")] == [f" {folder}", "", " --relay"]
