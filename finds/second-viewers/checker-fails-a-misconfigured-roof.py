"""The outside checker fails a sound run in which a roof on backhaul restarts with another city's file.

It needs the checkout in which `lanterncast` is installed, or $CHECKOUT. --control restarts the roof rightly.
"""

import os
import shutil
import subprocess
from pathlib import Path

from rig import CONTROL, RigError, main, play, street


def check(folder):
    programs = Path(shutil.which("lanterncast")).parent
    kill = {"at": 1, "do": "kill", "relays": ["r2"]}
    restart = {"at": 2, "do": "restart", "relays": ["r2"], "misconfigured": not CONTROL}
    code, said = play(folder, street({"ends": ["r0", "r2"], "mbps": 20}), 8, kill, restart)
    if code:
        raise RigError(said[-500:])
    words = programs / "python", "-B", "-m", "tests.outside", "--judge", folder / "record"
    checkout = os.environ.get("CHECKOUT") or programs.parent.parent
    said = subprocess.run(words, cwd=checkout, capture_output=True, text=True, timeout=120).stdout
    if "record" not in said:
        raise RigError("the checker did not run")
    is_failed = "dead-backhaul-carries-nothing" in said
    return is_failed, f"the audit keeps the run, and the outside checker says {said.split()[0]}"


main(check)
