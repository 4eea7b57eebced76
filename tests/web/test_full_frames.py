"""What the commands say of plans that leave somebody out, and of how the cluster plans."""

import dataclasses
import json

import pytest

from lanterncast import api
from lanterncast.cli import remote
from lanterncast.cli.main import main
from lanterncast.model.mesh import DEFAULT_LAYERS, Radio
from lanterncast.model.plan import Plan
from lanterncast.model.row import Row
from lanterncast.protocol.net.config import Settings
from tests.simulation.stories import sketch
from tests.simulation.test_maintenance import document
from tests.web.staged_run import PlayingRun, StagedRun, serving

MESH = sketch("gacd", "gbc")


def plan(senders, feeder, drained=""):
    parents, index = {"a": "g", "b": "g", "c": feeder, "d": "c"}, MESH.relay_index
    rows = (
        Row(index.get(parents.get(r)), ((n,),) * (r in senders), (), r in drained) for r, n in index.items()
    )
    return Plan(1, 1, tuple(rows))


class NoRoomForTheLastHop(PlayingRun):
    async def perform(self, event):
        action = await super().perform(event)
        self.commit(plan("gb", feeder="b", drained="a"))
        return action


@pytest.mark.parametrize(
    ("words", "code"), [(["drain"], 2), (["drain", "--anyway"], 0), (["apply", "--anyway"], 0)]
)
def test_w890_an_order_whose_plan_leaves_a_roof_dark_names_it(tmp_path, capsys, monkeypatch, words, code):
    monkeypatch.setattr(remote, "ROOM_S", 0)
    (file := tmp_path / "new.json").write_text(json.dumps(document(MESH, cut=["ac"])))
    with serving(NoRoomForTheLastHop(MESH, plan("gac", feeder="a"))) as url:
        assert main([*words, "a" if "drain" in words else str(file), "--url", url]) == code
    said = "".join(capsys.readouterr())
    assert "safe to switch off" not in said and "no room for 1 of the access points: at-d" in said


def test_w892_a_dry_run_plans_as_the_cluster_does(tmp_path, capsys):
    def expected_mbps(**settings):
        run.settings = Settings(**settings)
        with serving(run) as url:
            assert main(["apply", str(file), "--dry-run", "--seconds=0.3", "--json", "--url", url]) == 0
        return json.loads(capsys.readouterr().out)["expected_mbps"]

    row = sketch("gabcd", asks=5, radio=Radio(slots=56, interference_m=50_000))
    run = StagedRun(row := dataclasses.replace(row, layers=DEFAULT_LAYERS), api.plan(row, steps=1))
    (file := tmp_path / "new.json").write_text(json.dumps(document(row)))
    assert expected_mbps() > expected_mbps(whole_layers=True) == expected_mbps(method="shortest-path") == 3.6
    assert expected_mbps(method="mine:schedule") is None
