"""What orders are about, and which order was the last about each thing.

An order that has had to wait must not undo a later one. The standing orders alone cannot show that, since a
roof that was drained and undrained meanwhile looks untouched. So they also list the last orders.

Invariant: the list may take an order to have been about more than it was, and never about less.
"""

from collections.abc import Iterable
from typing import NamedTuple

from msgspec import Struct, structs

KEPT_SUBJECTS = 128
MOST_NAMED = 16
"""An order that names more counts as one about all of their kind."""


class Subject(NamedTuple):
    """Such as the drain of one roof. An empty name stands for all of a kind, and an empty kind for all."""

    kind: str = ""
    name: str = ""

    def overlaps(self, other: "Subject") -> bool:
        return all(not ours or not theirs or ours == theirs for ours, theirs in zip(self, other, strict=True))

    def covers(self, other: "Subject") -> bool:
        return all(not ours or ours == theirs for ours, theirs in zip(self, other, strict=True))


class LastOrder(Struct, frozen=True, array_like=True):
    subject: Subject
    serial: int
    frame: int
    """These two say when it was stored. The frame is 0 if that is not known."""
    sender: int = 0
    given_frame: int = 0
    """By when it was given, as were all before it on this subject. 0 if that is not known."""


def each_of(kind: str, names: Iterable[str]) -> tuple[Subject, ...]:
    named = tuple(Subject(kind, name) for name in sorted(set(names)))
    return named if len(named) <= MOST_NAMED else (Subject(kind),)


def with_latest(earlier: Iterable[LastOrder], latest: Iterable[LastOrder]) -> tuple[LastOrder, ...]:
    """Returns the list, oldest first. Those that it has no room for become one that is about everything."""
    last = {each.subject: each for each in earlier}
    for each in latest:
        before = last.get(each.subject, each)
        given_frame = each.given_frame and max(each.given_frame, before.given_frame or before.frame)
        last[each.subject] = structs.replace(each, given_frame=given_frame)
    listed = sorted(last.values(), key=lambda it: it.serial)
    if len(listed) <= KEPT_SUBJECTS:
        return tuple(listed)
    oldest, *kept = listed[-KEPT_SUBJECTS:]
    return structs.replace(oldest, subject=Subject(), sender=0, given_frame=0), *kept
