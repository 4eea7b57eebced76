"""The archives hold what `run --state` and `node` of each release left, with the plans of those runs."""

import json
import re
import tarfile
import urllib.request
from pathlib import Path

import pytest

from lanterncast.model.mesh_file import load_mesh
from lanterncast.model.plan import load_plan
from tests.cluster.rig import QUICK, Command, eventually
from tests.cluster.test_machines import MACHINES, start_air


@pytest.mark.parametrize("release", ["0.1.0", "0.3.0"])
def test_a_run_goes_on_from_the_last_epoch_that_the_release_committed(start, tmp_path, release):
    with tarfile.open(Path(__file__).with_name(f"released-state-{release}.tar.xz")) as archive:
        archive.extractall(tmp_path, filter="data")
    mesh = load_mesh(tmp_path / "ladder.json")
    last = max(
        (load_plan(path, mesh) for path in (tmp_path / "epochs").iterdir()), key=lambda plan: plan.epoch
    )

    run = start("run", tmp_path / "ladder.json", "--state", tmp_path / "state", *QUICK).until_ready()
    run.act(do="kill", relays=["busiest"])
    eventually(lambda: run.epochs()[-1] > last.epoch, "a later epoch")
    assert not run.stop()["breaches"]
    assert run.epochs()[0] == last.epoch > 1
    assert load_plan(run.record / f"epochs/{last.epoch}.json", mesh) == last


@pytest.mark.parametrize("release", ["0.2.0", "0.3.0", "7de563e", "db982211", "44872c2e"])
def test_a_cluster_is_upgraded_in_place_and_keeps_its_status_and_metrics(start, tmp_path, release):
    with tarfile.open(Path(__file__).with_name(f"released-cluster-{release}.tar.xz")) as archive:
        archive.extractall(tmp_path, filter="data")
    folder, last = tmp_path / "cluster", max(int(path.stem) for path in (tmp_path / "epochs").iterdir())
    then = json.loads((Path(__file__).parents[1] / f"released/{release}/port.json").read_text())

    start("node", folder, *" ".join(MACHINES).split(), kind=Command)
    air = start_air(start, folder).until_ready()

    assert set(then["status"]) <= set(status := air.status()) and status["epoch"] > last > 1
    with urllib.request.urlopen(f"{air.url}/metrics") as answer:
        assert set(then["metrics"]) <= set(re.findall(r"# TYPE (\w+)", answer.read().decode()))
    if release in ("7de563e", "db982211", "44872c2e"):
        assert [each["relay"] for each in status["drained"]] == ["b1"]
        assert [(each["ap"], each["least_mbps"]) for each in status["guarantees"]] == [("at-b2", 1.2)]
        with urllib.request.urlopen(f"{air.url}/mesh") as answer:
            assert json.load(answer)["relays"][-1]["id"] == "new"
    assert air.stop()["ok"]
    mesh = load_mesh(air.record / "mesh.json")
    assert load_plan(air.record / f"epochs/{last}.json", mesh) == load_plan(
        tmp_path / f"epochs/{last}.json", mesh
    )
