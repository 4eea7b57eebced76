"""Open bugs that only a whole network shows, each by the script of the tester who found it.

None is strict, since they turn on real time.
"""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from tests.simulation.test_known_breaches import KnownBreachError, open_bug

FINDS = Path(__file__).parents[1] / "finds"
ALONE = "unshare --net --pid --fork --kill-child --mount-proc".split()  # noqa: SIM905
SHOWS, CANNOT_JUDGE = 1, 2


@pytest.mark.long
@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
@pytest.mark.skipif(not all(map(shutil.which, ("ffmpeg", "ip", "nft"))), reason="needs ffmpeg, ip and nft")
@pytest.mark.parametrize(
    "script",
    [
        pytest.param(script, id=bug, marks=open_bug(bug))
        for bug, script in {
            "W2421": "second-links/playing-roof-reads-dark.py",
            "D2941": "fifth-links/gateway-restart-after-a-step-collides.py",
            "F2901": "fifth-takeovers/thin-studios-stay-dark.py",
            "D2902": "fifth-takeovers/far-hand-over-loses-pictures.py",
            "F2944": "fifth-links/roof-keeps-the-old-time.py --stall 2.5 --seconds 15",
        }.items()
    ],
)
def test_the_script_no_longer_shows_its_bug(script, tmp_path):
    path = f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"
    done = subprocess.run(
        [
            *ALONE,
            "sh",
            "-c",
            'ip link set lo up && "$@"; exit $?',
            "sh",
            sys.executable,
            "-B",
            FINDS / script.split()[0],
            *script.split()[1:],
        ],
        env=os.environ
        | {"PATH": path, "PORT": "9000", "CHECKOUT": str(FINDS.parent), "TMPDIR": str(tmp_path)},
        capture_output=True,
        text=True,
    )
    if done.returncode == CANNOT_JUDGE:
        pytest.xfail(f"it could not judge, as on too few cores: {done.stdout[-200:]}")
    if done.returncode == SHOWS and "BUG: " in done.stdout:
        raise KnownBreachError(done.stdout.rpartition("BUG: ")[2])
    assert done.returncode == 0, done.stdout + done.stderr
