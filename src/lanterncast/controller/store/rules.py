"""When a controller may join the store, must leave it, or may help to found it anew. No I/O.

Invariant: whatever has been shown stays in the store, so long as a majority of disks are as their
controllers left them.

A controller that starts cannot tell whether its disk is old, and a Raft member that has forgotten what it
acknowledged can elect a lagging leader. So no member ever runs twice. A controller without one *waits*, and
has three ways on:

- The leader of a working cluster removes its last member and adds a new one, which starts empty. The removal
  is committed by a majority that holds everything, so the old disk is no longer needed.
- Every controller waits. Then no cluster can commit, and some disk holds the newest settled revision, so a
  new cluster is founded on the highest revision that can be salvaged.
- A majority waits. Then no cluster can commit either, but a controller that is missing may be the only one
  that remembers the newest revision. So a cluster is founded only with a proof that some disk here has it.

The proof comes from how a revision is *announced* before it is shown. First the head-end, as witness, raises
its watermark to it, or else every controller writes it on its disk as its *mark*. Then a majority of running
members raise their watermarks. So a waiting majority knows the newest revision if they all still have their
watermarks. If they lost them with the power, the witness knows it, or else it is the mark of one of them,
since not all their disks can be old. The witness is asked after the waits have begun, and was told before
any of them rose, so no announcement can slip between. Of two head-ends either is enough to tell, so a
founder must hear both.

A cluster's revisions lie above those of every cluster that worked before it, as a Paxos ballot does: its
generation is announced before its first write, and is higher than any that its founders can find.

Stopping a member is always safe, so `reason_to_stop` decides only how soon the store works again.
"""

from collections.abc import Mapping, Sequence
from functools import reduce

from msgspec import Struct

from lanterncast.wire.store import NO_MAJORITY, Awaited, Level

REVISIONS_PER_GENERATION = 1 << 32
STRAGGLER_S = 0.4
LEADERLESS_S = 5
LEFT_OUT_S = 20


class Founding(Struct, frozen=True):
    cluster: str
    waits: tuple[str | None, ...]
    """The wait of each controller that it ends, by seat. It is no offer to any other."""
    generation: int = 1


class Salvaged(Struct, frozen=True):
    revision: int
    damaged: bool
    """The disk held something that could not be read."""
    watermark: Level | None = None
    mark: Level = Level()


class Waiting(Struct, frozen=True, tag=True):
    wait: str
    """Drawn afresh for each wait, during which the disk gains nothing."""
    salvaged: Salvaged | None = None


class Running(Struct, frozen=True, tag=True):
    founding: Founding
    has_leader: bool = False
    leads: bool = False


Status = Waiting | Running
Statuses = Mapping[int, Status]
"""By seat, of the controllers that have answered lately, and of this one."""


def majority(seats: int) -> int:
    return seats // 2 + 1


def sponsors(statuses: Statuses) -> list[int]:
    """Those that can admit a new member: only a leader does, so that changes are made one at a time."""
    return [seat for seat, status in statuses.items() if isinstance(status, Running) and status.leads]


def offered_founding(own: Waiting, statuses: Statuses) -> tuple[int, Founding] | None:
    for seat, status in statuses.items():
        if isinstance(status, Running) and own.wait in status.founding.waits:
            return seat, status.founding
    return None


def may_hand_over(own: Status, seat: int, wait: str) -> bool:
    """The salvage goes to a founder that names this wait, or to a follower that names its own."""
    if isinstance(own, Waiting):
        return wait == own.wait
    return wait in own.founding.waits and wait != own.founding.waits[seat]


def should_salvage(statuses: Statuses, seats: int) -> bool:
    running = sum(isinstance(status, Running) for status in statuses.values())
    return running < majority(seats) <= len(statuses)


def all_salvaged(statuses: Statuses) -> bool:
    return all(isinstance(status, Waiting) and status.salvaged for status in statuses.values())


def testimony(watermarks: Sequence[Level | None]) -> Level | None:
    """What the witnesses prove together. Each may be the only one that was told of the newest revision."""
    known = [level for level in watermarks if level]
    return reduce(Level.joined, known) if len(known) == len(watermarks) else None


def founding(cluster: str, statuses: Statuses, seats: int, witnessed: Level | None = None) -> Founding | None:
    """The cluster that these controllers may found. `witnessed` must have been read after `statuses`."""
    waiting = {seat: status for seat, status in statuses.items() if isinstance(status, Waiting)}
    salvages = [status.salvaged for status in waiting.values() if status.salvaged]
    if len(salvages) < max(len(statuses), majority(seats)):
        return None
    held = max(salvaged.revision for salvaged in salvages)
    watermarks = [salvaged.watermark for salvaged in salvages if salvaged.watermark]
    known = reduce(Level.joined, [*watermarks, *(each.mark for each in salvages)], witnessed or Level())
    knows_newest = witnessed is not None or len(watermarks) >= majority(seats)
    if len(salvages) < seats and not (knows_newest and known.revision <= held):
        return None
    waits = tuple(waiting[seat].wait if seat in waiting else None for seat in range(seats))
    return Founding(cluster, waits, max(held // REVISIONS_PER_GENERATION, known.generation) + 1)


def awaited(statuses: Statuses, seats: int, witnesses_there: int, witnesses: int = 1) -> Awaited | None:
    """Whom the store waits for, if this lasts."""
    missing = tuple(seat for seat in range(seats) if seat not in statuses)
    if len(statuses) < majority(seats):
        return Awaited(missing, False, NO_MAJORITY)
    if missing and all_salvaged(statuses):
        why = "nothing proves that the others hold the newest epoch"
        return Awaited(missing, witnesses_there < witnesses, why)
    if missing and not witnesses_there:
        return Awaited(missing, True, "a commit needs the head-end as its witness, or else every controller")
    return None


def mostly_damaged(statuses: Statuses, seats: int) -> bool:
    salvages = [status.salvaged for status in statuses.values() if isinstance(status, Waiting)]
    return sum(bool(salvaged and salvaged.damaged) for salvaged in salvages) >= majority(seats)


def reason_to_stop(
    own: Running, statuses: Statuses, seats: int, stragglers: int = 0
) -> tuple[str, float] | None:
    """For a member without a leader: why it should stop, and for how many seconds that must stay true.

    `stragglers` have neither answered nor refused, so they may be members that are only slow.
    """
    running = [status for status in statuses.values() if isinstance(status, Running)]
    for status in running:
        if status.has_leader:
            if status.founding != own.founding:
                return "the others have formed another cluster", 0
            return "the others have a leader that does not reach this member", LEFT_OUT_S
    if len(statuses) < majority(seats):
        return None
    fellows = sum(
        status.founding == own.founding if isinstance(status, Running) else status.wait in own.founding.waits
        for status in statuses.values()
    )
    if fellows < majority(seats):
        return "most members are gone", STRAGGLER_S if fellows + stragglers >= majority(seats) else 0
    if len(running) < seats:
        return "the members that are left cannot elect a leader", LEADERLESS_S
    return None
