"""When a controller may join the store, or help to found it anew. No I/O.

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
many members its cluster had. Majorities of different numbers need not meet, so a store changes its number
only with every disk of both in hand. The same goes for the number of head-ends, or a witness that was away
while there were two would later pass for the only one.

A cluster's revisions lie above those of every cluster that worked before it, as a Paxos ballot does: its
generation is announced before its first write, and is higher than any that its founders can find.
A restore of most disks breaks that order, so `ancestry` leaves out any disk of another line.
"""

from collections.abc import Mapping, Sequence
from functools import reduce

from lanterncast.nodes.controller.store.ancestry import holds, next_generation, without_strangers
from lanterncast.nodes.controller.store.keys import generation_of
from lanterncast.nodes.controller.store.leaving import STRAGGLER_S
from lanterncast.nodes.controller.store.statuses import (
    Founding,
    Running,
    Salvaged,
    Status,
    Statuses,
    Waiting,
    led_members,
    majority,
    salvages_of,
    troubles_of,
)
from lanterncast.protocol.messages.store import Level

TURN_S = 1


def _disks(statuses: Statuses) -> dict[int, Salvaged]:
    salvages = salvages_of(statuses)
    return salvages | {
        member_index: disk for each in salvages.values() for member_index, disk in each.retired.items()
    }


def highest_revision(statuses: Statuses) -> int:
    return max(disk.revision for disk in _disks(statuses).values())


def _seed(statuses: Statuses) -> Salvaged:
    return max(without_strangers(_disks(statuses)).values(), key=lambda disk: disk.revision)


def seed_revision(statuses: Statuses) -> int:
    return _seed(statuses).revision


def _former_member_count(disks: Mapping[int, Salvaged]) -> set[int]:
    """The numbers of members of the clusters that can have written the newest revision, or a later one."""
    newest = generation_of(max((disk.revision for disk in disks.values()), default=0))
    claims = [(generation_of(disk.revision), disk.member_count) for disk in disks.values()]
    claims += [(disk.mark.generation, disk.mark_member_count) for disk in disks.values()]
    return {count for generation, count in claims if count and generation >= newest}


def sponsors(statuses: Statuses, member_count: int) -> list[int]:
    """Those that can admit a new member: only a leader does, so that changes are made one at a time."""
    return [
        member_index for member_index, status in led_members(statuses, member_count).items() if status.leads
    ]


def offered_founding(own: Waiting, statuses: Statuses) -> tuple[int, Founding] | None:
    for member_index, status in statuses.items():
        if isinstance(status, Running) and own.wait in status.founding.waits:
            return member_index, status.founding
    return None


def may_hand_over(own: Status, member_index: int, wait: str) -> bool:
    """The salvage goes to a founder that names this wait, or to a follower that names its own."""
    if isinstance(own, Waiting):
        return wait == own.wait
    return wait in own.founding.waits and wait != own.founding.waits[member_index]


def should_salvage(statuses: Statuses, member_count: int) -> bool:
    running = sum(isinstance(status, Running) for status in statuses.values())
    return running < majority(member_count) <= len(statuses)


def founders_turn_s(member_index: int, statuses: Statuses, member_count: int) -> float | None:
    """For how long a founding must have been possible before this controller makes it; None if it is not.

    Any founder is safe. They take turns so as seldom to race, and so that none is needed.
    """
    salvages = salvages_of(statuses)
    line = sorted(salvages.keys() - troubles_of(statuses).keys())
    if member_index not in line or len(line) < majority(member_count):
        return None
    return line.index(member_index) * TURN_S + STRAGGLER_S * (len(salvages) < len(statuses))


def testimony(watermarks: Sequence[Level | None]) -> Level | None:
    """What the witnesses prove together. Each may be the only one that was told of the newest revision."""
    known = [level for level in watermarks if level]
    return reduce(Level.joined, known) if len(known) == len(watermarks) else None


def founding(
    cluster: str, statuses: Statuses, member_count: int, witnessed: Level | None = None, head_ends: int = 1
) -> Founding | None:
    """The cluster that these controllers may found. `witnessed` must have been read after `statuses`."""
    salvages, disks = salvages_of(statuses), _disks(statuses)
    if len(salvages) < majority(member_count) or _doubt(disks, member_count):
        return None
    held, seed = highest_revision(statuses), _seed(statuses)
    watermarks = [salvaged.watermark for salvaged in salvages.values() if salvaged.watermark]
    remembered = reduce(Level.joined, watermarks, witnessed or Level())
    announced = [remembered, *(disk.mark for disk in disks.values())]
    known = reduce(Level.joined, announced)
    has_known = seed.revision >= known.revision and all(holds(seed, each.revision) for each in announced)
    knows_newest = witnessed is not None or len(watermarks) >= majority(member_count)
    recent = [disk for disk in disks.values() if disk.mark.generation >= max(generation_of(held), 1)]
    resizes = bool(
        _former_member_count(disks) - {member_count} or {disk.mark_head_ends for disk in recent} - {head_ends}
    )
    if len(salvages) < member_count and (resizes or not knows_newest or not has_known):
        return None
    names = {
        member_index: each.wait
        for member_index, each in statuses.items()
        if isinstance(each, Waiting) and each.salvaged
    }
    generation = next_generation(max(generation_of(held), known.generation), salvages.values())
    return Founding(cluster, tuple(map(names.get, range(member_count))), generation, resizes)


def refusal(statuses: Statuses, member_count: int) -> str | None:
    """Why no founding can be made, whoever else returns."""
    salvages = salvages_of(statuses)
    damaged = sum(bool(each.damage) for each in salvages.values())
    is_final = len(salvages) == member_count or damaged >= majority(member_count)
    return _doubt(_disks(statuses), member_count) if is_final else None


def _doubt(disks: Mapping[int, Salvaged], member_count: int) -> str | None:
    disks = dict.fromkeys(disks, Salvaged(0)) | without_strangers(disks)
    former = max(_former_member_count(disks), default=member_count)
    if unread := [
        str(member_index) for member_index in range(member_count, former) if member_index not in disks
    ]:
        return (
            f"the store had {former} controllers, and those left out may hold its newest epoch; run {former} "
            f"again, or copy the folder of each (controller {', '.join(unread)}) beside controller 0's"
        )
    damaged = {member_index: disk.damage for member_index, disk in sorted(disks.items()) if disk.damage}
    yield_nothing = {member_index for member_index, disk in disks.items() if disk.damage or not disk.revision}

    is_recorded = any(disk.mark_member_count for disk in disks.values())  # Or else `former` may be too low.

    def is_outvoted(count: int) -> bool:
        jury = set(range(count)).union(damaged if count == former and not is_recorded else ())
        return not jury.isdisjoint(damaged) and len(jury & yield_nothing) >= majority(count)

    # A damaged disk may no longer say that the store had shrunk.
    if any(map(is_outvoted, _former_member_count(disks) | {min(member_count, former), former})):
        damage = [f"controller {member_index}: {what}" for member_index, what in damaged.items()]
        return (
            f"too many controllers' stores are damaged to prove the newest epoch ({'; '.join(damage)}); "
            "nothing has been changed, so restore those folders, or move them aside to give up what they hold"
        )
    return None
