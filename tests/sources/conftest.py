import pytest

from lanterncast.video.sources import inlets

PATIENT_S = 120


@pytest.fixture(autouse=True)
def patient_inlets(monkeypatch):
    """A test's own server or sender must not be taken for gone because the machine is busy (Z12)."""
    monkeypatch.setattr(inlets, "READ_TIMEOUT_S", PATIENT_S)
    monkeypatch.setattr(inlets, "_TIMEOUTS_S", (PATIENT_S, PATIENT_S))
    monkeypatch.setattr(inlets, "UDP_SILENCE_S", PATIENT_S)
