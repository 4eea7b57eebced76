"""`lanterncast trial`."""

import dataclasses
import json
import signal
import subprocess
import sys
import time
from pathlib import Path

import psutil
import pytest
from msgspec.structs import replace

from lanterncast.emulator.trial.builtin_mesh import RADIO, village
from lanterncast.emulator.trial.capture import read_capture
from lanterncast.model.backhaul import Backhaul
from lanterncast.model.mesh_file import mesh_json

pytestmark = [pytest.mark.real_time, pytest.mark.usefixtures("namespaces")]
TRIAL = [sys.executable, "-m", "lanterncast", "trial", "--no-window"]


def test_twelve_relays_carry_video_round_a_killed_one_and_never_overlap(tmp_path):
    """Z101. With two layers and slots of 2 ms, which two cores can carry."""
    (mesh := tmp_path / "mesh.json").write_bytes(
        mesh_json(village(replace(RADIO, slots=20, guard_us=1500), 2))
    )
    command = [*TRIAL, str(mesh), "--seconds=4", f"--out={(out := tmp_path / 'trial')}", "--json"]
    trial = subprocess.run(command, stdout=subprocess.PIPE)
    outcome = json.loads(trial.stdout)
    print_last_words(out)
    assert "error" not in outcome
    capture, killed, status = outcome["capture"], outcome["killed"], outcome["status"]
    assert capture["overlaps"] == 0 and capture["packets"] == len([*read_capture(out / "air.pcap")]) > 500
    assert not [log.name for log in out.glob("logs/*") if "Traceback" in log.read_text()]
    assert not outcome["trouble"] and outcome["longest_pause_s"] <= 3
    assert outcome["sent"]["packets"] <= 1.01 * capture["packets"]  # Only a paused kernel lets one out late.
    assert trial.returncode == bool(outcome["sent"]["overlaps"])
    assert outcome["drained"] and not status["drained"]
    assert killed in outcome["path_before"] and killed not in outcome["path_after"]
    assert outcome["path_after"][0] == "r1" and len(outcome["path_after"]) >= 5
    assert capture["senders"] == 12 and outcome["pictures"] > 30
    assert status["ready"] and status["epoch"] > 1 and not status["emulated"]
    assert "\nlanterncast_access_points_dark " in (out / "metrics.txt").read_text()


def print_last_words(out):
    """Shown only if the test fails."""
    for name in ("page", "head-end", "relay1", "controller?"):
        for log in sorted(out.glob(f"logs/{name}.log")):
            print(log.name, *log.read_text().splitlines()[-8:], sep="\n  ", file=sys.stderr)


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGINT])
def test_nothing_shows_on_the_host_or_is_left_behind(number, tmp_path):
    with subprocess.Popen(
        [*TRIAL, f"--out={tmp_path}"], preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL)
    ) as trial:
        while not (tmp_path / "logs/relay11.log").exists():
            assert trial.poll() is None
            time.sleep(0.02)
        family = psutil.Process(trial.pid).children(recursive=True)
        links, names = psutil.net_if_stats(), {path.name for path in Path("/run").glob("netns/*")}
        trial.send_signal(number)
    assert len(family) >= 17 and not {"air", "cables", "relay0", "head-end"} & {*links, *names}
    give_up_s = time.monotonic() + 60
    while any(map(is_alive, family)):
        assert time.monotonic() < give_up_s
        time.sleep(0.05)


def is_alive(process):
    try:
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False


def test_without_the_right_to_make_namespaces_it_says_so_in_one_line():
    done = subprocess.run(["setpriv", "--bounding-set=-sys_admin", *TRIAL], capture_output=True, text=True)
    assert done.stderr == "lanterncast: a trial needs the right to make network namespaces; run it as root\n"
    assert done.returncode == 2


def test_relays_with_no_rights_carry_video_over_udp_and_on_to_the_air(tmp_path):
    """A ring of backhaul leads to a roof with links of both kinds, and the player is beyond that."""
    mesh = village(replace(RADIO, slots=20, guard_us=1500), 2)
    ring = tuple(Backhaul(ends, 5, 0.05, 0.05) for ends in ((1, 0), (1, 2), (0, 3), (2, 3)))
    kept = {"relays": mesh.relays[:5], "access_points": mesh.access_points[:5]}
    mesh = dataclasses.replace(mesh, **kept, links=((3, 4),), link_loss=(), backhaul=ring)
    (path := tmp_path / "mesh.json").write_bytes(mesh_json(mesh))
    command = [*TRIAL, str(path), "--seconds=4", f"--out={(out := tmp_path / 'trial')}", "--json"]
    outcome = json.loads(subprocess.run(command, stdout=subprocess.PIPE).stdout)
    print_last_words(out)
    assert "error" not in outcome and not outcome["trouble"] and outcome["longest_pause_s"] <= 3
    assert not [log.name for log in out.glob("logs/*") if "Traceback" in log.read_text()]
    assert outcome["drained"] and outcome["killed"] in {"r0", "r2"} - set(outcome["path_after"])
    assert outcome["path_after"][-2:] == ["r3", "r4"] and outcome["pictures"] > 30
    assert outcome["capture"]["senders"] == 2 and not outcome["capture"]["overlaps"]
    assert not outcome["over_rate_packets"]
