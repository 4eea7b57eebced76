"""Real roofs: `report` silently drops darkness that the page saw, if the page's clock has been wrong.

The page restarts with its clock 40 s behind, as after a reboot with no battery, and a roof then fails.
--ahead has it two days ahead for a few seconds, long before the failure, and then right again.
--control keeps the clock right. Needs a C compiler.
"""

import json
import sys
import time
from pathlib import Path

from rig import CONTROL, DIR, CannotJudge, Net, main, mesh_of, say, sh, wait

SHIFT = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <time.h>
int clock_gettime(clockid_t which, struct timespec *at) {
    static int (*real)(clockid_t, struct timespec *);
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    int result = real(which, at);
    if (which == CLOCK_REALTIME) at->tv_sec += atol(getenv("CLOCK_OFF_S"));
    return result;
}
"""


def story():
    Path("clock.c").write_text(SHIFT)
    sh("cc", "-shared", "-fPIC", "clock.c", "-o", "clock.so", "-ldl")
    net, is_ahead = Net(mesh_of(["g0-mill", "mill-dock"]), controllers=1), "--ahead" in sys.argv
    net.launch()

    def restart_page(off_s):
        net.env["page"] = {"LD_PRELOAD": str(DIR / "clock.so"), "CLOCK_OFF_S": str(0 if CONTROL else off_s)}
        net.restart("page")
        wait(lambda: net.status().get("ready"), 30, "the page is ready")

    if is_ahead:
        restart_page(2 * 86400)
        time.sleep(7)
        restart_page(0)
    else:
        time.sleep(40)
        restart_page(-40)
    time.sleep(2)
    net.stop("mill")
    time.sleep(8)
    if not net.status()["dark_access_points"]:
        raise CannotJudge("the page saw no darkness")
    net.start("mill")
    time.sleep(12 if is_ahead else 35)
    found = json.loads(net.run("report", "page", "--json", quiet=True).stdout)
    say({key: found[key] for key in ("began_at", "seen_s", "unseen_s")}, found["not_judged"][0])
    return found["dark_s"].get(
        "at-mill", 0
    ) < 4, f"the page saw darkness, and the report has {found['dark_s']}"


main(story)
