"""Z1, Y1: what conftest.py promises of a run of the tests, shown on a small suite of its own."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import psutil
import pytest

pytestmark = pytest.mark.real_time

HANGS = """
import subprocess, sys, time
import pytest

@pytest.mark.deadline(3)
@pytest.mark.xfail(reason="which must not hide a hang")
def test_that_hangs():
    child = subprocess.Popen(["sleep", "1000"], start_new_session=True)
    open("child", "w").write(str(child.pid))
    time.sleep(1000)

def test_after_it():
    open("went-on", "w").close()
"""
SKIPS = """
import pytest

def test_that_needs_a_browser():
    pytest.skip("needs a browser")
"""


def run_suite(folder, tests, **env):
    shutil.copy(Path(__file__).with_name("conftest.py"), folder)
    (folder / "pytest.ini").write_text("[pytest]\ndeadline_s=100\nexit_deadline_s=30\nmarkers=deadline")
    (folder / "test_it.py").write_text(tests)
    command = [sys.executable, "-m", "pytest", "-n", "1", "-p", "no:faulthandler"]
    return subprocess.run(
        command, cwd=folder, env=os.environ | env, capture_output=True, text=True, timeout=120
    )


def test_a_hung_test_fails_by_name_loses_its_processes_and_the_rest_go_on(tmp_path):
    done = run_suite(tmp_path, HANGS)

    assert done.returncode == 1 and "FAILED test_it.py::test_that_hangs" in done.stdout
    assert "in test_that_hangs" in done.stderr and (tmp_path / "went-on").exists()
    child = int((tmp_path / "child").read_text())
    assert not psutil.pid_exists(child) or psutil.Process(child).status() == psutil.STATUS_ZOMBIE


@pytest.mark.parametrize(("ci", "exit_code"), [("true", 1), ("", 0)])
def test_a_skipped_test_fails_the_run_only_under_ci(tmp_path, ci, exit_code):
    assert run_suite(tmp_path, SKIPS, CI=ci).returncode == exit_code
