"""D2902: with one head-end far away, a planned hand-over loses pictures, and freezes viewers for over 0.5 s.

On real roofs, head-end 1's cable takes `--ms` (160) each way. The active head-end gets SIGTERM four times.
`--control` has 10 ms. The tester is a model.
"""

import importlib.util
import os
import time
from itertools import pairwise
from pathlib import Path

from studios import CONTROL, Town, main, now, option, rig, sleep

spec = importlib.util.spec_from_file_location("films", Path(__file__).resolve().parents[1] / "crowds/rig.py")
spec.loader.exec_module(films := importlib.util.module_from_spec(spec))


def story(folder):
    os.chdir(folder)
    setup = "--encoding=live", "--video", films.film("film.mp4", 1, 150)
    town = Town(folder, wired_cables=["h1"], setup=setup, program=option("program", "lanterncast"))
    town.wire("h1", "cables", ms=10 if CONTROL else option("ms", 160))
    town.launch(["mill"], settle_s=6)
    viewer = films.Viewer(f"http://{town.address('mill', 9)}:{rig.PORT}/watch/ap-mill?layers=3")
    town.healthy(4)
    losses, freezes = [], []
    for _ in range(4):
        name, began, since = town.active()[0], now(), time.time()
        town.stop(name)
        town.start(name)
        sleep(began + 11 - now())
        numbers = [mark[1] for mark in viewer.marks(since) if mark]
        losses.append(max(b - a - 1 for a, b in pairwise(numbers)))
        freezes.append(round(town.seen("mill", began)[0], 2))
        print(f"from {name}: {losses[-1]} pictures missing, a freeze of {freezes[-1]} s")
    return max(losses) >= 6 or max(freezes) > 0.5, f"pictures missing {losses}, freezes {freezes}"


main(story)
