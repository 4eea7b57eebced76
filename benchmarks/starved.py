"""Says in a few lines what surrounded a record's longest starvation, for a record too large to keep.

    python -m benchmarks.starved RECORD [--relay ID --frames FROM UNTIL]

Frames count from the starvation's start. The path is the relay's in the plan that ran at its middle, as far
up as the first relay that never fell behind. For each half second, a sender has the base packets that it
sent, and by how many the newest was behind the newest in the city.
"""

import argparse
import json
from pathlib import Path
from unittest import mock

import numpy as np
import pyarrow.dataset as ds

from lanterncast.model.mesh_file import load_mesh
from lanterncast.model.plan import load_plan
from lanterncast.tools.audit import examine, run

STEP_FRAMES, BEHIND_PACKETS, MOST_HOPS = 50, 60, 9


def starvations(record):
    """Returns each as its frames, its start and its relay, the longest first. Launch is left out."""
    found, find = {}, run.find_starvations
    with mock.patch.object(run, "find_starvations", lambda *words: found.update(find(*words)) or found):
        report = examine(record).report
    spans = ((relay, start, end) for relay, own in found.items() for start, end in own)
    first, last = report.first_frame, report.last_frame
    return sorted(((b - a, a, relay) for relay, a, b in spans if first < a and b < last), reverse=True)


def rows(record, table, start, end):
    frames = (ds.field("frame") >= start) & (ds.field("frame") < end)
    found = ds.dataset(record / table).to_table(filter=frames)
    names = {"frame", "relay", "sender", "epoch", "layer", "seq"}.intersection(found.column_names)
    return {name: found[name].fill_null(-1).to_numpy() for name in names}


def print_changes(record, sent, start, end):
    lines = {name: (record / f"{name}.jsonl").read_text().splitlines() for name in ("events", "commits")}
    events, commits = (
        [line for line in map(json.loads, each) if start - 2 * STEP_FRAMES <= line["frame"] < end]
        for each in lines.values()
    )
    print(
        "Faults:", *(f"{e['do']}@{e['frame'] - start}" for e in events if e["do"] not in ("loss", "viewers"))
    )
    words = []
    for commit in commits:
        aired = sent["frame"][sent["epoch"] == commit["epoch"]]
        kinds = "".join(sorted({reason["kind"][:2] for reason in commit.get("reason", ())})) or "RESCUE"
        words += [f"{commit['frame'] - start}>{aired.min() - start}:{kinds}"] if len(aired) else []
    print("Epochs, committed>aired:", *words)


def print_path(record, mesh, sent, relay, start, end):
    def newest(chosen):
        return np.array([sent["seq"][chosen & (steps == step)].max(initial=-1) for step in range(count)])

    epochs = sorted(set(sent["epoch"][sent["frame"] <= (start + end) // 2].tolist()))
    plan, lost = load_plan(record / f"epochs/{epochs[-1]}.json", mesh), rows(record, "lost", start, end)
    steps, is_base = (sent["frame"] - start) // STEP_FRAMES, (sent["layer"] == 1) & (sent["frame"] >= start)
    count, in_span = (end - start) // STEP_FRAMES, sent["frame"] >= start
    front, lines = newest(is_base), []
    while (parent := plan.rows[relay].parent) is not None:
        own = sent["relay"] == parent
        losses = ((lost["relay"] == relay) & (lost["sender"] == parent)).sum() / max((own & in_span).sum(), 1)
        sends, behind = np.bincount(steps[own & is_base], minlength=count), front - newest(own & is_base)
        halves = (f"{n}/{lag}" if n else "-" for n, lag in zip(sends, behind, strict=False))
        slots = len(next(iter(plan.rows[parent].slots), ()))
        lines.append(f"{mesh.relays[parent].id} slots {slots} loses {losses:.0%}: {' '.join(halves)}")
        if behind.max() < BEHIND_PACKETS:
            break
        relay = parent
    print(f"Path of {len(lines)} in epoch {plan.epoch}:")
    print(*(lines if len(lines) <= MOST_HOPS else [*lines[:3], "...", *lines[3 - MOST_HOPS :]]), sep="\n")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("record", type=Path)
    parser.add_argument("--relay", help="with --frames: trace this one, and audit nothing")
    parser.add_argument("--frames", type=int, nargs=2)
    args = parser.parse_args()
    mesh = load_mesh(args.record / "mesh.json")
    if args.relay:
        relay, (start, end) = mesh.relay_index[args.relay], args.frames
    else:
        frames, start, relay = (found := starvations(args.record))[0]
        end, like = (
            start + frames,
            sum(a < start + frames and n > frames / 2 and a + n > start for n, a, _ in found),
        )
        print(f"{mesh.relays[relay].id} starved from frame {start} for {frames}; {like} did for half as long")
    sent = rows(args.record, "sent", start - 2 * STEP_FRAMES, end)
    print_changes(args.record, sent, start, end)
    print_path(args.record, mesh, sent, relay, start, end)


if __name__ == "__main__":
    main()
