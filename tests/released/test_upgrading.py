"""What an upgrade needs, beyond the files of tests/released/test_released.py."""

import json
import re
import tarfile
import tomllib
from pathlib import Path

import pytest

from lanterncast.cli.main import main
from lanterncast.nodes.standalone.network import load_site

ROOT = Path(__file__).parents[2]


def test_w106_the_package_has_the_changelogs_newest_version_so_that_pip_upgrades_it():
    newest, *older = re.findall(r"(?m)^## (\S+)", (ROOT / "CHANGELOG.md").read_text())
    assert tomllib.loads((ROOT / "pyproject.toml").read_text())["project"]["version"] == newest not in older


@pytest.mark.parametrize("release", ["7de563e", "db982211"])
def test_a_network_folder_opens_and_keeps_its_keys_and_time_through_setup(release, tmp_path, monkeypatch):
    """Its keys were drawn for this test."""
    with tarfile.open(Path(__file__).with_name(f"network-{release}.tar.xz")) as archive:
        archive.extractall(tmp_path, filter="data")
    folder = tmp_path / "network"
    sites = {path: load_site(path) for path in folder.glob("sites/*.json")}
    keys = json.loads((folder / "keys.json").read_text())
    monkeypatch.setattr("time.time", lambda: sites[folder / "sites/r0.json"].began_s + 86400)

    places = "--interface radio0 --head-end 10.0.0.2 --controllers 10.0.0.3 10.0.0.4 10.0.0.5"
    assert main(["setup", str(folder / "mesh.json"), "--out", str(folder), *places.split()]) == 0

    assert len(sites) == 12 and keys.items() <= json.loads((folder / "keys.json").read_text()).items()
    for path, then in sites.items():
        now = load_site(path)
        assert (now.keys, now.began_s, now.viewers) == (then.keys, then.began_s, then.viewers)
        assert now.config.plan_key
        assert then.config.plan_key == (None if release == "7de563e" else now.config.plan_key)
