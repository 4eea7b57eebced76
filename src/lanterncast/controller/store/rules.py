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
- A majority waits, each with its watermark. Then no cluster can commit either. Nothing is shown before a
  majority of watermarks have risen to it, so one of these has, and a cluster is founded if some disk is as
  high as them all. If none is, a controller that is missing may be the only one that remembers.

A cluster's revisions lie above those of every cluster that worked before it, as a Paxos ballot does: its
generation is higher than any that its founders' disks or watermarks know.

Stopping a member is always safe, so `reason_to_stop` decides only how soon the store works again.
"""

from collections.abc import Mapping

from msgspec import Struct

REVISIONS_PER_GENERATION = 1 << 32
STRAGGLER_S = 0.4
LEADERLESS_S = 5
LEFT_OUT_S = 20


class Founding(Struct, frozen=True):
    cluster: str
    waits: tuple[str | None, ...]
    """The wait of each controller that it ends, by seat. It is no offer to any other."""
    generation: int = 1


class Level(Struct, frozen=True):
    """A reading of a watermark."""

    revision: int
    generation: int
    """Of the newest cluster in which this controller has started a member."""


class Salvaged(Struct, frozen=True):
    revision: int
    damaged: bool
    """The disk held something that could not be read."""
    level: Level | None = None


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


def founding(cluster: str, statuses: Statuses, seats: int) -> Founding | None:
    """The cluster that these controllers may found, once all of them are ready to."""
    waits, salvages = {}, []
    for seat, status in statuses.items():
        if not (isinstance(status, Waiting) and status.salvaged):
            return None
        waits[seat] = status.wait
        salvages.append(status.salvaged)
    held = max(salvaged.revision for salvaged in salvages)
    levels = [salvaged.level for salvaged in salvages if salvaged.level]
    proven = len(levels) >= majority(seats) and all(level.revision <= held for level in levels)
    if len(waits) < seats and not proven:
        return None
    newest = max([held // REVISIONS_PER_GENERATION, *(level.generation for level in levels)])
    return Founding(cluster, tuple(map(waits.get, range(seats))), newest + 1)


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
