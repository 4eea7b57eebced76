"""F2801: what a silent line is owed costs nothing more with each feed, and is all there when it answers."""

import heapq
import math
from unittest.mock import Mock

from lanterncast.nodes.head_end import backlog as backlog_module
from lanterncast.nodes.head_end.backlog import Backlog
from lanterncast.protocol.messages.cable import Intake
from tests.simulation.stories import sketch

MESH, LAYERS = sketch("ga"), 4


def packets_of(frame):
    return [(layer, frame, frame.to_bytes(2, "little")) for layer in range(1, LAYERS + 1)]


def silent_for(frames):
    backlog = Backlog(MESH)
    for frame in range(frames):
        assert (
            backlog.take(frame, packets_of(frame), LAYERS, math.inf, base_only=True) == packets_of(frame)[:1]
        )
        backlog.hear(frame, Intake(0, (), frame - 200))
    return backlog


def test_f2801_a_silent_lines_debt_is_not_sorted_again_for_each_feed(monkeypatch):
    monkeypatch.setattr(backlog_module, "heapq", heap := Mock(wraps=heapq))
    silent_for(400)
    assert heap.heapify.call_count <= 1 and heap.heappush.call_count == 400


def test_a_line_that_answers_again_gets_what_is_still_of_use_and_fits():
    backlog, sent = silent_for(400), []
    assert backlog.waited_frames(400) == 201 and backlog.stale_layers(400, 100) == {2, 3, 4}
    while backlog.is_owed:
        sent += backlog.take(400, [], 3, math.inf, base_only=False)
    assert sorted(sent) == sorted(each for frame in range(199, 400) for each in packets_of(frame)[1:3])
    assert backlog.waited_frames(400) == 0
