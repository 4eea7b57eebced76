"""D2900: a caption is confirmed, its head-end dies, and no viewer ever gets it. The tester is a model.

On real roofs with one head-end (or `--head-ends=2`), which is killed as soon as the page answers 200.
`--control` kills it half a second later.
"""

import os
import random
import signal
from contextlib import suppress

from studios import CONTROL, Town, main, now, option, rig, sleep


def story(folder):
    town = Town(folder, head_ends=option("head-ends", 1), frame_ms=option("frame-ms", 10))
    town.launch(["mill"], settle_s=6)
    got, confirmed, lost = town.read_captions(), 0, 0
    for number in range(8):
        sleep(1 + random.random())
        name = town.active()[0] if "h1" in town.cabled else "h0"
        pids, began, line = town.pids(name), now(), f"line {number}"
        code = town.caption(line, 20)
        sleep(0.5 if CONTROL else 0)
        for pid in pids:
            with suppress(OSError):
                os.kill(pid, signal.SIGKILL)
        town.kill(name)
        sleep(0.5)
        town.start(name)
        sleep(6.5)
        if not town.seen("mill", now() - 1)[1]:
            raise rig.CannotJudge("the video has not come back")
        is_shown = line in [each["text"] for each in got]
        print(line, code, "shown" if is_shown else "not shown", f"gap {town.seen('mill', began)[0]:.2f} s")
        confirmed, lost = confirmed + (code == 200), lost + (code == 200 and not is_shown)
    return lost > 0, f"{lost} of {confirmed} confirmed lines were never shown"


main(story)
