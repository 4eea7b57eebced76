"""How fast `audit` is on a record, and how small a lie it finds there.

    python benchmarks/audit_speed.py DIR                # time and peak memory, against the run's air time
    python benchmarks/audit_speed.py DIR --plant 200    # also hide that many lost packets, one at a time
    python benchmarks/audit_speed.py DIR --forge        # first write a record of lossy hubs with coded repair

Each plant makes a relay that sends no video miss every copy of one base packet, and leaves `served` alone.
"""

import argparse
import random
import resource
import shutil
import statistics
import tempfile
import time
from pathlib import Path

import numpy as np
import pyarrow.compute as pc
import pyarrow.dataset as ds

from lanterncast.model.mesh import DEFAULT_LAYERS, AccessPoint, Mesh, Radio, Site
from lanterncast.model.plan import Plan
from lanterncast.model.row import Row
from lanterncast.record.record import RecordWriter
from lanterncast.record.tables import COLUMNS, TableWriter
from lanterncast.tools.audit import Audit, examine
from lanterncast.tools.audit.spans import value_at


def forge(directory: Path, hubs: int = 50, leaves: int = 20, frames: int = 6000, loss: float = 0.1) -> None:
    """Each hub is a gateway. It sends a coded packet over a layer's last 64 for every two plain ones."""
    size, draw = leaves + 1, np.random.default_rng(0)
    sites = tuple(Site(f"r{r}", r // size * 5000, r % size, r % size == 0) for r in range(hubs * size))
    links = tuple((r - r % size, r) for r in range(len(sites)) if r % size)
    points = tuple(AccessPoint(f"ap{r}", r, 5) for _, r in links)
    mesh = Mesh("hubs", Radio(), DEFAULT_LAYERS, sites, links, points, None, tuple((e, loss) for e in links))
    uses = [(k, own, at) for k, own in enumerate(mesh.whole_ladder, 1) for at in range(own + -(-own // 2))]
    layer, width, place = np.array(uses).T
    slots = tuple(tuple(np.flatnonzero(layer == k).tolist()) for k in range(1, 6))
    rows = tuple(
        Row(None, slots, ((0, 119),)) if site.gateway else Row(r - r % size, (), ((r % size, 119),))
        for r, site in enumerate(sites)
    )
    sent = np.zeros((hubs, len(uses)), list(COLUMNS["sent"].items()))
    sent["relay"], sent["slot"] = np.arange(hubs)[:, None] * size, np.arange(len(uses))
    sent["layer"], sent["epoch"], sent["bytes"] = layer, 1, 540
    with RecordWriter(directory, mesh, mode="simulate") as record:
        record.commit(0, Plan(1, 32, rows))
        record.served.add((200, relay, 5) for relay in range(len(sites)))
        record.start_counting(200)
        for frame in range(frames):
            record.pictures.add(
                (frame, frame // 4, k, frame * own, (frame + 4) * own - 1, 1, frame % 100 == 0, own, 0)
                for k, own in enumerate(mesh.whole_ladder, 1)
                if frame % 4 == 0
            )
            sent["frame"], sent["seq"] = frame, frame * width + np.minimum(place, width - 1)
            sent["seq_from"] = np.where(place < width, -1, (sent["seq"] - 63).clip(0))
            hub, slot, leaf = np.nonzero(draw.random((hubs, len(uses), leaves)) < loss)
            lost = np.rec.fromarrays(
                [np.full(len(hub), frame), slot, hub * size + leaf + 1, hub * size],
                list(COLUMNS["lost"].items()),
            )
            record.sent.add(sent.ravel())
            record.lost.add(np.asarray(lost))
            record.reached(frame + 1)
        record.stop_counting(frames - 121)


def measure(record: Path, repeats: int) -> Audit:
    times_s = []
    for _ in range(repeats):
        started = time.perf_counter()
        audit = examine(record)
        times_s.append(time.perf_counter() - started)
    air_s = audit.counted[1] * audit.mesh.radio.frame_ms / 1000
    print(
        f"{audit.report.transmissions:,} transmissions in {air_s:g} s of air time; clean: {audit.report.ok}"
    )
    print(f"{ds.dataset(record / 'lost').count_rows():,} lost receptions")
    print(f"audit: {', '.join(f'{s:.2f}' for s in times_s)} s (the first loads the compiled loops)")
    print(f"{air_s / statistics.median(times_s):.1f} times as fast as the air")
    print(f"peak memory: {resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1024:.0f} MB")
    return audit


def plant(record: Path, audit: Audit, count: int) -> None:
    mesh, draw = audit.mesh, random.Random(0)
    base = ds.dataset(record / "sent").to_table(filter=(pc.field("layer") == 1) & (pc.field("seq") >= 0))
    listeners = sorted(set(mesh.hops()) - set(base["relay"].to_pylist()) - set(mesh.gateways))
    if not listeners or not audit.report.ok:
        raise SystemExit("planting needs a clean record with a relay that never sends video")
    found = planted = 0
    with tempfile.TemporaryDirectory() as folder:
        copy = shutil.copytree(record, Path(folder) / "record")
        while planted < count:
            relay, packet = draw.choice(listeners), base.slice(draw.randrange(len(base)), 1).to_pylist()[0]
            span = range(packet["frame"], packet["frame"] + mesh.radio.frames(1))
            if span.stop > audit.counted[1] or not all(value_at(audit.service[relay], f) for f in span):
                continue
            copies = base.filter(pc.field("seq") == packet["seq"]).to_pylist()
            lost = TableWriter(copy, "lost", "planted")
            lost.add((row["frame"], row["slot"], relay, row["relay"]) for row in copies)
            lost.close()
            planted += 1
            found += "served-unheard-video" in examine(copy).report.breach_counts
            next((copy / "lost").glob("*-planted-*")).unlink()
    print(f"found {found} of {planted} hidden losses of one packet")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("record", type=Path)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--plant", type=int, default=0)
    parser.add_argument("--forge", action="store_true")
    args = parser.parse_args()
    if args.forge:
        forge(args.record)
    audit = measure(args.record, args.repeats)
    if args.plant:
        plant(args.record, audit, args.plant)


if __name__ == "__main__":
    main()
