"""Real roofs: a `setup` that failed on a full disk spoils every later site file for the running mesh.

A `setup` with a larger mesh finds no room for mesh.json. The operator makes room and stays with the running
mesh. Later the key is changed as docs/security.md says, and the first roof is restarted with its new file.
--control leaves out the failed `setup`.
"""

import json
import time
from pathlib import Path

from rig import CONTROL, CannotJudge, Disk, Net, main, mesh_of, say

LINKS = ["g0-mill", "mill-dock"]


def story():
    disk = Disk("page", 8, tmpfs=True)
    net = Net(first := mesh_of(LINKS), controllers=1)
    net.launch()
    if not CONTROL:
        larger = mesh_of(LINKS)
        larger["access_points"] += [{"id": f"kiosk-{n}", "relay": "dock", "asks": 1} for n in range(400)]
        disk.fill(leave=8192)
        say((done := net.setup(larger, check=False)).stdout.strip())
        disk.make_room()
        if not done.returncode:
            raise CannotJudge("the setup found room")
    net.setup(first)
    net.setup(first, "--new-key-at", time.strftime("%FT%TZ", time.gmtime(time.time() + 3600)))
    salts = [
        json.loads(Path(f).read_text())["config"]["salt"] for f in ("mill/site.json", "page/sites/mill.json")
    ]
    net.copy("mill")
    began = time.monotonic()
    net.restart("mill")
    time.sleep(20)
    say(net.brief(), net.log_line("mill", "again"))
    gap = net.viewers["dock"].gap(began)
    return bool(net.dark()) and gap > 10, f"dark: {net.dark()}, for {gap} s of 20; the salts are {salts}"


main(story)
