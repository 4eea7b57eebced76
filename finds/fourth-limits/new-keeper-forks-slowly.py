"""F2800: after one `lc relays:N` is killed, its relays come back so slowly that promise 4 breaks.

Written by a model, as tester. It needs 14 cores. `--control` kills the same relays' processes, and spares
their keeper.
"""

import signal
import time

import psutil
from rig import CONTROL, RigError, Run, Viewer, generate, main, now


def story(folder):
    mesh = generate(folder, 1320, 60, "--seed", 1)
    with Run(folder) as run:
        run.begin(mesh)
        gaps = []
        for group in (6, 2, 4):
            time.sleep(4)
            keeper = psutil.Process(run.pids(f"lc relays:{group}$")[0])
            relays, was_mb = keeper.children(), keeper.memory_info().rss >> 20
            last = {each.name()[6:] for each in relays[-25:]}
            viewers = [Viewer(run, ap["id"]) for ap in mesh["access_points"] if ap["relay"] in last]
            time.sleep(2)
            since = now()
            run.signal([each.pid for each in relays] if CONTROL else [keeper.pid], signal.SIGKILL)
            time.sleep(8)
            keeper = psutil.Process(run.pids(f"lc relays:{group}$")[0])
            born = sorted(each.create_time() for each in keeper.children())
            gaps.append(round(max(viewer.gap(since) for viewer in viewers), 2))
            run.say(
                f"{len(born)} relays were forked in {born[-1] - born[0]:.2f} s; the keeper had {was_mb} MB, "
                f"and has {keeper.memory_info().rss >> 20}; viewers waited up to {gaps[-1]} s"
            )
            for viewer in viewers:
                viewer.left = now()
        report = run.finish()
    outage, factor = report["longest_outage_s"], report["real_time_factor"]
    if factor < 0.9 and outage <= 3:
        raise RigError(f"the air ran at {factor}")
    return outage > 3, f"outage {outage} s, viewers {gaps} s, factor {factor}, {report['breach_counts']}"


main(story)
