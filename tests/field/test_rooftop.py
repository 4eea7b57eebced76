"""A street of standalone relays on a virtual clock: what they take from the air, and what they put on it."""

import asyncio
import os
from dataclasses import replace
from types import SimpleNamespace
from unittest.mock import MagicMock

import pytest

from lanterncast.field import rooftop
from lanterncast.field.challenge import ANSWER, CHALLENGE
from lanterncast.field.interface import TRANSMITTER_PRIORITY
from lanterncast.field.network import NOWHERE, SiteFile
from lanterncast.field.replay_mark import Mark, ReplayMark
from lanterncast.net import own_time
from lanterncast.net.config import Cluster
from tests.mac.shadow import KEY, config_of
from tests.relay.street import FRAME_NS, MESH, STOLEN, Street

LAST = STOLEN - 1


class Roof:
    def __init__(self, number, keys, path, salt):
        config = replace(config_of(MESH, number, delay_s=0.5), salt=salt)
        site = SiteFile("", NOWHERE, (), config, 0, keys, None)
        self.mark, self.interface, self.order = ReplayMark(path, site), SimpleNamespace(), b""

        async def boot():
            return rooftop._Rooftop(site, Cluster(*[NOWHERE] * 4, (), ()), self.interface, self.mark, 0)

        self.top = top = asyncio.run(boot())
        self.relay = top._relay
        self.radio = SimpleNamespace(slots=lambda: top._radio.slots(), send=top._fill, hear=self.hear)

    def hear(self, data, at_ns):
        self.interface.arrivals = lambda: [(data, at_ns)]
        self.top._listen()


class Rooftops(Street):
    def __init__(self, folder):
        super().__init__({0: KEY})
        self.folder = folder

    def boot(self, number, keys=None, salt=0):
        self.roofs[number] = Roof(number, keys or {0: KEY}, self.folder / f"{number}.state", salt)
        return self.roofs[number]

    def _think(self, number):
        roof = self.roofs[number]
        inbox = roof.top._radio.begin_frame(self.frame * FRAME_NS, roof.order)
        roof.order = roof.relay.step(inbox) if inbox else b""
        roof.top._radio.expect(roof.order)
        if report := roof.relay.take_report():
            self._head_end.hear_report(report)

    def record(self, sender, frames):
        """For each frame, that relay's slots and packets."""
        for _ in range(frames):
            self.sent.clear()
            self.wait(1)
            yield [(slot, data) for number, slot, data in self.sent if number == sender]


@pytest.fixture
def street(tmp_path, monkeypatch):
    street = Rooftops(tmp_path)
    monkeypatch.setattr(own_time, "wall_lead_ns", lambda: 0)
    monkeypatch.setattr(rooftop, "steady_ns", lambda: street.frame * FRAME_NS)
    for number in range(STOLEN):
        street.boot(number)
    return street


def test_g101_a_recording_draws_nothing_from_a_booting_relay_but_challenges(street):
    recording = [*street.record(LAST - 1, 150)]
    assert street.is_lit and any(data.startswith(ANSWER) for sent in recording for _, data in sent)
    street.roofs[LAST - 1].radio.send = lambda slot: b""
    victim, said = street.boot(LAST), []
    for sent in recording:
        said += [data for _, data in next(street.record(LAST, 1))]
        for slot, data in sent:
            victim.hear(data, (street.frame - 1) * FRAME_NS + slot * FRAME_NS // 120)
    assert said and all(data.startswith(CHALLENGE) for data in said)
    assert not street.roofs[LAST - 1].top._challenges._owed, "a live neighbour vouches for no wrong time"


def test_g101_a_relay_whose_clock_ran_on_through_its_restart_need_not_ask(street):
    street.wait(150)
    street.roofs[LAST].mark.write(street.roofs[LAST].top._mark_now())
    street.boot(LAST)
    said = [data for sent in street.record(LAST, 50) for _, data in sent]
    assert said and not any(data.startswith(CHALLENGE) for data in said)


def test_g102_packets_with_a_wrong_tag_do_not_hold_a_gateway_back(street):
    gateway = street.roofs[0]
    for frame in range(100):
        gateway.hear(bytes([frame]) * 60, frame * FRAME_NS)
    assert gateway.top._precedence.is_unopposed(100 * FRAME_NS)


@pytest.mark.parametrize("is_summed", [True, False], ids=["S3: the clocks went back", "T104: it is damaged"])
def test_a_mark_that_is_ahead_of_the_air_is_named_and_costs_only_a_moment(street, is_summed, caplog):
    (mark := street.roofs[1].mark).write(Mark(331_000))
    if not is_summed:
        mark.path.write_text(mark.path.read_text().replace("331000\n", "731000\n"))
    street.boot(1)
    street.wait(200)
    assert street.is_lit and str(mark.path) in caplog.text


def test_no_air_takes_a_relay_back_to_a_key_that_it_has_left(street):
    keys = {0: KEY, 1000: KEY[::-1]}
    street.boot(1, keys).mark.write(Mark(2000))
    street.boot(1, keys)
    assert not any(street.record(1, 200))


def test_a_mark_from_0_3_0_is_read(street):
    (mark := street.roofs[1].mark).path.write_text(f"0 {FRAME_NS} 0 331\n")
    assert mark.read() == Mark(331)


def test_w104_a_relay_that_was_set_up_with_other_access_points_is_silent(street):
    stale = street.boot(LAST, salt=1 << 40)
    assert not any(street.record(LAST, 150)) and stale.relay.misconfigured


@pytest.mark.parametrize("refusal", [None, PermissionError])
def test_z502_a_relay_runs_ahead_of_ordinary_work_or_says_why_not(refusal, tmp_path, monkeypatch, caplog):
    asked = []

    async def run(_):
        asked.extend(call.args for call in os.sched_setscheduler.call_args_list)

    monkeypatch.setattr(os, "sched_setscheduler", MagicMock(side_effect=refusal))
    for name in ("Interface", "Vault", "claim_file_descriptors", "warm_up"):
        monkeypatch.setattr(rooftop, name, MagicMock())
    monkeypatch.setattr(rooftop, "keep", lambda mains, *_, **__: mains["relay r"]())
    monkeypatch.setattr(rooftop, "run_watched", asyncio.run)
    monkeypatch.setattr(rooftop._Rooftop, "run", run)
    site = SiteFile("r", NOWHERE, (), config_of(MESH, 1, delay_s=0.5), 0, {0: KEY}, None)
    rooftop.run_rooftop(site, "radio0", tmp_path / "state")
    assert [(policy, how.sched_priority < TRANSMITTER_PRIORITY) for _, policy, how in asked] == [
        (os.SCHED_RR, True)
    ]
    assert ("CAP_SYS_NICE" in caplog.text) == bool(refusal)


@pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="L110: frame numbers follow the wall clocks back"
)
def test_a_gateway_that_comes_back_earlier_repeats_no_frame_number(street):
    street.roofs[0].mark.write(Mark(1000))
    street.boot(0)
    assert not any(street.record(0, 100))
