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

A disk that is damaged counts as one that has forgotten. But where that leaves no majority of disks that can
vouch for the store, it is known that commits may be lost, and nothing is founded. Each disk also says how
many seats its cluster had. Majorities of different numbers need not meet, so a store changes its number only
with every disk of both in hand.

A cluster's revisions lie above those of every cluster that worked before it, as a Paxos ballot does: its
generation is announced before its first write, and is higher than any that its founders can find.

Stopping a member is always safe, so `reason_to_stop` decides only how soon the store works again.
"""

from collections import Counter
from collections.abc import Container, Mapping, Sequence
from functools import reduce

from msgspec import Struct

from lanterncast.controller.store.keys import REVISIONS_PER_GENERATION
from lanterncast.wire.store import NO_MAJORITY, Awaited, Level

STRAGGLER_S = 0.4
TURN_S = STUCK_S = 1
START_S = 2
LEADERLESS_S = 5
LEFT_OUT_S = 20


class Founding(Struct, frozen=True):
    cluster: str
    waits: tuple[str | None, ...]
    """The wait of each controller that it ends, by seat. It is no offer to any other."""
    generation: int = 1
    reseats: bool = False
    """The number of seats has changed, so every disk must say so before anything is written."""


class Salvaged(Struct, frozen=True):
    revision: int
    damage: str = ""
    """What the disk has lost, if it is known to have lost anything."""
    watermark: Level | None = None
    mark: Level = Level()
    seats: int = 0
    """Of the cluster that wrote `revision`, at least. 0 if there was none."""
    mark_seats: int = 0
    """Of the cluster whose generation the mark has."""
    retired: "dict[int, Salvaged]" = {}
    """The folders beside this one, by seat, of controllers that the store no longer has."""


class Waiting(Struct, frozen=True, tag=True):
    wait: str
    """Drawn afresh for each wait, during which the disk gains nothing."""
    salvaged: Salvaged | None = None
    trouble: str = ""
    """Why it cannot run a member for now. It can still say what its disk holds."""
    objection: str = ""
    """Why it keeps that from a founder."""


class Running(Struct, frozen=True, tag=True):
    founding: Founding
    has_leader: bool = False
    leads: bool = False
    starting: bool = False
    """It does not know yet whether it has a leader."""


Status = Waiting | Running
Statuses = Mapping[int, Status]
"""By seat, of the controllers that have answered lately, and of this one."""


def majority(seats: int) -> int:
    return seats // 2 + 1


def _led(statuses: Statuses, seats: int) -> dict[int, Running]:
    """The members that have a leader. An etcd on a hung disk goes on naming one that most have left."""
    running = {seat: each for seat, each in statuses.items() if isinstance(each, Running)}
    backing = Counter(each.founding for each in running.values() if each.has_leader or each.starting)
    silent = seats - len(statuses)
    return {
        seat: each
        for seat, each in running.items()
        if each.has_leader and silent + backing[each.founding] >= majority(seats)
    }


def _stuck(statuses: Statuses, seats: int) -> set[int]:
    claims = {seat for seat, status in statuses.items() if isinstance(status, Running) and status.has_leader}
    return claims - _led(statuses, seats).keys()


def _salvages(statuses: Statuses) -> dict[int, Salvaged]:
    return {
        seat: each.salvaged for seat, each in statuses.items() if isinstance(each, Waiting) and each.salvaged
    }


def _disks(statuses: Statuses) -> dict[int, Salvaged]:
    salvages = _salvages(statuses)
    return salvages | {seat: disk for each in salvages.values() for seat, disk in each.retired.items()}


def highest_revision(statuses: Statuses) -> int:
    return max(disk.revision for disk in _disks(statuses).values())


def _former_seats(disks: Mapping[int, Salvaged]) -> set[int]:
    """The numbers of seats of the clusters that can have written the newest revision, or a later one."""
    newest = max((disk.revision for disk in disks.values()), default=0) // REVISIONS_PER_GENERATION
    claims = [(disk.revision // REVISIONS_PER_GENERATION, disk.seats) for disk in disks.values()]
    claims += [(disk.mark.generation, disk.mark_seats) for disk in disks.values()]
    return {count for generation, count in claims if count and generation >= newest}


def sponsors(statuses: Statuses, seats: int) -> list[int]:
    """Those that can admit a new member: only a leader does, so that changes are made one at a time."""
    return [seat for seat, status in _led(statuses, seats).items() if status.leads]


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


def founders_turn_s(seat: int, statuses: Statuses, seats: int) -> float | None:
    """For how long a founding must have been possible before this controller makes it; None if it is not.

    Any founder is safe. They take turns so as seldom to race, and so that none is needed.
    """
    salvages = _salvages(statuses)
    line = sorted(salvages.keys() - _troubles(statuses).keys())
    if seat not in line or len(line) < majority(seats):
        return None
    return line.index(seat) * TURN_S + STRAGGLER_S * (len(salvages) < len(statuses))


def _troubles(statuses: Statuses) -> dict[int, str]:
    return {
        seat: each.trouble for seat, each in statuses.items() if isinstance(each, Waiting) and each.trouble
    }


def testimony(watermarks: Sequence[Level | None]) -> Level | None:
    """What the witnesses prove together. Each may be the only one that was told of the newest revision."""
    known = [level for level in watermarks if level]
    return reduce(Level.joined, known) if len(known) == len(watermarks) else None


def founding(cluster: str, statuses: Statuses, seats: int, witnessed: Level | None = None) -> Founding | None:
    """The cluster that these controllers may found. `witnessed` must have been read after `statuses`."""
    salvages, disks = _salvages(statuses), _disks(statuses)
    if len(salvages) < majority(seats) or _doubt(disks, seats):
        return None
    held = highest_revision(statuses)
    watermarks = [salvaged.watermark for salvaged in salvages.values() if salvaged.watermark]
    known = reduce(Level.joined, [*watermarks, *(disk.mark for disk in disks.values())], witnessed or Level())
    knows_newest = witnessed is not None or len(watermarks) >= majority(seats)
    reseats = bool(_former_seats(disks) - {seats})
    if len(salvages) < seats and (reseats or not knows_newest or known.revision > held):
        return None
    names = {
        seat: each.wait for seat, each in statuses.items() if isinstance(each, Waiting) and each.salvaged
    }
    generation = max(held // REVISIONS_PER_GENERATION, known.generation) + 1
    return Founding(cluster, tuple(map(names.get, range(seats))), generation, reseats)


def refusal(statuses: Statuses, seats: int) -> str | None:
    """Why no founding can be made, whoever else returns."""
    salvages = _salvages(statuses)
    is_final = len(salvages) == seats or sum(bool(each.damage) for each in salvages.values()) >= majority(
        seats
    )
    return _doubt(_disks(statuses), seats) if is_final else None


def _doubt(disks: Mapping[int, Salvaged], seats: int) -> str | None:
    former = max(_former_seats(disks), default=seats)
    if unread := [str(seat) for seat in range(seats, former) if seat not in disks]:
        return (
            f"the store had {former} controllers, and those left out may hold its newest epoch; run {former} "
            f"again, or copy the folder of each (controller {', '.join(unread)}) beside controller 0's"
        )
    damaged = {seat: disk.damage for seat, disk in sorted(disks.items()) if disk.damage}
    yield_nothing = {seat for seat, disk in disks.items() if disk.damage or not disk.revision}

    is_recorded = any(disk.mark_seats for disk in disks.values())  # Or else `former` may be too low.

    def is_outvoted(count: int) -> bool:
        jury = set(range(count)).union(damaged if count == former and not is_recorded else ())
        return not jury.isdisjoint(damaged) and len(jury & yield_nothing) >= majority(count)

    # A damaged disk may no longer say that the store had shrunk.
    if any(map(is_outvoted, _former_seats(disks) | {min(seats, former), former})):
        damage = [f"controller {seat}: {what}" for seat, what in damaged.items()]
        return (
            f"too many controllers' stores are damaged to prove the newest epoch ({'; '.join(damage)}); "
            "nothing has been changed, so restore those folders, or move them aside to give up what they hold"
        )
    return None


def awaited(statuses: Statuses, seats: int, witnesses_there: int, witnesses: int = 1) -> Awaited | None:
    """Whom the store waits for, if this lasts."""

    def all_but(present: Container[int]) -> tuple[int, ...]:
        return tuple(seat for seat in range(seats) if seat not in present)

    answering, salvages, troubles = (
        statuses.keys() - _stuck(statuses, seats),
        _salvages(statuses),
        _troubles(statuses),
    )
    if reason := refusal(statuses, seats):
        damaged = tuple(seat for seat, disk in sorted(salvages.items()) if disk.damage)
        return Awaited(damaged or all_but(()), False, reason)
    for seat, status in sorted(statuses.items()):
        if isinstance(status, Waiting) and status.objection and len(salvages) == seats:
            return Awaited((seat,), False, status.objection)
    if len(answering) < majority(seats):
        return Awaited(all_but(answering), False, NO_MAJORITY)
    if len(able := answering - troubles.keys()) < majority(seats):
        return Awaited(all_but(able), False, troubles[min(troubles)])
    if majority(seats) <= len(salvages) < seats:
        why = "nothing proves that the others hold the newest epoch"
        return Awaited(all_but(salvages), witnesses_there < witnesses, why)
    if len(able) < seats and not witnesses_there:
        return Awaited(
            all_but(able), True, "a commit needs the head-end as its witness, or else every controller"
        )
    return None


def reason_to_stop(
    own: Running,
    statuses: Statuses,
    seats: int,
    stragglers: int = 0,
    slow_starts: int = 0,
    witnesses_there: int = 1,
) -> tuple[str, float] | None:
    """For a member without a leader: why it should stop, and for how many seconds that must stay true.

    `stragglers` have neither answered nor refused, so they may be members that are only slow.
    `slow_starts`: so many of this controller's members in a row have ended before they could serve.
    """
    running = [status for status in statuses.values() if isinstance(status, Running)]
    for status in _led(statuses, seats).values():
        if status.founding != own.founding:
            return "the others have formed another cluster", 0
        if own.starting:  # If its first proposal is lost, etcd serves nobody for over 5 s.
            return "this member is slow to start", min(START_S << min(slow_starts, 4), LEFT_OUT_S)
        return "the others have a leader that does not reach this member", LEFT_OUT_S
    if len(statuses) < majority(seats):
        return None
    fellows = sum(
        status.founding == own.founding
        if isinstance(status, Running)
        else status.wait in own.founding.waits and not status.trouble
        for status in statuses.values()
    )
    if fellows < majority(seats):
        return "most members are gone", STRAGGLER_S if fellows + stragglers >= majority(seats) else 0
    if fellows - len(_stuck(statuses, seats)) < majority(seats):
        return "the members that are left name a leader that is gone", STUCK_S
    if own.starting and not witnesses_there and fellows < len(statuses) - len(_troubles(statuses)) == seats:
        return "with no witness this cluster cannot begin, but one of every controller can", STRAGGLER_S
    if len(running) < seats:
        return "the members that are left cannot elect a leader", LEADERLESS_S
    return None
