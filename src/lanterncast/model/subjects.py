"""What orders are about, and which order was the last about each thing.

An order that has had to wait must not undo a later one. The standing orders alone cannot show that, since a
roof that was drained and undrained meanwhile looks untouched. So they also list the last orders.

Invariant: the list may take an order to have been about more than it was, and never about less.
"""

from collections.abc import Iterable
from functools import lru_cache
from itertools import accumulate
from typing import NamedTuple

from msgspec import Struct, structs

KEPT_SUBJECTS = 128
NAMES_A_SUBJECT = 16
"""An order that names more has one subject for them all, which takes the room of one for each so many."""
MOST_NAMED = 1024
"""One that names still more counts as one about all of their kind."""
_BETWEEN_NAMES = "\0"


class Subject(NamedTuple):
    """Such as the drain of one roof. An empty name stands for all of a kind, and an empty kind for all."""

    kind: str = ""
    name: str = ""

    def overlaps(self, other: "Subject") -> bool:
        if self.kind and other.kind and self.kind != other.kind:
            return False
        return not (self.name and other.name and _names(self.name).isdisjoint(_names(other.name)))

    def covers(self, other: "Subject") -> bool:
        has_names = not self.name or _names(self.name) >= _names(other.name)
        return self.kind in ("", other.kind) and has_names

    @property
    def room(self) -> int:
        return self.name.count(_BETWEEN_NAMES) // NAMES_A_SUBJECT + 1


@lru_cache(maxsize=4 * KEPT_SUBJECTS)
def _names(name: str) -> frozenset[str]:
    return frozenset(name.split(_BETWEEN_NAMES))


class LastOrder(Struct, frozen=True, array_like=True):
    subject: Subject
    serial: int
    frame: int
    """These two say when it was stored. The frame is 0 if that is not known."""
    sender: int = 0
    given_frame: int = 0
    """By when it was given, as were all before it on this subject. 0 if that is not known."""


def each_of(kind: str, names: Iterable[str]) -> tuple[Subject, ...]:
    if len(named := sorted(set(names))) <= NAMES_A_SUBJECT:
        return tuple(Subject(kind, name) for name in named)
    return (Subject(kind, _BETWEEN_NAMES.join(named) if len(named) <= MOST_NAMED else ""),)


def with_latest(earlier: Iterable[LastOrder], latest: Iterable[LastOrder]) -> tuple[LastOrder, ...]:
    """Returns the list, oldest first. Those that it has no room for become one that is about everything."""
    last = {each.subject: each for each in earlier}
    for each in latest:
        before = last.get(each.subject, each)
        given_frame = each.given_frame and max(each.given_frame, before.given_frame or before.frame)
        last[each.subject] = structs.replace(each, given_frame=given_frame)
    listed = sorted(last.values(), key=lambda it: it.serial)
    taken = [*accumulate(each.subject.room for each in reversed(listed))]
    if not taken or taken[-1] <= KEPT_SUBJECTS:
        return tuple(listed)
    oldest, *kept = listed[-1 - sum(room < KEPT_SUBJECTS for room in taken) :]
    return structs.replace(oldest, subject=Subject(), sender=0, given_frame=0), *kept
