"""The show goes on without the air's machine. How long viewers wait is for `benchmarks/lost_machines.py`."""

import json
import threading
import urllib.request
from contextlib import suppress
from pathlib import Path

import psutil

from lanterncast.protocol.net.config import load_cluster
from tests.air.test_real_districts import DIVIDED
from tests.cluster.rig import PATIENCE_S, Command, eventually, still_running
from tests.cluster.test_machines import MACHINES, folder, start_air, start_all  # noqa: F401

SECOND_BYTES = 40_000


class Viewer(threading.Thread):
    """It comes by a relay machine's front port, and never reconnects."""

    def __init__(self, folder, point, by=None):  # noqa: F811
        super().__init__(daemon=True)
        cluster, self.got = load_cluster(folder), 0
        host = cluster.groups[cluster.relays[by or point].group].viewer_host
        self._url = f"http://{host}:{cluster.front.port}/watch/at-{point}?layers=1"
        self.start()

    def run(self):
        with suppress(OSError), urllib.request.urlopen(self._url, timeout=PATIENCE_S) as stream:
            while data := stream.read1():
                self.got += len(data)

    def watches(self, seconds):
        goal = self.got + seconds * SECOND_BYTES
        eventually(lambda: self.got >= goal or not self.is_alive(), "more video")
        return self.is_alive()


def audit(start, record):
    (command := start("audit", record, "--json", kind=Command)).wait()
    return json.loads(command.stdout)


def test_the_airs_command_joins_the_show_that_went_on_when_its_machine_lost_power(start, folder):  # noqa: F811
    first, machines = start_all(start, folder)
    assert (viewer := Viewer(folder, "b2")).watches(1)
    first.act(do="kill", relays=["b0"])
    first.act(do="cut", links=[["a2", other] for other in ("a1", "b1", "b2")])
    nodes = [machines["head-end"].named("head-end"), machines["shard:0 relays:0"].named("relay a0")]
    family = first.family()
    first.close()
    eventually(lambda: not still_running(family), "the air's command to end")
    commits = (first.record / "commits.jsonl").read_text()
    assert viewer.watches(2) and Viewer(folder, "b1").watches(1)
    machine = machines["shard:{0} relays:{0}".format(load_cluster(folder).relays["a1"].group)]
    (victim := machine.named("relay a1")).kill()
    eventually(lambda: machine.named("relay a1") != victim, "its keeper to restart it")
    eventually(lambda: Viewer(folder, "a1").watches(1), "its video")
    nodes.append(machine.named("relay a1"))

    second = start_air(start, folder, record=first.record).until_ready()
    eventually(lambda: second.status().get("dark_access_points") == 0, "the old faults to be undone")
    second.act(do="kill", relays=["b0"])
    second.let_viewers_see(150)

    assert still_running(nodes) == nodes and viewer.watches(0.1)
    report = second.stop()
    assert second.story() == [("kill", "b0", None)]
    assert report["ok"] and not report["whole"] and "was running already" in str(report["notes"])
    assert Path(f"{first.record}.1", "commits.jsonl").read_text() == commits
    assert second.epochs()[-1] > json.loads(commits.splitlines()[-1])["epoch"]
    assert [machine.wait() for machine in machines.values()] == [0] * len(MACHINES)
    assert (folder / "store" / "controller-0").is_dir()


def test_a_frozen_airs_machine_ends_its_record_where_it_froze_and_joins_again(start, folder):  # noqa: F811
    start("node", folder, *" ".join(MACHINES).split(), kind=Command, program=DIVIDED)
    air = start_air(start, folder, program=DIVIDED).until_ready()
    assert (viewer := Viewer(folder, "b2")).watches(4)
    frozen = [psutil.Process(air.process.pid), *air.family()]

    for process in frozen:
        process.suspend()
    assert viewer.watches(4)
    for process in reversed(frozen):
        process.resume()
    eventually(Path(f"{air.record}.1").exists, "the next record")
    air.until_ready().let_frames_pass(150)

    assert viewer.watches(0.1) and air.stop()["ok"] and air.story() == []
    earlier = audit(start, f"{air.record}.1")
    assert not earlier["breach_counts"] and "went on without it" in str(earlier["notes"])
    assert earlier["dark_ap_s"] == 0 and earlier["longest_stall_s"] < 3


def test_a_deputy_switches_on_radios_that_the_lost_conductor_had_silenced(start, folder):  # noqa: F811
    air, machines = start_all(start, folder)
    group = load_cluster(folder).relays["b2"].group
    machine = machines[f"shard:{group} relays:{group}"]
    keeper, watchdog = machine.named(f"lc relays:{group}"), machine.named("lc watchdog")
    keeper.parent().suspend()
    watchdog.suspend()  # or it would continue the launcher
    keeper.suspend()
    air.until_recorded("pause")
    air.let_frames_pass(150)

    air.close()
    keeper.resume()
    keeper.parent().resume()

    eventually(lambda: Viewer(folder, "b2").watches(6), "more video than a buffer holds")


def test_x1_keepers_that_die_under_a_deputy_start_their_nodes_again(start, folder):  # noqa: F811
    machines = start("node", folder, *" ".join(MACHINES).split(), kind=Command)
    first = start_air(start, folder).until_ready()
    first.close()
    eventually(lambda: "keeps the air going" in machines.stderr, "a deputy")
    relays = f"relays:{load_cluster(folder).relays['b2'].group}"
    kept = {relays: "relay b2", "head-end": "head-end", "controller:1": "controller 1"}
    old = [*map(machines.named, kept.values())]

    for keeper in kept:
        machines.named(f"lc {keeper}").kill()
    eventually(lambda: not still_running(old), "their nodes to die with them")
    new = [*map(machines.named, kept.values())]
    eventually(lambda: Viewer(folder, "b2").watches(4), "more video than a buffer holds")

    start_air(start, folder).until_ready()
    assert still_running(new) == new


def test_x3_a_deputy_waits_for_no_stopped_relay_and_x4_only_an_ordered_pause_is_undone(start, folder):  # noqa: F811
    for_ever = (
        "-c",
        "import lanterncast.emulator.air.shard as s; s.STALL_S = 1e9; import lanterncast.__main__",
    )
    machines = start("node", folder, *" ".join(MACHINES).split(), kind=Command, program=for_ever)
    first = start_air(start, folder).until_ready()
    ordered, signalled = machines.named("relay a1"), machines.named("relay a2")
    assert (viewer := Viewer(folder, "b2")).watches(0.1)
    first.act(do="pause", relays=["a1"])
    eventually(lambda: ordered.status() == psutil.STATUS_STOPPED, "the pause")

    first.close()
    assert viewer.watches(2)
    signalled.suspend()
    assert viewer.watches(2)

    start_air(start, folder).until_ready()
    assert ordered.status() != signalled.status() == psutil.STATUS_STOPPED


def test_a_second_deputy_follows_the_first(start, folder):  # noqa: F811
    cluster = json.loads((folder / "cluster.json").read_text())
    for name, place in cluster["relays"].items():
        place["group"] = int(name != "a2")
    (folder / "cluster.json").write_text(json.dumps(cluster))
    air, machines = start_all(start, folder)
    assert (viewer := Viewer(folder, "b2")).watches(1)
    air.close()
    assert viewer.watches(2)

    deputy = machines["shard:0 relays:0"]
    assert (beside := Viewer(folder, "a2")).watches(1)
    frozen = [psutil.Process(deputy.process.pid), *deputy.family()]
    for process in frozen:
        process.suspend()
    assert viewer.watches(2)
    for process in reversed(frozen):
        process.resume()

    assert beside.watches(2) and viewer.watches(1)
