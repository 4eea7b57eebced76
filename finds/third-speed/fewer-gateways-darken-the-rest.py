"""F2623: as an `apply` ends the bundling of feeds, a cut of 15 ms darkens a gateway for a second.

Written by a model, as tester. The emulated city goes back and forth between 49 gateways and 16.
`--control` makes the same cuts, but goes between 50 and 49, so its feeds stay bundled.
"""

import json
import subprocess

import pyarrow.parquet as pq
from rig import CONTROL, PORT, CannotJudge, main

KEPT, RELAYS, ROUNDS = 16, 50, 10


def city(gateways):
    """Each roof that may lose its cable stands beside one of the 16 that keep theirs."""
    return {
        "name": "islands",
        "radio": {"frame_ms": 10, "slots": 120, "slot_bytes": 540, "interference_m": 600},
        "layers": [{"mbps": 0.4, "slots": 1}, {"mbps": 1.2, "slots": 2}],
        "relays": [
            {"id": f"r{n}", "x": 3000 * (n % KEPT), "y": 100 * (n // KEPT), "gateway": n < gateways}
            for n in range(RELAYS)
        ],
        "links": [[f"r{n % KEPT}", f"r{n}"] for n in range(KEPT, RELAYS)],
        "access_points": [{"id": f"ap{n}", "relay": f"r{n}", "asks": 2} for n in range(RELAYS)],
    }


def story(folder):
    many, few = (50, 49) if CONTROL else (49, KEPT)
    events = [
        {"at": 1 + 2.51 * n, "do": "apply", "mesh": city((few, many)[n % 2])} for n in range(2 * ROUNDS - 1)
    ]
    for at in [event["at"] for event in events[::2]]:
        for n in range(KEPT):  # One of these should meet the frame in which the feeds change.
            cable, cut = [[0, f"r{n}"]], at + 0.02 + 0.01 * n
            events += [
                {"at": cut, "do": "cut", "cables": cable},
                {"at": cut + 0.015, "do": "mend", "cables": cable},
            ]
    events.sort(key=lambda event: event["at"])
    (folder / "mesh.json").write_text(json.dumps(city(many)))
    lines = [{"seconds": 5 * ROUNDS + 1}, *events]
    (folder / "night.jsonl").write_text("".join(json.dumps(line) + "\n" for line in lines))
    words = f"lanterncast run mesh.json --scenario night.jsonl --out record --port={PORT} --encoding=replay"
    done = subprocess.run(words.split(), cwd=folder, capture_output=True, text=True)
    if not (folder / "record/report.json").exists():
        raise CannotJudge(done.stderr[-500:])
    report = json.loads((folder / "record/report.json").read_text())
    rows = [
        row
        for file in (folder / "record/served").glob("*.parquet")
        for row in pq.read_table(file).to_pylist()
    ]
    dark = sorted(
        ((row["frame"] - report["first_frame"]) / 100, row["relay"])
        for row in rows
        if not row["layers"] and row["relay"] < KEPT and row["frame"] > report["first_frame"]
    )
    print("seconds and gateways:", dark)
    return bool(dark), (
        f"gateways that kept their cables went dark {len(dark)} times, for up to "
        f"{report['longest_outage_s']} s; the air ran at {report['real_time_factor']} of real time"
    )


main(story)
