"""The store's machines lose power under a running cluster."""

from tests.cluster.rig import Command, eventually
from tests.cluster.test_machines import folder, start_all  # noqa: F401


def test_two_controllers_machines_lose_power_and_one_that_returns_is_enough(start, folder):  # noqa: F811
    air, machines = start_all(start, folder)
    air.let_frames_pass(100)
    for name in "controller:0", "controller:1":
        machines[name].process.kill()
    survivor = machines["controller:2"]
    eventually(lambda: "the store waits for controllers 0, 1" in survivor.stderr, "word of the wait")
    newest = air.epochs()[-1]

    start("node", folder, "controller:1", kind=Command)
    eventually(lambda: "the store waits for nobody" in survivor.stderr, "the end of the wait")
    air.act(do="kill", relays=["busiest"])
    eventually(lambda: air.epochs()[-1] > newest, "a repair")
    assert not air.stop()["breaches"]
