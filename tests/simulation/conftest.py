import pytest


@pytest.fixture
def own_machines(monkeypatch):
    """As on real roofs, no relay's start waits for another's."""
    monkeypatch.setattr("lanterncast.simulation.costs.QUEUED_START_S", 0)
