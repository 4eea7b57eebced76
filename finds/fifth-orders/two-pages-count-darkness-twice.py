"""`report` counts darkness twice, if one page saw it and another later got the roof's account of it.

The tester is a model. The first page is paused, as a laptop that sleeps. The second sees dock cut off for 15
s, and is stopped before the first wakes. --control leaves the first page running.
"""

import json
import shutil
import signal
import time
from pathlib import Path

from steps import roofs as r


def story():
    net = r.Net(["g0-mill", "g0-dock"]).launch()
    r.must(net, "releases", "--use-format", 2)
    net.copy("page2")
    shutil.rmtree("page2/nights", ignore_errors=True)
    net.start("page2")
    r.wait(lambda: net.status("page2")["health"]["state"] == "live", 30, "the second page is live")
    time.sleep(6)
    began = time.time()
    net.signal(signal.SIGSTOP, *["page"] * (not r.CONTROL))
    time.sleep(2)
    net.cut("g0", "dock")
    time.sleep(15)
    net.filter()
    time.sleep(14)
    net.stop("page2")
    time.sleep(1)
    net.signal(signal.SIGCONT, "page")
    time.sleep(14)
    files = list(Path().glob("page*/nights/*.jsonl"))
    told = json.loads(net.run("report", *files, "--json", quiet=True).stdout)["dark_s"].get("at-dock", 0)
    true = net.viewers["dock"].dark_s(began)
    return abs(told - true) > 5, f"dock's viewer was dark for {true} s, and `report` gives {told} s"


r.main(story)
