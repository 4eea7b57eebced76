"""F2801: gateways that lose their cables cost the head-end so much that the whole city's video crawls.

Written by a model, as tester. Of 16 gateways, 12 have their cables cut. `--control` kills them instead.
With `--apply` only 4 are cut, and an `apply` then takes those cables out of the mesh. Its control cuts none.
$GATEWAYS, $LOST, $HEAD_ENDS and $DELAY give other numbers. There are twice as many relays as gateways.
"""

import json
import os
import sys
import time

import psutil
from rig import CONTROL, RigError, Run, Viewer, generate, main, now

APPLY = "--apply" in sys.argv
GATEWAYS = int(os.environ.get("GATEWAYS", 16))
LOST = int(os.environ.get("LOST", 4 if APPLY else 12))
DELAY, HEAD_ENDS = os.environ.get("DELAY", 2.5), os.environ.get("HEAD_ENDS", 1)


def story(folder):
    mesh = generate(folder, 2 * GATEWAYS, GATEWAYS, "--seed", 2)
    gateways = [relay for relay in mesh["relays"] if relay.get("gateway")]
    lost = [relay["id"] for relay in gateways[:LOST]]
    kept = {relay["id"] for relay in gateways[LOST:]}
    with Run(folder) as run:
        run.begin(mesh, "--delay", DELAY, "--head-ends", HEAD_ENDS)
        viewer = Viewer(run, next(ap["id"] for ap in mesh["access_points"] if ap["relay"] in kept))
        head_end = psutil.Process(run.pids("head-end")[0])

        def pace(seconds):
            since, frame, _ = now(), run.status()["frame"], head_end.cpu_percent()
            time.sleep(seconds)
            status = run.status()
            factor = (status["frame"] - frame) / 100 / (now() - since)
            pictures = sum(at > since for at, _ in viewer.pictures) / (now() - since)
            run.say(
                f"air {factor:.2f}; head-end {head_end.cpu_percent():.0f}% of a core; an untouched "
                f"gateway's viewer has {pictures:.0f} pictures a second; page: {status['health']['text']}"
            )
            return factor

        time.sleep(2)
        if pace(4) < 0.95:
            raise RigError("the air is slow before the trigger")
        if not CONTROL:
            run.act(do="cut", cables=[[0, name] for name in lost])
        elif not APPLY:
            run.act(do="kill", relays=lost)
        if APPLY:
            pace(3)
            for relay in gateways[:LOST]:
                relay["gateway"] = False
            (folder / "new.json").write_text(json.dumps(mesh))
            run.say(run.command("apply", "new.json"))
        factors = [pace(4) for _ in range(5)]
        report = run.finish()
    return factors[-1] < 0.8, f"the air ends at {factors[-1]:.2f} of real time; {report['verdicts']}"


main(story)
