"""What controllers tell each other of their part in the store, and what can be read from that. No I/O."""

from collections import Counter
from collections.abc import Mapping

from msgspec import Struct

from lanterncast.protocol.messages.store import Level


class Founding(Struct, frozen=True):
    cluster: str
    waits: tuple[str | None, ...]
    """The wait of each controller that it ends, by place. It is no offer to any other."""
    generation: int = 1
    resizes: bool = False
    """The number of members or of head-ends has changed, so every disk must say so before any write."""


class Salvaged(Struct, frozen=True):
    revision: int
    damage: str = ""
    """What the disk has lost, if it is known to have lost anything."""
    watermark: Level | None = None
    mark: Level = Level()
    member_count: int = 0
    """Of the cluster that wrote `revision`, at least. 0 if there was none."""
    mark_member_count: int = 0
    """Of the cluster whose generation the mark has."""
    retired: "dict[int, Salvaged]" = {}
    """The folders beside this one, by place, of controllers that the store no longer has."""
    mark_head_ends: int = 1
    ancestry: tuple[int, ...] = ()
    writer: int | None = None
    """These two are as in `keys`."""
    clock: int = 0
    """The controller's, as it read the disk, in generations."""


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
"""By place, of the controllers that have answered lately, and of this one."""


def majority(member_count: int) -> int:
    return member_count // 2 + 1


def led_members(statuses: Statuses, member_count: int) -> dict[int, Running]:
    """The members that have a leader. An etcd on a hung disk goes on naming one that most have left."""
    running = {member_index: each for member_index, each in statuses.items() if isinstance(each, Running)}
    backing = Counter(each.founding for each in running.values() if each.has_leader or each.starting)
    silent = member_count - len(statuses)
    return {
        member_index: each
        for member_index, each in running.items()
        if each.has_leader and silent + backing[each.founding] >= majority(member_count)
    }


def stuck_members(statuses: Statuses, member_count: int) -> set[int]:
    claims = {
        member_index
        for member_index, status in statuses.items()
        if isinstance(status, Running) and status.has_leader
    }
    return claims - led_members(statuses, member_count).keys()


def salvages_of(statuses: Statuses) -> dict[int, Salvaged]:
    return {
        member_index: each.salvaged
        for member_index, each in statuses.items()
        if isinstance(each, Waiting) and each.salvaged
    }


def troubles_of(statuses: Statuses) -> dict[int, str]:
    return {
        member_index: each.trouble
        for member_index, each in statuses.items()
        if isinstance(each, Waiting) and each.trouble
    }
