"""What the commands say of plans that the cluster cannot make."""

import pytest

from lanterncast.cli.main import main
from lanterncast.model.plan import Plan, Row
from tests.simulation.stories import sketch
from tests.web.staged_run import StagedRun, serving

MESH = sketch("gacd", "gbc")


def plan(senders, feeder, drained=""):
    parents, index = {"a": "g", "b": "g", "c": feeder, "d": "c"}, MESH.relay_index
    rows = (
        Row(index.get(parents.get(r)), ((n,),) * (r in senders), (), r in drained) for r, n in index.items()
    )
    return Plan(1, 1, tuple(rows))


class NoRoomForTheLastHop(StagedRun):
    async def perform(self, event):
        action = await super().perform(event)
        self.commit(plan("gb", feeder="b", drained="a"))
        return action


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="W890")
def test_w890_a_drain_whose_plan_leaves_a_roof_dark_is_not_called_safe(capsys):
    with serving(NoRoomForTheLastHop(MESH, plan("gac", feeder="a"))) as url:
        main(["drain", "a", "--url", url])
    assert "safe to switch off" not in capsys.readouterr().out
