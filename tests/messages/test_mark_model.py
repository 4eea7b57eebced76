"""Y6: every history of `test_tenure_model`, for the marks by which a successor may go on with the stream.

An active head-end makes a picture in each frame, and lets out all that it may. In place of resigning, it
stops or resumes marking. A successor that inherits a mark will use the numbers after it, so no picture beyond
that mark may ever leave a predecessor.
"""

import math
from itertools import combinations
from typing import NamedTuple

import pytest

from lanterncast.nodes.head_end.tenure import Standing, Tenure
from lanterncast.protocol.messages.copies import NO_PICTURE, Mark
from tests.messages import test_tenure_model as model
from tests.messages.test_switch_model import BreachError
from tests.messages.test_tenure_model import DEEPER, LONG_TERM, ONE_GATEWAY, TWO_GATEWAYS, Frozen, Head


class Held(NamedTuple):
    first: int
    nonce: int
    inherited: Mark | None
    made: int = -1
    left: int = -1
    marks: bool = True


def explore(monkeypatch, arbiters, steps, faults):
    """Returns how many tenures inherited a mark."""
    heirs = set()

    def ticked(world, head_end_index, frame, *, resigns=False):
        tenure, mark = world.heads[head_end_index].tenure.thaw(), NO_PICTURE
        tenure.begin(frame, may_stand=True)
        if tenure.standing is Standing.ACTIVE:
            new = Held(frame, tenure.nonce, tenure.inherited_mark)
            held = next((t for t in world.tenures if t.nonce == tenure.nonce), new)
            left = max(held.left, min(held.made + 1, tenure.approved_picture))
            held = held._replace(made=held.made + 1, left=left, marks=held.marks != resigns)
            others = (t for t in world.tenures if t.nonce != held.nonce)
            world = world._replace(tenures=tuple(sorted([held, *others], key=lambda t: t.first)))
            for earlier, later in combinations(world.tenures, 2):
                if later.inherited and earlier.left >= 0:
                    heirs.add(later)
                    if Mark(earlier.first, earlier.left) > later.inherited:
                        raise BreachError("a successor did not learn of a picture that had left")
            mark = Mark(held.first, held.made) if held.marks else None
        claim = tenure.claim(frame, None, mark)
        return world.with_head(head_end_index, Head(Frozen(tenure), frame)), claim

    monkeypatch.setattr(model, "ticked", ticked)
    model.explore(arbiters, steps, faults)
    return len(heirs)


@pytest.mark.parametrize(
    ("arbiters", "steps", "faults"), [(ONE_GATEWAY, 4, 1), (LONG_TERM, 5, 0), (TWO_GATEWAYS, 4, 0)]
)
def test_y6_no_picture_has_left_beyond_the_mark_that_a_successor_inherits(
    monkeypatch, arbiters, steps, faults
):
    assert explore(monkeypatch, arbiters, steps + DEEPER, faults)


def test_the_model_catches_a_picture_that_leaves_before_a_quorum_knows(monkeypatch):
    monkeypatch.setattr(Tenure, "approved_picture", math.inf)
    with pytest.raises(BreachError):
        explore(monkeypatch, ONE_GATEWAY, 4, faults=0)


def test_the_model_catches_a_successor_that_trusts_too_few_marks(monkeypatch):
    monkeypatch.setattr(Tenure, "_greatest_mark", lambda tenure: max(tenure._marks().values(), default=None))
    with pytest.raises(BreachError):
        explore(monkeypatch, ONE_GATEWAY, 4, faults=1)


def test_the_model_catches_unmarked_pictures_that_leave_while_a_quorum_still_has_a_mark(monkeypatch):
    careful = Tenure.approved_picture.fget
    monkeypatch.setattr(Tenure, "approved_picture", property(lambda t: careful(t) if t._mark else math.inf))
    with pytest.raises(BreachError):
        explore(monkeypatch, LONG_TERM, 4, faults=1)
