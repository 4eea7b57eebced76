"""Relays that were set up for another city, and clocks that start far from the truth."""

from dataclasses import replace

import pytest

from lanterncast.emulator.simulation.simulation import Simulation
from lanterncast.model.scenario import Event, Scenario
from lanterncast.nodes.controller.installation import Installation, install
from lanterncast.nodes.relay import relay as relay_module
from lanterncast.record.record import RecordWriter
from lanterncast.tools.audit import run_audit
from tests.simulation.stories import running, sketch
from tests.simulation.test_rescue_on_the_air import EVERYTHING, TOWN
from tests.simulation.watching import dark


def reboot_with_one_relay_from_another_mesh(directory, monkeypatch):
    ours, site, links = install(TOWN), Installation.site, set(TOWN.links)
    others = (
        install(replace(TOWN, links=(*links, (0, end)))) for end in range(1, 120) if (0, end) not in links
    )
    other = next(each for each in others if each.turns != ours.turns)
    wrong = next(r for r in reversed(range(120)) if site(other, r).rescue_slots != site(ours, r).rescue_slots)
    with running(TOWN, directory, clean=False) as city:
        monkeypatch.setattr(Installation, "site", lambda own, r, *_: site(other if r == wrong else own, r))
        city.do("kill", **EVERYTHING)
        city.do("restart", **EVERYTHING)
        city.wait(3)
    return city, wrong


def test_a_relay_set_up_from_a_mesh_with_one_more_link_stays_silent_and_is_named(
    tmp_path, monkeypatch, caplog
):
    """Bug D6. The next test is this one without the cure."""
    city, wrong = reboot_with_one_relay_from_another_mesh(tmp_path, monkeypatch)
    assert city.report.collisions == 0
    assert city.misconfigured == {wrong}
    assert set(dark(city)) <= {wrong}
    assert f"relay {TOWN.relays[wrong].id} stays silent" in caplog.text


def test_without_the_seal_it_would_collide(tmp_path, monkeypatch):
    monkeypatch.setattr(relay_module, "is_sealed_by", lambda rest, fingerprint: True)
    assert reboot_with_one_relay_from_another_mesh(tmp_path, monkeypatch)[0].report.collisions > 0


@pytest.mark.parametrize("name", ["a", "h"], ids=["a relay", "a gateway"])
def test_one_that_a_scenario_misconfigures_counts_as_down_until_it_is_set_up_again(name, tmp_path):
    with running(sketch("gabch", "gxb", gateways="gh"), tmp_path) as city:
        for misconfigured in (True, False):
            city.do("kill", relays=[name])
            city.do("restart", relays=[name], misconfigured=misconfigured)
            city.wait(4)
            relay = city.mesh.relay_index[name]
            assert (relay in city.misconfigured, not city.layers(relay)) == (misconfigured, misconfigured)


@pytest.mark.parametrize("offset_ms", [20_000, 800_000, 86_400_000])
def test_clocks_may_start_up_to_a_day_apart(offset_ms, tmp_path):
    """Bug D5."""
    events = Event(1, "kill", relays=("busiest",) * 30), Event(2, "restart", relays=("all",))
    with RecordWriter(tmp_path, TOWN, mode="simulate") as record:
        city = Simulation(TOWN, Scenario(6, offset_ms=offset_ms, events=events), record)
        city.play()
    assert dark(city) == []
    assert run_audit(tmp_path).ok
