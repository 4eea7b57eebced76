"""Bug D19: a head-end floods an epoch's rows, and loses its place before it can stamp that epoch."""

import pytest

from lanterncast.model.plan import Plan
from lanterncast.model.row import Row
from lanterncast.nodes.head_end.head_end import HeadEnd
from lanterncast.protocol.messages.cable import Commit, Committed, Legacy, Stamp
from tests.messages.pages import asking, page_of, take
from tests.simulation.stories import quick_line

MESH, FIRST = quick_line(150)
MOVED = 7
FLOODED = 5


def commit(epoch):
    """One row moves in the epoch that is only flooded, and then moves back."""
    rows = list(FIRST.rows)
    if epoch == FLOODED:
        rows[MOVED] = Row(MOVED - 1, ((115,),), rows[MOVED].turns)
    return Committed(Commit(Plan(epoch, 3, tuple(rows)), MESH.fingerprint, 20, 20, keyframe=True))


def chunks_of_a_tenure(batches):
    """It inherits epoch 1, and hears each batch of commits at once. Returns each announcement."""
    head_end, frame, said = HeadEnd(MESH, 1, 100, Legacy(1, Stamp(1, 0, 110, 0))), 100, []
    for epochs in batches:
        for epoch in epochs:
            head_end.hear(commit(epoch))
        if not said:
            head_end.hear_report(asking())
        feeds = [head_end.tick(frame := frame + 1) for _ in range(50)]
        said.append([piece for feed in feeds for piece in feed.chunks])
    return said


@pytest.mark.parametrize(
    "heard",
    [[[1], [7]], [[1], [3], [7]], [[1], [3, 5, 7]]],
    ids=["the successor misses it", "it misses it after another", "it hears it and skips it"],
)
def test_d19_a_row_of_that_epoch_is_never_taken_for_a_later_ones(heard):
    table = page_of(MESH, MOVED)
    for chunks in chunks_of_a_tenure([[1], [FLOODED]]) + chunks_of_a_tenure(heard):
        take(table, chunks)
    assert table.own_row(7).slots == FIRST.rows[MOVED].slots


def test_a_head_end_that_has_heard_every_commit_still_floods_only_the_changes():
    first, later = chunks_of_a_tenure([[1], [3, 5, 7]])
    assert len(later) == 1 < len(first)
