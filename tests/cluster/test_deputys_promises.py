"""A deputy, and a command that has joined its show, heal what the first command would have healed."""

import signal
from pathlib import Path

import psutil

from lanterncast.protocol.net.config import load_cluster
from tests.cluster.rig import Command, eventually, still_running
from tests.cluster.test_lost_air import Viewer
from tests.cluster.test_machines import MACHINES, folder, start_air  # noqa: F401

ROLES = " ".join(MACHINES).split()
FINDS_NOBODY_AT_FIRST = """
from lanterncast.emulator.cluster import launcher
running_show = launcher.running_show
async def hear_nothing(*_):
    launcher.running_show = running_show
launcher.running_show = hear_nothing
import lanterncast.__main__
"""
STAYS_STOPPED = """
from lanterncast.emulator.air import hub
hub._DEPUTY_BEATS = float("inf")
"""
"""The hub leaves its command alone, as it must when a debugger holds that or it hangs."""
HEARS_THE_INTERRUPT_FIRST = """
import asyncio
from lanterncast.emulator.cluster.conductor import Conductor
Conductor._until_deposed = lambda _: asyncio.Event().wait()
import lanterncast.__main__
"""
HANGS_AT_A_SIGNAL = """
import signal, time
signal.signal(signal.SIGUSR2, lambda *_: time.sleep(600))
import lanterncast.__main__
"""


def replaced(machine, process, name):
    eventually(lambda: not still_running([process]), f"the end of {name}")
    return eventually(lambda: (new := machine.named(name)) != process and new, f"another {name}")


def test_t100_t107_nodes_are_healed_and_run_on_while_only_the_airs_command_is_stopped(start, folder):  # noqa: F811
    machines = start("node", folder, *ROLES[1:], kind=Command)
    air = start_air(
        start, folder, "head-end", program=("-c", STAYS_STOPPED + "import lanterncast.__main__")
    ).until_ready()
    assert (viewer := Viewer(folder, "b2")).watches(0.1)
    head_end, relay = air.named("head-end"), machines.named("relay a2")

    (command := psutil.Process(air.process.pid)).suspend()
    relay.kill()
    relay = replaced(machines, relay, "relay a2")
    assert viewer.watches(3)

    command.resume()
    eventually(Path(f"{air.record}.1").exists, "the next record")
    air.until_ready()
    assert still_running([head_end, relay]) == [head_end, relay] and viewer.watches(0.1)


def test_t109_a_command_that_finds_the_show_late_joins_it_and_w113_ends_the_last_ones_faults(start, folder):  # noqa: F811
    machines = start("node", folder, *ROLES, kind=Command)
    first = start_air(start, folder).until_ready()
    sound = machines.named("relay a2")
    first.act(do="kill", relays=["a2"])
    first.act(do="restart", relays=["a2"], misconfigured=True)
    misconfigured, relay = replaced(machines, sound, "relay a2"), machines.named("relay b2")
    first.process.terminate()
    first.wait()

    joined = start_air(start, folder, program=("-c", FINDS_NOBODY_AT_FIRST)).until_ready()
    assert still_running([misconfigured, relay]) == [relay]
    eventually(lambda: joined.status().get("dark_access_points") == 0, "video")


def test_t100_a_machine_reboots_under_a_deputy_and_t221_what_hangs_there_is_replaced(start, folder):  # noqa: F811
    group = load_cluster(folder).relays["a0"].group
    own, program = ["head-end", f"shard:{group}", f"relays:{group}"], ("-c", HANGS_AT_A_SIGNAL)
    others = start("node", folder, *set(ROLES).difference(own), kind=Command, program=program)
    machine = start("node", folder, *own, kind=Command)
    start_air(start, folder).until_ready().close()
    family = machine.family()
    machine.close()
    eventually(lambda: not still_running(family), "its processes to die")

    machine = start("node", folder, *own, kind=Command, program=program)
    eventually(lambda: Viewer(folder, "a0").watches(1), "video")

    hung = {"head-end": machine, "relay a0": machine, f"lc shard:{1 - group}": others}
    processes = {name: at.named(name) for name, at in hung.items()}
    for process in processes.values():
        process.send_signal(signal.SIGUSR2)
    for name, process in processes.items():
        replaced(hung[name], process, name)
    eventually(lambda: Viewer(folder, "b2").watches(4), "more video than a buffer holds")


def test_w222_a_stopped_command_that_is_ended_says_where_the_show_left_its_record(start, folder):  # noqa: F811
    machines = start("node", folder, *ROLES, kind=Command)
    air = start_air(start, folder, program=("-c", STAYS_STOPPED + HEARS_THE_INTERRUPT_FIRST)).until_ready()
    air.process.send_signal(signal.SIGSTOP)
    eventually(lambda: "keeps the air going" in machines.stderr, "a deputy")
    assert Viewer(folder, "b2").watches(2)
    air.process.terminate()
    air.process.send_signal(signal.SIGCONT)
    air.wait()
    assert "left_at" in (air.record / "run.json").read_text()
