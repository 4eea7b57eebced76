"""T2051: the store's waits follow how long its controller is measured to wait for a core."""

from types import SimpleNamespace

import pytest

from lanterncast.nodes.controller.store.peers import Peers
from lanterncast.system import crowding


@pytest.fixture
def spend(monkeypatch):
    def spend(seconds, waiting_share):
        clock.now_s += seconds
        clock.waited_s += seconds * waiting_share

    clock = SimpleNamespace(now_s=0, waited_s=0)
    monkeypatch.setattr(crowding, "time", SimpleNamespace(monotonic=lambda: clock.now_s))
    monkeypatch.setattr(crowding, "waited_s", lambda: clock.waited_s)
    return spend


@pytest.mark.parametrize(("share", "stretches"), [(0.4, (1, 1)), (0.75, (2, 1)), (0.99, (16, 32 / 6))])
def test_t2051_waits_grow_on_a_crowded_core_and_come_back(spend, share, stretches):
    peers = Peers(None)
    spend(2, share)
    assert (peers.stretch, peers.election_stretch) == pytest.approx(stretches)
    spend(5, 0)
    assert (peers.stretch, peers.election_stretch) == (1, 1)
