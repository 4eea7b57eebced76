"""What each epoch was for, by the reason that the leader stored. The page and the report both ask here.

A reason may list several changes. What the epoch takes from anybody is charged to one of them, its *cause*:
an order before a failure, and either before a change of loss or demand. A search that lifts the lowest rate
finishes the work of the epoch in which that rate fell. An epoch that only undoes something has no cause,
since it mostly takes back what was gained meanwhile.
"""

from collections.abc import Hashable
from typing import NamedTuple

from msgspec.structs import replace

from lanterncast.model.reason import Change, Kind, Reason

MOST_NAMED = 3
EPOCHS_KEPT = 4096
_GRAVEST_FIRST: tuple[Kind, ...] = ("guarantee", "drain", "apply", "failure")
_THEN: tuple[Kind, ...] = ("more loss", "less capacity", "darkness", "rescue")
_UNDOES: dict[Kind, Kind] = {"undrain": "drain", "recovery": "failure", "less loss": "more loss"}
_UNDOES["more capacity"] = "less capacity"
_PLAIN: dict[Kind, str] = {
    "launch": "the launch",
    "apply": "a change of the mesh",
    "rescue": "the end of a rescue",
    "leader": "a new leader",
    "lease": "another length of lease",
    "receipt": "the receipt of an order",
    "search": "a search for a better plan",
}


class Cause(NamedTuple):
    epoch: int
    """The first that was made for it."""
    change: Change


class Causes:
    def __init__(self) -> None:
        self._of_epoch: dict[int, Cause | None] = {}
        self._undone_in: dict[Hashable, int] = {}
        self._guarantees: dict[tuple[str, ...], float] = {}

    def take(self, epoch: int, reason: Reason) -> Cause | None:
        """Call for each ordinary epoch in turn."""
        burdens: dict[Kind, Change] = {}
        undoes = False
        for change in reason:
            if kind := self._undone_by(change):
                self._undone_in |= {(kind, n): epoch for n in (*change.relays, *change.links, *change.aps)}
                undoes = True
            elif change.kind == "failure" and (relays := burdens.get("failure")):  # Its links follow them.
                burdens["failure"] = replace(relays, links=change.links, more=relays.more + change.more)
            else:
                burdens.setdefault(change.kind, change)

        def first_of(kinds: tuple[Kind, ...]) -> Cause | None:
            return next((Cause(epoch, burdens[kind]) for kind in kinds if kind in burdens), None)

        after = burdens["search"].after if "search" in burdens else None
        cause = first_of(_GRAVEST_FIRST)
        if not cause and after in self._of_epoch:
            earlier = self._of_epoch[after or 0]
            cause = earlier if earlier and self.stands(earlier) else None
        elif not cause:
            cause = first_of(_THEN) or (None if undoes else first_of(("demand", *_PLAIN)))
        self._of_epoch[epoch] = cause
        if len(self._of_epoch) > EPOCHS_KEPT:
            del self._of_epoch[next(iter(self._of_epoch))]
        return cause

    def stands(self, cause: Cause) -> bool:
        """False once all that it names has been undone. A link is back if either end is said to be."""
        change = cause.change
        names = [*((name,) for name in change.relays + change.aps), *((ends, *ends) for ends in change.links)]
        undone = [any(self._undone_in.get((change.kind, n), 0) > cause.epoch for n in each) for each in names]
        return not (undone and all(undone))

    def _undone_by(self, change: Change) -> Kind | None:
        if change.kind != "guarantee":
            return _UNDOES.get(change.kind)
        before, self._guarantees[change.aps] = self._guarantees.get(change.aps, 0), change.mbps or 0
        return "guarantee" if not change.mbps or change.mbps < before else None


def in_words(change: Change) -> str:
    """What an epoch was made for, such as "the drain of r2"."""
    names = [*change.relays, *change.aps]
    names += [f"the cable to {a}" if a == b else f"link {a} to {b}" for a, b in change.links]
    count = len(names) + change.more
    who = ", ".join(names) if count <= MOST_NAMED else f"{names[0]} and {count - 1:,} more"
    match change.kind:
        case "guarantee":
            if change.mbps:
                return f"the guarantee of {change.mbps:g} Mbps at {who}"
            return f"the withdrawal of the guarantee at {who}"
        case "drain" | "undrain" | "failure":
            return f"the {change.kind} of {who}"
        case "recovery":
            return f"the return of {who}"
        case "more loss" | "less loss":
            rate = f", now {change.loss:.0%}" if count == 1 and change.loss is not None else ""
            return f"{change.kind} on {who or 'most links'}{rate}"
        case "less capacity" | "more capacity":
            return f"{change.kind} on {who}"
        case "darkness":
            return f"a break in the video to {who}"
        case "demand":
            return f"a change of demand at {who}"
        case kind:
            return _PLAIN[kind]
