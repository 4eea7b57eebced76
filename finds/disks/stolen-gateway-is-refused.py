"""Real roofs: a stolen gateway, fed by a head-end with another plan key, shows nothing at other roofs.

The tester's second network has the first one's mesh and radio key, which is all in a roof's site file, and a
plan key of its own. This promise held, so the script exits 0.
--control gives it the true plan key and exits 1, which shows that the rig can get video and notices across.
"""

import json
import time
from pathlib import Path

from rig import CONTROL, Net, get, main, mesh_of, say, sh


def story():
    mesh = mesh_of(["g0-mill", "mill-dock"])
    net = Net(mesh, controllers=1)
    net.launch()
    net.stop("h0", "c0", "g0", "page", reboot=True)
    site = json.loads(Path("g0/site.json").read_text())
    true = json.loads(Path("page/keys.json").read_text())
    for name in ("h0", "c0", "page"):
        Path(name).rename(name + ".true")
    net.setup(mesh)
    keys = json.loads(Path("page/keys.json").read_text()) | {
        "began_s": site["began_s"],
        "radio": site["keys"],
    }
    if CONTROL:
        keys["plans"] = true["plans"]
    Path("page/keys.json").write_text(json.dumps(keys))
    net.setup(mesh)
    net.copy("h0", "c0", "g0")
    time.sleep(4)
    began = time.monotonic()
    net.start("h0", "c0", "g0", "page")
    time.sleep(15)
    net.order("notice", "en=forged notice")
    time.sleep(12)
    seen = {r: sum(t > began for t in v.times) for r, v in net.viewers.items()}
    notices = {r: get(f"http://127.0.0.1:{net.port(r)}/notices/at-{r}") for r in net.roofs}
    say(seen, notices, net.brief(), sh("tail", "-n4", "mill.log", "dock.log"))
    return seen["mill"] > 5 or bool(
        notices["mill"]
    ), f"reads of video at each roof: {seen}; notices at mill: {notices['mill']}"


main(story)
