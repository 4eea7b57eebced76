"""With two pages, stopping the older makes `report` drop seconds that the other saw, and their darkness.

The tester is a model. On real roofs, a roof is dead for 14 s, and the first page is stopped in the middle.
--control stops the second page instead.
"""

import json
import subprocess
from pathlib import Path

from show import rig

SECOND = f"http://127.0.0.1:{rig.PORT + 2}"


def starts():
    lines = [line for file in Path("net/nights").glob("*.jsonl") for line in file.read_text().splitlines()]
    return sorted(json.loads(line)["start_s"] for line in lines if line)


def second_page():
    """One whose stretches begin well after those of the first."""
    for _ in range(6):
        before = len(starts())
        page = rig.spawn(["lanterncast", "page", "net", f"--port={rig.PORT + 2}"], "second.log")
        rig.wait(lambda before=before: len(starts()) > before + 4, 30, "both pages write")
        last = starts()[-2:]
        if 1.5 < last[1] - last[0] < 3.5:
            return page
        rig.kill(page)
        rig.sleep(1.3)
    raise rig.CannotJudge("the pages stay in step")


def story():
    net = rig.Net("--video", rig.film("main.mp4", 1, 30), "--encoding=live", head_ends=1).launch("page")
    viewer = net.viewer("gate")
    rig.wait(lambda: viewer.shows() == "main", 90, "there is video")
    net.launch(*net.running).settle(viewer)
    rig.sleep(1.5)
    second = second_page()
    net.kill("mill")
    rig.sleep(7)
    second.terminate() if rig.CONTROL else net.stop("page")
    rig.sleep(7)
    net.start("mill")
    rig.sleep(14)
    seen_s = rig.get((net.url if rig.CONTROL else SECOND) + "/status")["dark_ap_s"]
    done = subprocess.run(["lanterncast", "report", "net", "--json"], capture_output=True, text=True)
    night = json.loads(done.stdout)
    words = f"a page that ran throughout saw {seen_s} s of darkness. `report` gives {night['dark_s']}"
    return night["unseen_s"] > 0, f"{words}, and says that no page ran for {night['unseen_s']} s"


rig.main(story)
