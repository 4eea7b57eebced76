"""How tests are marked, ordered and given their cores, shown on small suites of their own."""

import json
import os
import shlex
import subprocess
import sys
from pathlib import Path

import pytest

from tests.harness.order import dealt

ROOT = Path(__file__).parents[2]
USES = """
import socket, time
import pytest

@pytest.fixture
def slow():
    time.sleep(0)

@pytest.fixture
def indirect(slow):
    pass

def test_by_fixture(indirect):
    pass

@pytest.mark.parametrize("step", [abs, time.sleep], ids=["abs", "sleep"])
def test_by_parameter(step):
    step(0)

def test_in_secret():
    with eval("socket.socket(type=socket.SOCK_DGRAM)") as own:
        own.bind(("127.0.0.1", 0))
        own.sendto(b"", own.getsockname())
"""
CRASHES = """
import os, pathlib, pytest

CORES = str(sorted(os.sched_getaffinity(0)))
pathlib.Path(os.environ["PYTEST_XDIST_WORKER"]).write_text(CORES)

@pytest.mark.parametrize("number", range(8))
def test_it(number):
    if number == 0:
        pathlib.Path("crashed").write_text(CORES)
        os._exit(1)
"""


def run_suite(folder, tests, *options):
    (folder / "pytest.ini").write_text("[pytest]\nmarkers=real_time")
    (folder / "test_it.py").write_text(tests)
    plugins = [word for name in ("real_time", "cores") for word in ("-p", f"tests.harness.{name}")]
    command = [
        sys.executable,
        "-m",
        "pytest",
        "-o",
        f"pythonpath={shlex.quote(str(ROOT))}",
        *plugins,
        *options,
    ]
    return subprocess.run(command, cwd=folder, stdout=subprocess.PIPE, text=True).stdout


def test_whatever_waits_is_kept_from_the_tests_that_only_need_cpu_or_fails_among_them(tmp_path):
    said = run_suite(tmp_path, USES, "-m", "not real_time")
    assert "1 failed, 1 passed, 2 deselected" in said and "so it needs @pytest.mark.real_time" in said


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 2, reason="needs two cores")
def test_workers_share_out_the_cores_and_a_replacement_gets_those_of_the_one_that_crashed(tmp_path):
    assert "1 failed, 7 passed" in run_suite(tmp_path, CRASHES, "-n", "2", "--own-cores", "1")
    first, second, third = (json.loads((tmp_path / f"gw{number}").read_text()) for number in range(3))
    assert first + second == sorted(os.sched_getaffinity(0)) and first and second
    assert third == json.loads((tmp_path / "crashed").read_text())


@pytest.mark.parametrize("workers", [1, 2, 3, 30])
def test_no_test_is_lost_in_the_dealing_and_each_worker_begins_with_one_of_the_longest(workers):
    seconds = {3: 50, 20: 90, 21: 10, 40: 45, 41: 12}
    order = dealt([*range(60)], lambda test: seconds.get(test, 0), workers)
    assert sorted(order) == [*range(60)]
    assert order[:: 60 // workers][:5] == [20, 3, 40, 41, 21][:workers]
