"""What a run finds out about its machine, and what it claims there."""

import os
import socket
import subprocess
import sys
from pathlib import Path
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from lanterncast.cli.main import main
from lanterncast.emulator.cluster import job, layout
from lanterncast.emulator.cluster.units import unit_text
from lanterncast.model.errors import UserError
from lanterncast.model.mesh_file import load_mesh
from lanterncast.nodes.hosting import machine
from lanterncast.protocol.net.config import LOOPBACK, Settings
from lanterncast.protocol.net.connections import listen
from tests.cluster.rig import LEAN, PATIENCE_S, write_scenario

UNIT = "system.slice/lanterncast.service"
GB = 10**9
LIMITS = {
    "version 2": (
        f"0::/{UNIT}",
        {
            "system.slice/cpu.max": "150000 100000",
            f"{UNIT}/cpu.max": "max 100000",
            f"{UNIT}/memory.max": 4 * GB,
            f"{UNIT}/memory.current": 3 * GB,
            f"{UNIT}/memory.stat": f"anon {2 * GB}\ninactive_file {GB}",
        },
    ),
    "version 1": (
        f"4:memory:/{UNIT}\n2:cpu,cpuacct:/{UNIT}\n0::/",
        {
            "cpu,cpuacct/cpu.cfs_quota_us": -1,
            "cpu,cpuacct/cpu.cfs_period_us": 100_000,
            f"cpu,cpuacct/{UNIT}/cpu.cfs_quota_us": 150_000,
            f"cpu,cpuacct/{UNIT}/cpu.cfs_period_us": 100_000,
            f"memory/{UNIT}/memory.limit_in_bytes": 4 * GB,
            f"memory/{UNIT}/memory.usage_in_bytes": 3 * GB,
            f"memory/{UNIT}/memory.stat": f"total_inactive_file {GB}",
        },
    ),
}


@pytest.mark.parametrize(("own", "files"), LIMITS.values(), ids=LIMITS)
def test_a_units_own_limits_count_less_what_it_already_uses(tmp_path, monkeypatch, own, files):
    """E11."""
    for name, text in (files | {"own": own}).items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(f"{text}\n")
    monkeypatch.setattr(machine, "GROUPS", tmp_path, raising=False)
    monkeypatch.setattr(machine, "OWN_GROUPS", tmp_path / "own", raising=False)
    monkeypatch.setattr(os, "sched_getaffinity", lambda pid: range(64))
    monkeypatch.setattr("psutil.virtual_memory", lambda: Mock(available=64 * GB))

    assert machine.usable_cores() == 2
    with pytest.raises(UserError, match=r"2\.0 GB is free"):
        machine.check_memory(900)


def test_of_two_runs_that_start_together_only_one_takes_the_usual_port(ladder, monkeypatch):
    """E9: neither listens yet."""
    with socket.socket() as usual:
        usual.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        usual.bind((LOOPBACK, 0))
        monkeypatch.setattr(layout, "DEFAULT_PORT", port := usual.getsockname()[1])
        place = (load_mesh(ladder), 1, Settings(), LOOPBACK, None)
        with layout.on_this_machine(*place) as first, layout.on_this_machine(*place) as second:
            assert first.front.port == port != second.front.port


def test_t83_any_free_port_is_chosen_once_and_not_by_each_life_of_the_front(ladder):
    with layout.on_this_machine(load_mesh(ladder), 1, Settings(), LOOPBACK, 0) as cluster:
        for _ in range(2):
            with listen(cluster.front) as life:
                assert life.getsockname()[1] == cluster.front.port


def test_a_dollar_in_the_path_of_python_is_not_doubled_where_systemd_would_not_halve_it():
    """E12."""
    assert 'ExecStart="@/a$b/python" "/a$$b/python" -m\n' in unit_text("hall", ["/a$b/python", "-m"])


def test_a_run_needs_no_memfd_create(start, ladder, tmp_path):
    """E8: conda's Python lacks it."""
    program = (
        "import os; del os.memfd_create; from lanterncast.cli.main import main; raise SystemExit(main())"
    )
    scenario = write_scenario(tmp_path, 0.5, controllers=1)
    assert start("run", ladder, *LEAN, "--scenario", scenario, program=("-c", program)).report()["ok"]


@pytest.mark.parametrize(("frame_ms", "days"), [(10, 30), (1, 24.855)])
def test_no_run_outlasts_its_counters(frame_ms, days, ladder):
    """T25."""
    last = job.last_frame_of_any_run(replace(load_mesh(ladder).radio, frame_ms=frame_ms)) + 2000 // frame_ms
    assert last < 2**31 and days - 0.01 < last * frame_ms / 1000 / 86_400 < days


def test_g9_the_pages_credential_is_shown_to_a_terminal_and_kept_out_of_a_log(ladder, monkeypatch, capsys):
    seen = []

    def conduct(cluster, *_):
        said = capsys.readouterr().err
        file = Path(said.split()[-1])
        is_private = file.exists() and not file.stat().st_mode & 0o077
        seen.append(
            (
                cluster.page_credential in said,
                is_private and file.read_text().strip() == cluster.page_credential,
            )
        )
        raise UserError("that is all")

    monkeypatch.setattr("lanterncast.cli.run_command.conduct", conduct)
    for is_terminal in (False, True):
        monkeypatch.setattr(sys.stderr, "isatty", lambda is_terminal=is_terminal: is_terminal)
        main(["run", str(ladder), "--port", "0", "--out", "record"])
    assert seen == [(False, True), (True, False)]


BEFORE_THE_RELAYS_KEEPER = """
import sys
from lanterncast.cli.main import main
from lanterncast.emulator.machines.supervisor import Supervisor
def start(self, name, *_, **__):
    if name == "relays:0":
        print(*sys.modules.keys() & {"numba", "av", "pyarrow", "aiohttp"}, end="")
        raise KeyboardInterrupt
Supervisor.start = start
raise SystemExit(main())
"""


def test_t16_the_relays_are_forked_without_the_large_libraries_that_they_never_use(ladder, tmp_path):
    words = ("run", ladder, "--port", "0", "--out", tmp_path / "record")
    done = subprocess.run(
        [sys.executable, "-c", BEFORE_THE_RELAYS_KEEPER, *words], capture_output=True, timeout=PATIENCE_S
    )
    assert (done.returncode, done.stdout) == (130, b"")
