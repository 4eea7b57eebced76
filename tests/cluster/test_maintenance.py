"""Standing orders in a real cluster, and in its store."""

from tests.cluster.rig import Command
from tests.cluster.test_machines import folder, start_all  # noqa: F401


def test_orders_outlive_a_restart_of_every_machine(start, folder):  # noqa: F811
    first, machines = start_all(start, folder)
    [roof] = first.act(do="drain", relays=["busiest"])["relays"]
    first.act(do="guarantee", ap=(screen := first.status()["lowest_access_point"]), least_mbps=0.4)
    first.stop()
    assert {machine.wait() for machine in machines.values()} == {0}

    second, _ = start_all(start, folder)
    second.until_recorded("drain", relays=[roof])
    assert [each["ap"] for each in second.status()["guarantees"]] == [screen]
    assert len(second.plan().drained) == 1
    for command in ("drain", "undrain"):
        assert start(command, roof, "--url", second.url, kind=Command).wait() == 0
    assert [drain["relay"] for drain in second.stop()["maintenance"]] == [roof]
    assert not second.plan().drained
