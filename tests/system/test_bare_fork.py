"""F1023: a relay's fork leaves out Python's handlers, which would cost it half a megabyte."""

import subprocess
import sys

import pytest

SCRIPT = """
import asyncio, os, sys, threading
from lanterncast.system.bare_fork import bare_fork

handled, done = [], threading.Event()
os.register_at_fork(after_in_child=lambda: handled.append(1))
if sys.argv[1] == "threaded":
    started = threading.Event()
    threading.Thread(target=lambda: started.set() or done.wait()).start()
    started.wait()

async def main():
    if not (child := bare_fork()):
        print(len(handled), asyncio.run(asyncio.to_thread(str, "ran")), flush=True)
        os._exit(0)
    os.waitpid(child, 0)
    done.set()

asyncio.run(main())
"""


@pytest.mark.parametrize("parent", ["alone", "threaded"])
def test_handlers_run_only_if_a_thread_could_hold_a_lock_and_the_child_may_have_a_loop_and_threads(parent):
    said = subprocess.run([sys.executable, "-c", SCRIPT, parent], capture_output=True, text=True, timeout=60)
    assert said.stdout.split() == [str(int(parent == "threaded" or sys.version_info >= (3, 13))), "ran"]
