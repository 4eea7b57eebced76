"""Namespaces of its own for a trial's processes, mounts and links.

Invariant: nothing that is made inside shows on the host, and the kernel takes it all down once the command
has ended, however that came about.
"""

import os
import shutil
import subprocess
import threading
from collections.abc import Sequence

from lanterncast.model.errors import UserError

_UNSHARE = ("unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc")
_OWN_NAMES = 'mkdir -p /run/netns && mount -t tmpfs none /run/netns && exec "$@"'
_PACKAGES = {
    "unshare": "util-linux",
    "setpriv": "util-linux",
    "ip": "iproute2",
    "nft": "nftables",
    "ffplay": "ffmpeg",
}


def check_machine() -> None:
    for program, package in _PACKAGES.items():
        if not shutil.which(program):
            raise UserError(f"a trial needs the program {program}; install {package}")
    if subprocess.run([*_UNSHARE, "--time", "true"], capture_output=True).returncode:
        raise UserError("a trial needs the right to make network namespaces; run it as root")


def run_enclosed(command: Sequence[str]) -> bytes:
    """Returns its output. It must call `end_with_outside`."""
    with subprocess.Popen(
        [*_UNSHARE, "sh", "-c", _OWN_NAMES, "sh", *command],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        start_new_session=True,
    ) as inside:
        assert inside.stdout
        return inside.stdout.read()


def end_with_outside() -> None:
    """For the first process inside, whose end is that of all the others."""
    if os.getpid() != 1:
        raise UserError("this is started by `lanterncast trial`, in namespaces of its own")

    def wait() -> None:
        os.read(0, 1)
        os._exit(1)

    threading.Thread(target=wait, daemon=True).start()
