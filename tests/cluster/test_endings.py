"""Neither a signal's timing nor whoever reads the output changes what a command does, or its exit code."""

import os
import signal
import subprocess
import sys

import pytest

from tests.cluster.rig import PATIENCE_S

COMMAND = """
import ctypes, os, signal, sys, time
from lanterncast.cli import audit_command, main
def run(args):
{}
audit_command.run = run
raise SystemExit(main.main(["audit", "record"]))
"""


def heed_ctrl_c():
    signal.signal(signal.SIGINT, signal.SIG_DFL)


def command(*lines, **popen):
    source = COMMAND.format("\n".join(f"    {line}" for line in lines))
    return subprocess.Popen([sys.executable, "-c", source], preexec_fn=heed_ctrl_c, **popen)


@pytest.mark.parametrize("verdict", [0, 1])
def test_the_verdict_stands_when_nobody_reads_the_summary(verdict):
    """W12: Ctrl-C ends `tee` too."""
    source, sink = os.pipe()
    os.close(source)
    lines = "print('summary', flush=True)", "print('note', file=sys.stderr)", "print('more')"
    with open(sink, "w") as gone, command(*lines, f"return {verdict}", stdout=gone, stderr=gone) as process:
        assert process.wait(PATIENCE_S) == verdict


def test_a_result_that_the_disk_has_no_room_for_is_an_error():
    """W12."""
    with open("/dev/full", "w") as full, command("print('result')", "return 0", stdout=full) as process:
        assert process.wait(PATIENCE_S) == 2


@pytest.mark.parametrize("then", ["time.sleep(30)", "raise RuntimeError('no compiled object yet')"])
@pytest.mark.parametrize("number", ["SIGINT", "SIGTERM"])
def test_a_signal_inside_a_callback_from_the_compiler_still_interrupts(number, then):
    """W12."""
    lines = (
        "from lanterncast.emulator.cluster.launcher import _forked",
        "def mains():",
        f"    ctypes.CFUNCTYPE(None)(lambda: signal.raise_signal(signal.{number}))()",
        f"    {then}",
        "    yield from ()",
        "with _forked(mains()):",
        "    return 0",
    )
    with command(*lines, stderr=subprocess.PIPE) as process:
        assert (process.communicate(timeout=PATIENCE_S)[1], process.returncode) == (b"", 130)


def test_a_signal_while_compiled_code_boxes_its_result_does_not_crash():
    """W12: for a named tuple it calls back into Python, and does not look for an error."""
    lines = (
        "import collections, numba, numpy as np",
        "from lanterncast.system.interrupts import interrupted_by",
        "Pair = globals()['Pair'] = collections.namedtuple('Pair', 'a b')",
        "(make := numba.njit(lambda: (Pair(np.zeros(1), np.ones(1)), np.zeros(2))))()",
        "for _ in range(300):",
        "    try:",
        "        with interrupted_by([signal.SIGALRM]):",
        "            signal.setitimer(signal.ITIMER_REAL, 0.001)",
        "            while True:",
        "                make()",
        "    except KeyboardInterrupt:",
        "        pass",
        "return 0",
    )
    with command(*lines) as process:
        assert process.wait(PATIENCE_S) == 0


def test_an_interrupt_lets_a_library_finish_and_comes_before_the_next_function_is_compiled():
    """W12."""
    lines = (
        "from lanterncast.system.compiled_cache import CheckedCache",
        "exec('signal.raise_signal(2); time.sleep(0.1); print(1); load(None, None, None); print(2)',",
        "     {'__name__': 'library', 'signal': signal, 'time': time, 'load': CheckedCache.load_overload})",
    )
    with command(*lines, stdout=subprocess.PIPE) as process:
        assert (process.communicate(timeout=PATIENCE_S)[0], process.returncode) == (b"1\n", 130)


def test_an_interrupt_while_a_dataclass_is_made_gives_the_usual_exit_code(tmp_path):
    """W12: Python remembers one that left the `exec` of a string, and under `-m` ends by SIGINT for it."""
    (tmp_path / "command.py").write_text(COMMAND.format("    exec('signal.raise_signal(signal.SIGINT)')"))
    done = subprocess.run(
        [sys.executable, "-m", "command"], cwd=tmp_path, preexec_fn=heed_ctrl_c, timeout=PATIENCE_S
    )
    assert done.returncode == 130


def test_a_log_that_nobody_takes_holds_up_no_process_and_says_that_it_lost_lines():
    """T8."""
    lines = (
        "import logging",
        "from lanterncast.emulator.cluster import launcher",
        "def mains(*_):",
        "    child = os.fork()",
        "    for _ in range(3000):",
        "        logging.warning('x' * 1000)",
        "    os.waitpid(child, 0) if child else os._exit(0)",
        "    print('not held up', flush=True)",
        "    raise KeyboardInterrupt",
        "launcher._mains = mains",
        "launcher.take_part(None, None, [], None)",
    )
    with command(*lines, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as process:
        assert process.stdout.readline() == b"not held up\n"
        assert b"lines may be missing" in process.stderr.read()
