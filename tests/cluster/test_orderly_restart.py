"""The store's proof across an orderly stop of every role."""

from lanterncast.protocol.net.config import load_cluster
from lanterncast.protocol.net.connections import listen
from tests.cluster.rig import Command
from tests.cluster.test_machines import MACHINES, folder, start_air, start_all  # noqa: F401

AT_ONCE = (
    "import lanterncast.emulator.cluster.gathering as g; g.LATECOMERS_S = 0; import lanterncast.__main__"
)


def test_two_of_three_controllers_go_on_after_every_role_has_ended_with_the_run(start, folder):  # noqa: F811
    """T1."""
    first, machines = start_all(start, folder)
    first.let_frames_pass(300)
    machines.pop("controller:2").close()
    first.until_recorded("pause", controllers=[2])
    first.stop()
    assert [machine.wait() for machine in machines.values()] == [0] * (len(MACHINES) - 1)

    for names in machines:
        machine = start("node", folder, *names.split(), kind=Command)
        for name in names.split():
            machine.named(f"lc {name}")
    second = start_air(start, folder, program=("-c", AT_ONCE)).until_ready()
    second.stop()
    assert second.epochs()[0] >= first.epochs()[-1]


def test_t66_a_controller_that_cannot_start_does_not_end_the_run(start, folder):  # noqa: F811
    first, machines = start_all(start, folder)
    first.let_frames_pass(300)
    first.stop()
    assert [machine.wait() for machine in machines.values()] == [0] * len(MACHINES)

    with listen(load_cluster(folder).controllers[2].store):
        second, _ = start_all(start, folder)
        second.stop(exit_code=1)  # A node has crashed.
    assert second.epochs()[0] >= first.epochs()[-1]
