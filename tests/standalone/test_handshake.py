"""G2013: who is answered when a relay that has only backhaul asks for the time."""

from unittest.mock import Mock

import pytest

from lanterncast.model.mesh import Radio
from lanterncast.nodes.standalone.handshake import Handshake
from lanterncast.nodes.standalone.replay_mark import Mark
from lanterncast.protocol.mac.keyring import Lap

OLD, NOW, NEXT = {0: b"a" * 32}, {100: b"b" * 32}, {9000: b"c" * 32}
VIDEO = bytes(64)
"""Its header names relay 0 as the sender."""


def questions(keys):
    sent = []
    asker = Handshake(1, {0}, Radio(), keys, Mark(), b"12345678", lambda _, packet: sent.append(packet))
    for _ in keys:
        asker.begin_frame()
        asker.takes(VIDEO, Mock(), is_carrying=False)
    return sent


def answers(keys, packets):
    """Within one frame."""
    sent, own = [], Mock(lap=Lap(100), not_before_frame=500)
    neighbour = Handshake(0, {1}, Radio(), keys, Mark(), None, lambda _, packet: sent.append(packet))
    for packet in packets:
        neighbour.takes(packet, own, is_carrying=True)
    return sent


def test_a_question_with_a_wrong_tag_is_not_answered_and_uses_up_no_answer():
    [real], [forged] = questions(NOW), questions({100: b"x" * 32})
    assert not answers(NOW, [forged])
    assert answers(NOW, [forged.replace(b"12345678", b"87654321"), real]) == answers(NOW, [real]) != []


@pytest.mark.parametrize(("asker", "neighbour"), [(OLD | NOW, NOW | NEXT), (NOW | NEXT, OLD | NOW)])
def test_neighbours_that_share_only_the_key_in_use_still_meet(asker, neighbour):
    assert answers(neighbour, questions(asker))
