"""W2802: `audit` says that promise 3 is broken when a roof that has just lost its cable mends two neighbours.

Written by a model, as tester. An `apply` takes the cable from `mill`, whose link to `barn` is cut for 1.5 s
just then. `--control` makes the same cuts, and leaves the cable.
"""

import json
import os
import shutil

import pyarrow.parquet as pq
from rig import CONTROL, RigError, base, main

PLACES = {"hall": (0, 0), "mill": (250, 0), "barn": (500, 0), "shed": (400, 200), "silo": (400, -200)}
ROUNDS, ROUND_S = 4, 8


def town(*gateways):
    return {
        "name": "town",
        "layers": [{"mbps": 0.4, "slots": 1}, {"mbps": 1.2, "slots": 2}],
        "relays": [{"id": r, "x": x, "y": y, "gateway": r in gateways} for r, (x, y) in PLACES.items()],
        "links": [["mill", roof] for roof in PLACES if roof != "mill"],
        "link_loss": [["mill", "shed", 0.15], ["mill", "silo", 0.15]],
        "access_points": [{"id": f"at-{roof}", "relay": roof, "asks": 2} for roof in PLACES],
    }


def history(packet, sent, made):
    layer, seq = packet
    born = min(p["frame"] for p in made if p["layer"] == layer and p["first_seq"] <= seq <= p["last_seq"])
    aired = [row["frame"] for row in sent if row["relay"] == 0 and [row["layer"], row["seq"]] == packet]
    return f"{packet} was made in frame {born}; hall sent it in {aired}"


def story(folder):
    both, events = town("hall", "mill"), [{"seconds": ROUNDS * ROUND_S}]
    for at in range(1, ROUNDS * ROUND_S, ROUND_S):
        events += [
            {"at": at, "do": "cut", "links": [["mill", "barn"]]},
            {"at": at + 0.3, "do": "apply", "mesh": both if CONTROL else town("hall")},
            {"at": at + 1.5, "do": "mend", "links": [["mill", "barn"]]},
            {"at": at + 5, "do": "apply", "mesh": both},
        ]
    (folder / "mesh.json").write_text(json.dumps(both))
    (folder / "night.jsonl").write_text("".join(json.dumps(line) + "\n" for line in events))
    code, said = base.lanterncast(
        folder, "run", "mesh.json", "--scenario=night.jsonl", "--out=record", "--encoding=replay"
    )
    if not (folder / "record/report.json").exists():
        raise RigError(said[-600:])
    report = json.loads((folder / "record/report.json").read_text())
    found = [breach for breach in report["breaches"] if breach["promise"] == 3]
    sent, made = (pq.read_table(folder / "record" / name).to_pylist() for name in ("sent", "pictures"))
    for breach in found[:4]:
        print(breach)
        for row in sent:
            if (row["frame"], row["relay"]) == (breach["frame"], 1):
                for packet in row["covers"] or ():
                    print("   ", history(packet, sent, made))
    if keep := os.environ.get("KEEP"):
        shutil.copytree(folder, keep, dirs_exist_ok=True)
    return bool(found), f"exit {code}, {report['breach_counts']}, factor {report['real_time_factor']}"


main(story)
