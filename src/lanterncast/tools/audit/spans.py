"""Stretches of frames, and values that change at given frames."""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from itertools import chain, groupby, pairwise
from typing import Any, TypeVar

from lanterncast.system.durable import FOREVER as FOREVER
from lanterncast.tools.audit.shelf import Running

Span = tuple[int, int]
"""A first frame, and the frame after the last. Lists of them are sorted and do not touch."""

Steps = list[tuple[int, int]]
"""A frame and the value from then on, in frame order. The value is 0 before the first."""

T = TypeVar("T")


def union(spans: Iterable[Span]) -> list[Span]:
    return joined(sorted(spans))


def joined(spans: Iterable[Span]) -> list[Span]:
    """Returns the union of spans that come in the order of their starts, without holding them all."""
    merged: list[Span] = []
    for start, end in spans:
        if merged and start <= merged[-1][1]:
            merged[-1] = (merged[-1][0], max(merged[-1][1], end))
        elif start < end:
            merged.append((start, end))
    return merged


def intersect(these: Sequence[Span], those: Sequence[Span]) -> list[Span]:
    if not (these and those):
        return []
    common = []
    i, j = max(bisect_right(these, those[0]) - 1, 0), max(bisect_right(those, these[0]) - 1, 0)
    while i < len(these) and j < len(those):
        start, end = max(these[i][0], those[j][0]), min(these[i][1], those[j][1])
        if start < end:
            common.append((start, end))
        if these[i][1] < those[j][1]:
            i += 1
        else:
            j += 1
    return common


def subtract(these: Sequence[Span], those: Sequence[Span]) -> list[Span]:
    if not these:
        return []
    near = those[max(bisect_right(those, these[0]) - 1, 0) : bisect_right(those, (these[-1][1], FOREVER))]
    edges = [-FOREVER, *(edge for span in near for edge in span), FOREVER]
    return intersect(these, list(zip(edges[::2], edges[1::2], strict=True)))


def covers(spans: Sequence[Span], frame: int) -> bool:
    before = bisect_right(spans, (frame, FOREVER))
    return before > 0 and frame < spans[before - 1][1]


def touches(spans: Sequence[Span], span: Span) -> bool:
    before = bisect_right(spans, (span[1] - 1, FOREVER))
    return before > 0 and span[0] < spans[before - 1][1]


def lasting(changes: Iterable[tuple[int, T]]) -> Iterator[tuple[int, int, T]]:
    """Each value with the span for which it holds, leaving out those replaced in the same frame."""
    padded: Iterable[tuple[int, Any]] = chain(changes, [(FOREVER, None)])
    return ((start, end, value) for (start, value), (end, _) in pairwise(padded) if start < end)


def only_changes(steps: Iterable[tuple[int, T]]) -> list[tuple[int, T]]:
    """Without those that repeat the value before."""
    return [next(alike) for _, alike in groupby(steps, key=lambda step: step[1])]


def at_least(steps: Steps, value: int) -> list[Span]:
    return union((start, end) for start, end, held in lasting(steps) if held >= value)


def spans_by_member(steps: Iterable[tuple[int, frozenset[int]]]) -> dict[int, list[Span]]:
    """Returns when each number was in a set that changes, lowest number first."""
    edges, before = defaultdict[int, list[int]](list), frozenset[int]()
    for start, _, members in lasting(steps):
        for member in members ^ before:
            edges[member].append(start)
        before = members
    return {n: list(zip(own[::2], [*own[1::2], FOREVER], strict=False)) for n, own in sorted(edges.items())}


def value_at(steps: Steps | Running, frame: int) -> int:
    before = bisect_right(steps, (frame, FOREVER))
    return steps[before - 1][1] if before else 0


def held_at(steps: Sequence[tuple[int, T]], frame: int) -> T:
    """The first step must be no later than the frame."""
    return steps[bisect_right(steps, frame, key=lambda step: step[0]) - 1][1]


def values_in(steps: Steps, span: Span) -> list[int]:
    first, end = bisect_right(steps, (span[0], FOREVER)), bisect_right(steps, (span[1] - 1, FOREVER))
    return [value_at(steps, span[0]), *(value for _, value in steps[first:end])]


def stacked(levels: Sequence[Sequence[Span]]) -> Steps:
    """How many of `levels`, counted from the first without a gap, cover each frame."""
    steps: Steps = []
    for frame in sorted({edge for spans in levels for span in spans for edge in span} - {FOREVER}):
        height = next((k for k, spans in enumerate(levels) if not covers(spans, frame)), len(levels))
        if height != (steps[-1][1] if steps else 0):
            steps.append((frame, height))
    return steps
