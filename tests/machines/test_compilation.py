"""Compiling on several cores."""

import os
import subprocess
import sys

PROGRAM = """
import logging, os, sys
from lanterncast.emulator.machines import compilation
from lanterncast.system.native import native

@native
def one():
    return 1

@native
def two():
    return one() + 1

def second():
    assert os.getpid() == own or "failing" not in sys.argv
    two()

logging.basicConfig(level=logging.INFO)
own, compilation.usable_cores = os.getpid(), lambda: 2
compilation.Compilation({"first": one, "second": second}).load("first", "second")
print(len(one.stats.cache_misses), len(two.stats.cache_misses), one() + two())
"""


def run(folder, *words):
    (folder / "loops.py").write_text(PROGRAM)
    return subprocess.run(
        [sys.executable, "-c", "import loops", *words],
        cwd=folder,
        env=os.environ | {"NUMBA_CACHE_DIR": str(folder / "cache")},
        capture_output=True,
        text=True,
        check=True,
    )


def test_another_process_compiles_the_second_part_and_only_a_cold_start_says_so(tmp_path):
    cold, warm = run(tmp_path), run(tmp_path)
    assert cold.stdout == "1 0 3\n" and "compiling the first" in cold.stderr
    assert (warm.stdout, warm.stderr) == ("0 0 3\n", "")


def test_what_the_other_process_leaves_undone_is_compiled_here(tmp_path):
    assert run(tmp_path, "failing").stdout == "1 1 3\n"
