"""What a reader makes of a store that has been founded anew."""

import pytest

from lanterncast.nodes.controller.store.keys import Entry
from lanterncast.nodes.controller.store.reader import History, Sighting

READ = {epoch: Entry(epoch, "run", b"read") for epoch in (3, 5, 7)}


@pytest.mark.parametrize(
    ("generation", "held", "is_given_up"),
    [
        (2, {3: b"read", 5: b"read", 7: b"read", 9: b"new"}, False),
        (2, {1: b"read", 3: b"read"}, True),
        (2, {3: b"read", 5: b"other", 7: b"other", 9: b"other"}, True),
        (1, {3: b"read", 5: b"other"}, False),
    ],
)
def test_d2006_only_a_new_generation_without_what_was_read_is_a_restore(generation, held, is_given_up):
    history = History(seen := {})
    assert not history.is_given_up_by(Sighting(READ[3], 0, None, 1, 7))
    seen |= READ
    sightings = (Sighting(Entry(e, "run", data), 0, None, generation, max(held)) for e, data in held.items())
    assert any(map(history.is_given_up_by, sightings)) == is_given_up
