"""A caption of 20 s is confirmed by a head-end that has just been cut off, and no viewer ever gets it.

The tester is a model. Under `run`, the active head-end is isolated and a line is sent at once. The standby
takes over, and viewers play on. --control sends the line a second after the isolation.
"""

import json
import urllib.parse
from pathlib import Path

from show import Reader, post, rig

MESH = {
    "layers": [{"mbps": 0.4, "slots": 1}, {"mbps": 0.8, "slots": 1}],
    "relays": [{"id": "gate", "x": 0, "y": 0, "gateway": True}, {"id": "mill", "x": 300, "y": 0}],
    "links": [["gate", "mill"]],
    "access_points": [{"id": "yard", "relay": "mill", "asks": 2}],
}


def story():
    Path("mesh.json").write_text(json.dumps(MESH))
    url, video = f"http://127.0.0.1:{rig.PORT}", rig.film("main.mp4", 1, 60)
    words = f"lanterncast run mesh.json --out record --port {rig.PORT} --head-ends 2 --encoding live --video"
    rig.spawn([*words.split(), video], "run.log")
    rig.wait(lambda: rig.get(url + "/status")["ready"], 200, "the run counts")
    reader = Reader(urllib.parse.urlsplit(rig.OPEN(url + "/view/yard").url).port, "yard")
    lost = []
    for line in ("first", "second", "third"):
        rig.sleep(5)
        rig.need(post(url + "/actions", {"do": "isolate", "head_ends": ["active"]})[0] == 200, "isolated")
        rig.sleep(1 if rig.CONTROL else 0)
        code, _ = post(url + "/captions", {"text": {"en": line}, "seconds": 20})
        rig.sleep(7)
        rig.need(reader.pictures[-1] > rig.now() - 1, "the viewer plays on")
        lost += [line] * (code == 200 and line not in reader.texts())
        post(url + "/actions", {"do": "rejoin", "head_ends": ["all"]})
    return lost, f"{len(lost)} of 3 lines were confirmed and never shown"


rig.main(story)
