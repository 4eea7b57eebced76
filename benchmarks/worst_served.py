"""Who was worst served in a record, and when.

python -m benchmarks.worst_served RECORD [--count 8]

Each line is one relay's worst access point: its mean Mbps, and a character for each second. That is the
layers that it got, `.` if those were all that it asked for, or `x` if it was unreachable. The last line has
the Mbps of all layers at each change of the ladder.
"""

import argparse
from bisect import bisect_right
from itertools import groupby

from lanterncast.tools.audit.run import examine


def timeline(stretches, frames):
    starts = [stretch.start for stretch in stretches]
    sampled = (stretches[bisect_right(starts, frame) - 1] for frame in frames)
    marks = "".join("x" if not s.reachable else "." if s.gets == s.asks else str(s.gets) for s in sampled)
    return "|".join(marks[at : at + 10] for at in range(0, len(marks), 10))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("record")
    parser.add_argument("--count", type=int, default=8)
    given = parser.parse_args()
    audit = examine(given.record)
    mesh, (start, end), second = audit.mesh, audit.counted, audit.mesh.radio.frames(1)
    rates = dict(enumerate(tally.mean_mbps for tally in audit.tallies))
    worst = {}
    for point in sorted((point for point, rate in rates.items() if rate is not None), key=rates.get):
        worst.setdefault(mesh.access_points[point].relay, point)
    for relay, point in list(worst.items())[: given.count]:
        seconds = timeline(audit.stretches_of(point), range(start, end, second))
        print(f"{mesh.relays[relay].id:>6} {rates[point]:.2f} {seconds}")
    ladders = groupby(audit.worth, key=lambda change: change[1].rates_mbps[-1])
    print(*(f"{(next(changes)[0] - start) / second:.0f}s:{mbps:.1f}" for mbps, changes in ladders))


if __name__ == "__main__":
    main()
