"""A fade ends over a whole district, and roofs with a usable path stay dark for over 3 s.

The tester is a model. Forty relays on the emulated air. In each of three hamlets, barn is fed over a link
that loses 50%. Behind it, shed and mill hang on barn-mill, which fades to 90%, and farm-shed is idle at 95%.
Then the way in and farm-shed both clear to 10%.
--control has the way in at 10% from the start. --few-slots has frames of 28 slots, whose control turns are as
rare as a city's. With $KEEP, the record is copied to that folder.
"""

import itertools
import json
import os
import shutil
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from contextlib import suppress
from pathlib import Path

PORT, CONTROL = int(os.environ.get("PORT", 8800)), "--control" in sys.argv
HAMLETS = range(3)
LAYERS = (0.4, 1), (1.2, 2), (2.0, 2), (3.6, 4), (6.0, 6)
OPEN = urllib.request.build_opener(urllib.request.ProxyHandler({})).open


def each(a, b):
    return [[f"{a}{n}", f"{b}{n}"] for n in HAMLETS]


def mesh():
    places = {"hall": (0, 0), "mast": (-900, 0)} | {f"leaf{n}": (-900 + 10 * n, 200) for n in range(23)}
    links = [["hall", "mast"], *(["mast", f"leaf{n}"] for n in range(23))]
    for n in HAMLETS:
        at = {"hill": (0, 0), "barn": (300, 0), "mill": (600, 200), "farm": (600, -200), "shed": (900, 0)}
        places |= {f"{name}{n}": (x, y + 2000 * (n + 1)) for name, (x, y) in at.items()}
        links.append(["hall", f"hill{n}"])
    losses = {("hill", "barn"): 0.1 if CONTROL else 0.5, ("barn", "mill"): 0.5, ("farm", "shed"): 0.95}
    links += [ends for pair in (*losses, ("barn", "farm"), ("mill", "shed")) for ends in each(*pair)]
    slots = 28 if "--few-slots" in sys.argv else 120
    return {
        "name": "town",
        "radio": {"frame_ms": 10, "slots": slots, "slot_bytes": 540, "guard_us": 8, "interference_m": 600},
        "layers": [{"mbps": mbps, "slots": count} for mbps, count in LAYERS],
        "relays": [{"id": r, "x": x, "y": y, "gateway": r == "hall"} for r, (x, y) in places.items()],
        "links": links,
        "link_loss": [[*ends, loss] for pair, loss in losses.items() for ends in each(*pair)],
        "access_points": [{"id": f"at-{r}", "relay": r, "asks": 1} for r in places],
    }


def watch(point, times):
    while True:
        with (
            suppress(Exception),
            OPEN(f"http://127.0.0.1:{PORT}/watch/{point}?layers=1", timeout=30) as stream,
        ):
            while stream.read1(65536):
                times.append(time.monotonic())
        time.sleep(0.2)


def play(folder):
    lines = (
        {"seconds": 24, "seed": int(os.environ.get("SEED", 1))},
        {"at": 3, "do": "loss", "links": each("barn", "mill"), "rate": 0.9},
        {"at": 9, "do": "loss", "links": each("farm", "shed") + each("hill", "barn"), "rate": 0.1},
    )
    (folder / "mesh.json").write_text(json.dumps(mesh()))
    (folder / "s.jsonl").write_text("".join(json.dumps(line) + "\n" for line in lines))
    seen = {f"at-shed{n}": [] for n in HAMLETS}
    for viewer in seen.items():
        threading.Thread(target=watch, args=viewer, daemon=True).start()
    words = "run", "mesh.json", "--scenario=s.jsonl", "--out=record", f"--port={PORT}", "--encoding=replay"
    subprocess.run(["lanterncast", *words], cwd=folder, capture_output=True, timeout=280)
    if keep := os.environ.get("KEEP"):
        shutil.copytree(folder, keep, dirs_exist_ok=True)
    waits = [max((b - a for a, b in itertools.pairwise(times)), default=0) for times in seen.values()]
    print("longest waits of the sheds' viewers, with the fade itself:", [round(wait, 1) for wait in waits])
    return json.loads((folder / "record/report.json").read_text())


try:
    with tempfile.TemporaryDirectory() as name:
        report = play(Path(name))
except (OSError, subprocess.TimeoutExpired) as error:
    print("cannot judge:", error)
    sys.exit(2)
outage, starvation = report["longest_outage_s"], report["longest_starvation_s"]
if report["real_time_factor"] < 0.98:
    print(f"cannot judge: the air ran at {report['real_time_factor']} (outage {outage} s)")
    sys.exit(2)
shows = max(outage, starvation) > 3
print("BUG:" if shows else "right:", f"with a usable path, outage {outage} s and starvation {starvation} s")
sys.exit(shows)
