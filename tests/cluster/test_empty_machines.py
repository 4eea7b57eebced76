"""Machines that are replaced by empty ones while a deputy runs the air."""

from tests.cluster.rig import Command, eventually, still_running
from tests.cluster.test_growth import grown
from tests.cluster.test_lost_air import Viewer
from tests.cluster.test_machines import folder, start_air  # noqa: F401

STUDIO = "head-end", "controller:0", "controller:1", "controller:2"
ROOFS = "shard:0", "relays:0", "shard:1", "relays:1"


def test_t224_l105_an_added_roof_outlasts_every_disk_of_the_cluster(start, folder, tmp_path):  # noqa: F811
    def mill_has_video():
        eventually(lambda: Viewer(folder, "mill", by="a2").watches(4), "more video than a buffer holds")

    machines = {roles: start("node", folder, *roles, kind=Command) for roles in (STUDIO, ROOFS)}
    air = start_air(start, folder).until_ready()
    air.act(do="apply", mesh=grown(air, "mill", links=[["a2", "mill"]]))
    eventually(lambda: len([*(folder / "store").glob("deputy-?.show")]) == 2, "the deputies to read it")
    air.close()
    eventually(lambda: "keeps the air going" in machines[ROOFS].stderr, "a deputy")

    for roles, machine in machines.items():
        family = machine.family()
        machine.close()
        eventually(lambda family=family: not still_running(family), "its processes to die")
        start("node", folder, *roles, "--state", tmp_path / roles[0], kind=Command)
        mill_has_video()
