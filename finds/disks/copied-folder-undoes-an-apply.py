"""Real roofs: once another folder's `setup` is copied over its own, the page hands out outdated site files.

The folder was set up on a laptop. An `apply` adds a roof. The operator then names a roof's viewers' address,
as docs/field.md says, runs `setup` again with the same mesh, copies the folder, restarts the page, and
copies what is due.
--control edits and sets up in the page's own folder.
"""

import json
import shutil
import time
from pathlib import Path

from rig import CONTROL, Net, main, mesh_of, say

LINKS = ["g0-mill", "mill-dock"]


def story():
    net = Net(first := mesh_of(LINKS), controllers=1)
    shutil.copytree("page", "laptop")
    net.launch()
    net.apply(mesh_of([*LINKS, "dock-silo"]), new=["silo"])
    net.deliver()
    net.settle()
    file = Path(folder := "page" if CONTROL else "laptop", "network.json")
    network = json.loads(file.read_text())
    network["viewers"]["mill"]["host"] = "127.0.0.1"
    file.write_text(json.dumps(network))
    net.setup(first, folder=folder)
    net.copy("page", source=folder)
    net.restart("page")
    time.sleep(10)
    say("due, copied and restarted:", net.deliver())
    time.sleep(12)
    say(net.brief())
    return bool(net.dark()), f"dark: {net.dark()}; due: {net.status()['applying']['files_due']}"


main(story)
