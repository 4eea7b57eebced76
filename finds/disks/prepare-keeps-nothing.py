"""Real roofs: on a full disk `prepare --relay` keeps nothing, and says that the installation is prepared.

One roof has a freshly installed package: its folder for compiled code, and its cache, are on a small disk.
--read-only prepares on a sound disk, as a user who may not write to the package. The disk then turns
read-only, and the relay starts with an empty temporary folder, as after a reboot.
--control leaves out the full or read-only disk.
"""

import hashlib
import shutil
import sys
import time

from rig import CONTROL, Disk, Net, main, mesh_of, package, say, sh, wait


def story():
    net, disk, is_read_only = (
        Net(mesh_of(["g0-mill", "mill-dock"])),
        Disk("card", 200),
        "--read-only" in sys.argv,
    )
    source = package() / "protocol/mac"
    numbas = f"cache/numba/mac_{hashlib.sha1(str(source).encode()).hexdigest()}"
    for name in ("code", numbas):
        (disk.path / name).mkdir(parents=True)
    for file in source.glob("__pycache__/*.nb[ci]"):  # Only to save minutes. A relay does not load these.
        shutil.copy(file, disk.path / (numbas if is_read_only else "code"))
    mount = f"mount --bind {'-o ro' * is_read_only} {disk.path}/code {package()}/protocol/mac/__pycache__"
    fresh_tmp = "TMPDIR=$(mktemp -d)"  # As after a reboot.
    inside = [
        "sh",
        "-c",
        f'{mount} && export XDG_CACHE_HOME={disk.path}/cache {fresh_tmp} && exec "$@"',
        "sh",
    ]
    net.launch()
    if not (CONTROL or is_read_only):
        disk.fill()
    said = sh("unshare", "--mount", *inside, "lanterncast", "prepare", "--relay", check=False).strip()
    say("prepare:", said)
    if "is prepared" not in said:
        return False, "prepare did not claim success"
    if is_read_only and not CONTROL:
        disk.read_only()
    net.inside["mill"] = inside
    net.stop("mill")
    began = time.monotonic()
    net.start("mill")
    wait(lambda: net.viewers["mill"].times[-1] > began + 0.3, 15)
    gap, compiles = net.viewers["mill"].gap(began), bool(net.log_line("mill", "compiling"))
    return compiles and gap > 3, f"the restarted relay compiled: {compiles}; it was dark for {gap} s"


main(story, 600)
