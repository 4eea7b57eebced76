"""Those whom every frame waits for go first in a crowded city, where they may."""

from unittest.mock import Mock

import pytest

from lanterncast.emulator.machines import priority


@pytest.mark.parametrize("refusal", [None, PermissionError])
@pytest.mark.parametrize(("districts", "tries"), [(4, 0), (8, 1)])
def test_only_a_crowded_city_asks_and_a_refusal_stops_nothing(monkeypatch, districts, tries, refusal):
    monkeypatch.setattr(priority, "district_count", lambda _: districts)
    monkeypatch.setattr("os.nice", nice := Mock(side_effect=refusal))
    priority.go_first(Mock())
    assert nice.call_count == tries
