"""The folder is what `run --state` of release 0.1.0 left, with the mesh and the plans of that run."""

import tarfile
from pathlib import Path

from lanterncast.model.mesh import load_mesh
from lanterncast.model.plan import load_plan
from tests.testbed.rig import QUICK, eventually


def test_a_run_goes_on_from_the_last_epoch_that_the_release_committed(start, tmp_path):
    with tarfile.open(Path(__file__).with_name("released-state.tar.xz")) as archive:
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
