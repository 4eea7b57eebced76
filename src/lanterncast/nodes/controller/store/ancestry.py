"""Telling the store's own history from a line that has branched off it. No I/O.

A restore from a backup forks the history, and neither branch has heard of the other. So a higher revision
alone does not show that a disk holds a lower one. Each disk therefore lists its *ancestry*: the revision at
which each earlier cluster was left for the next. Clusters are numbered by the clock, so those of two
branches differ, and a restored store outranks the line that it gave up.

Invariant: no disk of the store's own history is taken for a stranger. A revision that most of its cluster's
disks have written is, as in Paxos, held by every later cluster.
"""

import statistics
from collections.abc import Collection, Iterator, Mapping

from lanterncast.nodes.controller.store.keys import (
    REVISIONS_PER_GENERATION,
    Contents,
    ancestry_of,
    generation_of,
    revision_of,
)
from lanterncast.nodes.controller.store.statuses import Salvaged, majority

_FIRST_S = 1_767_225_600
"""The start of 2026."""
_LAST_CLOCK = 1 << 31
"""Leaves as many generations again before a revision outgrows 64 bits."""


def clock_at(unix_s: float) -> int:
    return min(int(unix_s) - _FIRST_S, _LAST_CLOCK)


def next_generation(highest: int, founders: Collection[Salvaged]) -> int:
    """No minority of wrong clocks can move it, and no clock can take it back."""
    return max(highest + 1, statistics.median_low(each.clock for each in founders))


def holds(disk: Salvaged, revision: int) -> bool:
    return _includes((*disk.ancestry, disk.revision), revision)


def descends_from(contents: Contents, revision: int) -> bool:
    return _includes((*ancestry_of(contents), revision_of(contents)), revision)


def _includes(past: tuple[int, ...], revision: int) -> bool:
    """What is older than all that is listed is taken on trust."""
    return generation_of(revision) < generation_of(past[0]) or any(
        generation_of(left) == generation_of(revision) and left >= revision for left in past
    )


def without_strangers(disks: Mapping[int, Salvaged]) -> dict[int, Salvaged]:
    """A stranger has gone past a revision that most have written, without it, or is unrelated to most."""
    agreed = list(_written_by_most(disks.values()))
    return {
        member_index: disk
        for member_index, disk in disks.items()
        if all(disk.revision < revision or holds(disk, revision) for revision in agreed)
        and not _is_unrelated_to_most(disk, disks.values())
    }


def _is_unrelated_to_most(disk: Salvaged, disks: Collection[Salvaged]) -> bool:
    """A store's first start needs every controller, so all its disks go back to one cluster."""
    others = [each for each in disks if disk.revision and not _may_be_related(disk, each)]
    return any(
        sum(_may_be_related(one, each) for each in others) >= majority(max(one.member_count, len(disks)))
        for one in others
    )


def _may_be_related(one: Salvaged, other: Salvaged) -> bool:
    return any(
        left and holds(b, generation_of(left) * REVISIONS_PER_GENERATION)
        for a, b in ((one, other), (other, one))
        for left in (*a.ancestry, a.revision)
    )


def _written_by_most(disks: Collection[Salvaged]) -> Iterator[int]:
    """Writers are counted, and not disks, since one may have been restored from another's backup."""
    for disk in disks:
        writers = {
            each.writer
            for each in disks
            if generation_of(each.revision) == generation_of(disk.revision) and each.revision >= disk.revision
        }
        if len(writers - {None}) >= majority(disk.member_count):
            yield disk.revision
