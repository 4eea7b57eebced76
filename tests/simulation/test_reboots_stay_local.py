"""Relays that only reboot are no disaster, however many they are, and nor is one faulty relay."""

import pytest

from tests.simulation.stories import running
from tests.simulation.test_rescue_on_the_air import TOWN, some_relays
from tests.simulation.watching import dark


@pytest.mark.parametrize(
    ("rebooted", "down_s"),
    [(some_relays(55), 0.05), ("listeners", 0.05), ("listeners", 0.5)],
    ids=["55 relays", "listeners at once", "listeners after a while"],
)
def test_many_relays_that_only_reboot_need_none(rebooted, down_s, tmp_path):
    with running(TOWN, tmp_path) as city:
        listeners = [site.id for site, row in zip(TOWN.relays, city.plan.rows, strict=True) if not row.slots]
        city.do("kill", relays=listeners if rebooted == "listeners" else rebooted)
        city.wait(down_s)
        city.do("restart", relays=["all"])
        city.wait(2)
        assert dark(city) == []
        assert city.rescues == []


def test_a_relay_that_only_the_rescue_would_light_cannot_call_it(tmp_path, monkeypatch):
    with running(TOWN, tmp_path, clean=False) as city:
        leaf = next(r for r, row in enumerate(city.plan.rows) if not row.slots and TOWN.access_points_at[r])
        pictures = city.relay(leaf).pictures
        push = pictures.push
        monkeypatch.setattr(pictures, "push", lambda *run: push(*run) if city.rescuing else None)
        city.wait(15)
        assert city.rescues == []
