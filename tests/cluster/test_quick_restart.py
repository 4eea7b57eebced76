"""An air's command that is back sooner than a deputy can take over."""

from tests.cluster.rig import Command, eventually, still_running
from tests.cluster.test_lost_air import Viewer
from tests.cluster.test_machines import MACHINES, folder, start_air  # noqa: F401

SLOW_TO_NOTICE = (
    "-c",
    "import lanterncast.protocol.net.hub_voting as a; a.LOST_BEATS = 50; import lanterncast.__main__",
)


def test_z100_a_command_that_is_back_before_a_deputy_has_taken_over_joins_the_show(start, folder):  # noqa: F811
    machines = start("node", folder, *" ".join(MACHINES).split(), kind=Command, program=SLOW_TO_NOTICE)
    first = start_air(start, folder).until_ready()
    assert (viewer := Viewer(folder, "b2")).watches(1)
    relay, family = machines.named("relay b2"), first.family()
    first.close()
    eventually(lambda: not still_running(family), "the air's command to end")

    joined = start_air(start, folder).until_ready()
    joined.let_frames_pass(150)

    assert (joined.status()["viewers"], joined.status()["dark_access_points"]) == (1, 0)
    assert still_running([relay]) and viewer.watches(0.1)
