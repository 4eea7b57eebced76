"""Where the time of a run went, from what its probes noted.

    python -m benchmarks.festival --probes FOLDER ...     # runs, and prints this too
    python -m benchmarks.time_spent FOLDER                # prints it again

A frame's times count from when the hub began it. Each shard then plays its district's last frame, wakes its
relays, and sends their orders.
"""

import sys
from collections import Counter, defaultdict
from pathlib import Path
from typing import NamedTuple

import numpy as np

FRAME_S, WINDOW_S, LAPSES = 0.01, 5, 4


class Span(NamedTuple):
    process: str
    began_s: float
    ended_s: float
    cpu_s: float
    subject: str

    @property
    def took_s(self) -> float:
        return self.ended_s - self.began_s

    @property
    def frame(self) -> int:
        return int(self.subject.split()[0])


def read_spans(folder: Path) -> dict[str, list[Span]]:
    spans = defaultdict(list)
    for file in folder.iterdir():
        for line in file.read_text().splitlines():
            kind, *times, subject = line.split("\t")
            spans[kind].append(Span(file.stem.removeprefix("lc "), *map(float, times), subject))
    return spans


def _row(name: str, values, shares=(50, 99, 100), scale: float = 1000) -> None:
    if len(values):
        print(
            f"  {name:<26}", *(f"{each:8.1f}" for each in np.percentile(values, shares) * scale), len(values)
        )


def print_launch(spans: dict[str, list[Span]], count: Span) -> None:
    launched_s = spans["launch"][0].began_s
    attached_s = [s.ended_s - launched_s for s in spans["attach"] if "relay" in s.subject]
    first_s = min(s.began_s for s in spans["begin"]) - launched_s
    plan = min(spans["plan"], key=lambda span: span.began_s)
    print("Launch, s: half, 90%, last")
    _row("relays attached", [at_s for at_s in attached_s if at_s < first_s], (50, 90, 100), 1)
    print(
        f"  first plan {plan.began_s - launched_s:.1f} to {plan.ended_s - launched_s:.1f}, frame 0 at "
        f"{first_s:.1f}, ready at {count.began_s - launched_s:.1f}"
    )


def _waits(waits: list[Span]) -> str:
    waited_s = Counter()
    for span in waits:
        seconds, who, *_ = span.subject.split()
        waited_s[who] += float(seconds)
    return ", ".join(f"{who} {s * 1000:.0f}" for who, s in waited_s.most_common() if s > 0.01)


def print_lapses(spans: dict[str, list[Span]], times_s: np.ndarray) -> None:
    """The stretches of up to 5 s in which the air fell furthest behind. A factor of 0.98 allows 100 ms."""
    behind_s, window = times_s - np.arange(len(times_s)) * FRAME_S, round(WINDOW_S / FRAME_S)
    starts = [
        max(end - window, 0) + int(behind_s[max(end - window, 0) : end + 1].argmin())
        for end in range(len(behind_s))
    ]
    lost_s, shown = behind_s - behind_s[starts], []
    for end in np.argsort(-lost_s).tolist():
        start = starts[end]
        start += np.flatnonzero(behind_s[start : end + 1] < behind_s[start] + FRAME_S)[-1]
        if len(shown) < LAPSES and lost_s[end] > 0.05 and all(end < a or start > b for a, b in shown):
            shown.append((start, end + window // 5))
            waits, batches = (
                [span for span in spans[kind] if times_s[start] < span.ended_s <= times_s[end]]
                for kind in ("wait", "batch")
            )
            woken = sum(int(span.subject.split()[1]) for span in batches) // max(end - start, 1)
            print(
                f"Lost {lost_s[end] * 1000:.0f} ms from {start * FRAME_S:.2f} s in {end - start} frames of",
                f"{woken} wakes: {_waits(waits)}",
            )


def print_frames(spans: dict[str, list[Span]], count: Span) -> None:
    def counted(kind: str) -> list[Span]:
        return [span for span in spans[kind] if count.began_s <= span.began_s <= count.ended_s]

    begun_s = {span.frame: span.began_s for span in spans["begin"]}
    times_s = np.array([span.began_s for span in counted("begin")])
    air_s, window = len(times_s) * FRAME_S, min(round(WINDOW_S / FRAME_S), len(times_s) - 1)
    factors = window * FRAME_S / (times_s[window:] - times_s[:-window])
    print(
        f"{air_s:.1f} s of air took {count.took_s:.1f} s; the worst {WINDOW_S} s ran at {factors.min():.3f}, "
        f"from {factors.argmin() * FRAME_S:.0f} s"
    )
    print("A frame's shards, ms: half, 90%, last (medians over frames); the last in the slowest 1%")
    for name, kind, ahead in (("have played", "play", 1), ("have their orders", "batch", -1)):
        done = defaultdict(dict)
        for span in counted(kind):
            if (began_s := begun_s.get(span.frame + ahead)) is not None:
                done[span.frame][span.process] = span.ended_s - began_s
        ends = np.array([np.percentile(list(each.values()), (50, 90, 100)) for each in done.values()]) * 1000
        last = Counter(max(each, key=each.get) for each in done.values())
        print(
            f"  {name:<18}",
            *(f"{ms:5.1f}" for ms in (*np.median(ends, axis=0), np.percentile(ends[:, 2], 99))),
            "last:",
            ", ".join(f"{who} {times / len(done):.0%}" for who, times in last.most_common(2)),
        )
    print("The hub waited, ms:", _waits(counted("wait")))
    print_lapses(spans, times_s)

    print("Single steps, ms: typical, slowest 1%, slowest, count")
    _row("frame", np.diff(times_s))
    _row("playing a district", [span.took_s for span in counted("play")])
    _row("  its CPU", [span.cpu_s for span in counted("play")])
    _row("relays woken, not ms", [int(span.subject.split()[1]) for span in counted("batch")], scale=1)
    for name, kind in (("head-end", "tick"), ("controller", "follow"), ("conductor", "conduct")):
        _row(f"{name} behind", [s.ended_s - begun_s[s.frame] for s in counted(kind) if s.frame in begun_s])
    for kind in ("plan", "store"):
        for subject in sorted({span.subject for span in counted(kind)}):
            _row(f"{kind} {subject}", [span.took_s for span in counted(kind) if span.subject == subject])
    leads = sorted(counted("lead"), key=lambda span: span.began_s)
    print(
        "Terms:", ", ".join(f"{s.process[-1]}:{s.subject} at {s.began_s - count.began_s:.1f}" for s in leads)
    )


def print_time_spent(folder: Path) -> None:
    spans = read_spans(folder)
    (count,) = spans["count"]
    print_launch(spans, count)
    print_frames(spans, count)
    for audit in spans["audit"]:
        print(f"Stopping took {audit.began_s - count.ended_s:.1f} s, and the audit {audit.took_s:.1f} s")


if __name__ == "__main__":
    print_time_spent(Path(sys.argv[1]))
