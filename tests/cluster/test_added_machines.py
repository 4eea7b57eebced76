"""Roofs that `apply` has added, while some machine is away."""

import json

import psutil

from tests.cluster.rig import Command, eventually
from tests.cluster.test_growth import address_with_video, grown
from tests.cluster.test_lost_air import Viewer
from tests.cluster.test_machines import MACHINES, folder, start_air  # noqa: F401
from tests.cluster.test_orderly_restart import AT_ONCE

ALL_ROLES = " ".join(MACHINES).split()


def test_t112_a_launch_needs_neither_a_removed_gateways_machine_nor_an_added_roofs(start, folder):  # noqa: F811
    cluster = json.loads((folder / "cluster.json").read_text())
    for name, place in cluster["relays"].items():
        place["group"] = int(name not in ("a0", "b0"))
    (folder / "cluster.json").write_text(json.dumps(cluster))
    machines = start("node", folder, *ALL_ROLES, kind=Command)
    first = start_air(start, folder).until_ready()
    mesh = grown(first, "shed", "mast", links=[["shed", "b0"], ["mast", "b2"]])
    mesh["relays"][-1]["gateway"] = True
    mesh["links"] = [ends for ends in mesh["links"] if "a0" not in ends]
    first.act(do="apply", mesh=mesh | {key: mesh[key][1:] for key in ("relays", "access_points")})
    first.until_recorded("kill", relays=["a0"])
    first.stop()
    assert machines.wait() == 0

    start("node", folder, *(role for role in ALL_ROLES if role not in ("shard:0", "relays:0")), kind=Command)
    second = start_air(start, folder, program=("-c", AT_ONCE)).until_ready()

    assert address_with_video(second, "at-a1")


def test_x2_a_deputy_starts_a_roof_whose_plan_reaches_the_air_only_under_it(start, folder):  # noqa: F811
    head_end = start("node", folder, ALL_ROLES[0], kind=Command)
    machines = start("node", folder, *ALL_ROLES[1:], kind=Command)
    air = start_air(start, folder).until_ready()
    frozen = [psutil.Process(head_end.process.pid), *head_end.family()]
    for process in frozen:
        process.suspend()
    air.until_recorded("pause")
    air.act(do="apply", mesh=grown(air, "mill", links=[["a2", "mill"]]))
    air.close()
    for process in reversed(frozen):
        process.resume()

    eventually(lambda: Viewer(folder, "b2").watches(4), "the others' video")
    assert machines.named("relay mill")
    eventually(lambda: Viewer(folder, "mill", by="a2").watches(1), "its own video")
