"""Real roofs: while the logbook's disk is full, no alert fires, and `report` then says that nobody was dark.

--control leaves room on the disk.
"""

import json
import time
from pathlib import Path

from rig import CONTROL, Disk, Net, main, mesh_of, say, sh, wait


def story():
    disk = Disk("page", 8, tmpfs=True)
    net = Net(mesh_of(["g0-mill", "mill-dock"]), controllers=1)
    net.launch()
    [book] = wait(lambda: list(Path("page/nights").glob("*")), 20, "the logbook is begun")
    if not CONTROL:
        disk.fill()
        with book.open("ab") as file:  # Blank lines are passed over. This saves waiting for its last block.
            file.write(b"\n" * (-book.stat().st_size % 4096))
    net.stop("mill")
    time.sleep(10)
    net.start("mill")
    time.sleep(3)
    net.settle(10, None)
    time.sleep(6)
    label = net.status()["health"]["text"]
    is_alerted = "\nlanterncast_record_unsaved 1" in sh(
        "curl", "-s", "--noproxy", "*", net.url() + "/metrics"
    )
    found = json.loads(net.run("report", "page", "--out=night.html", "--json", quiet=True).stdout)
    say({key: found[key] for key in ("ok", "dark_s", "seen_s", "unseen_s")})
    shows = not (found["dark_s"] or found["unseen_s"] or is_alerted) and label == "Live"
    return (
        shows,
        f"the label is {label}; alert: {is_alerted}; dark: {found['dark_s']}; unseen: {found['unseen_s']}",
    )


main(story)
