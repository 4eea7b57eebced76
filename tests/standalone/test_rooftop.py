"""A street of standalone relays on a virtual clock: what they take from the air, and what they put on it."""

import asyncio
import os
from contextlib import nullcontext
from dataclasses import replace
from types import SimpleNamespace
from unittest.mock import MagicMock

import pytest
from msgspec import structs

from lanterncast.model.backhaul import ACROSS
from lanterncast.nodes.standalone import roof_radio, rooftop
from lanterncast.nodes.standalone.challenge import ANSWER, CHALLENGE
from lanterncast.nodes.standalone.interface import TRANSMITTER_PRIORITY
from lanterncast.nodes.standalone.network import NOWHERE, SiteFile
from lanterncast.nodes.standalone.precedence import Precedence
from lanterncast.nodes.standalone.replay_mark import Mark, ReplayMark
from lanterncast.protocol.mac.authentication import tagged_words
from lanterncast.protocol.mac.keyring import LAST_LAP, Lap, mac_of
from lanterncast.protocol.net import own_time
from lanterncast.protocol.net.config import Cluster
from tests.mac.reference_codec import decode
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
        self.radio = SimpleNamespace(
            slots=lambda: top._roof.radio.slots(), send=top._media[0]._fill, hear=self.hear
        )

    def hear(self, data, at_ns):
        self.interface.arrivals = lambda: [(data, at_ns, 0)]
        self.top._media[0].end_frame()


class Rooftops(Street):
    def __init__(self, folder):
        super().__init__({0: KEY})
        self.folder = folder

    def boot(self, number, keys=None, salt=0):
        self.roofs[number] = Roof(number, keys or {0: KEY}, self.folder / f"{number}.state", salt)
        return self.roofs[number]

    def _think(self, number):
        if (roof := self.roofs[number]).top._roof.radio.is_spent:
            roof.mark.write(roof.top._roof.mark_now())
            roof = self.boot(number)
        inbox = roof.top._roof.radio.begin_frame(self.frame * FRAME_NS, roof.order)
        roof.order = roof.relay.step(inbox) if inbox else b""
        roof.top._roof.radio.expect(roof.order)
        if report := roof.relay.take_report():
            self._head_end.hear_report(report)

    def start_over(self, *forgetful):
        """Every machine reboots, and the clocks are back at frame 0. Some have lost their marks."""
        for number, roof in enumerate(self.roofs):
            roof.mark.write(Mark() if number in forgetful else roof.top._roof.mark_now()._replace(sure_ns=0))
        self.__init__(self.folder)
        for number in range(STOLEN):
            self.boot(number)

    @property
    def laps(self):
        return [roof.top._roof.radio.authenticator.lap.number for roof in self.roofs]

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
    for module in (rooftop, roof_radio, own_time):
        monkeypatch.setattr(module, "steady_ns", lambda: street.frame * FRAME_NS)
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
    assert not street.roofs[LAST - 1].top._media[0]._challenges._owed, (
        "a live neighbour vouches for no wrong time"
    )


def test_g101_a_relay_whose_clock_ran_on_through_its_restart_need_not_ask(street):
    street.wait(150)
    street.roofs[LAST].mark.write(street.roofs[LAST].top._roof.mark_now())
    street.boot(LAST)
    said = [data for sent in street.record(LAST, 50) for _, data in sent]
    assert said and not any(data.startswith(CHALLENGE) for data in said)


def test_g102_packets_with_a_wrong_tag_do_not_hold_a_gateway_back(street):
    gateway = street.roofs[0]
    for frame in range(100):
        gateway.hear(bytes([frame]) * 60, frame * FRAME_NS)
    assert gateway.top._roof.precedence.is_unopposed(100 * FRAME_NS)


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
    for name in ("Interface", "SocketStore", "claim_file_descriptors", "load_code"):
        monkeypatch.setattr(rooftop, name, MagicMock())
    monkeypatch.setattr(rooftop, "keep", lambda mains, *_, **__: mains["relay r"]())
    monkeypatch.setattr(rooftop, "run_watched", asyncio.run)
    monkeypatch.setattr(rooftop._Rooftop, "run", run)
    site = SiteFile(
        "r", NOWHERE, (), replace(config_of(MESH, 1, delay_s=0.5), plan_key=KEY), 0, {0: KEY}, None
    )
    rooftop.run_rooftop(site, "radio0", tmp_path / "state")
    assert [(policy, how.sched_priority < TRANSMITTER_PRIORITY) for _, policy, how in asked] == [
        (os.SCHED_RR, True)
    ]
    assert ("CAP_SYS_NICE" in caplog.text) == bool(refusal)


@pytest.mark.parametrize("reboots", [False, True])
def test_t482_real_reports_show_air_to_spread_until_it_has_reached_the_last_roof(street, reboots):
    street.wait(200 * reboots)
    for number in range(1, STOLEN):
        street.boot(number)
    waiting = Precedence(config_of(MESH, STOLEN, delay_s=0.5), {0: STOLEN}, 0, 0)
    street._head_end.hear_report = waiting.hear_report
    for _ in range(300):
        street.wait(1)
        if waiting._has_stopped(0):
            break
    assert waiting._has_stopped(0) and street.roofs[LAST].top._media[0]._challenges.is_sure


def restart_gateway(street):
    street.roofs[0].mark.write(street.roofs[0].top._roof.mark_now())
    return street.boot(0).top


@pytest.mark.parametrize("step_ns", [-2_000_000, 3_000_000, 3600 * 10**9])
def test_s3_a_gateway_that_restarts_after_a_step_of_its_clock_joins_its_own_air(street, monkeypatch, step_ns):
    street.wait(150)
    monkeypatch.setattr(own_time, "wall_lead_ns", lambda: step_ns)
    assert restart_gateway(street)._roof.precedence.is_in_step
    street.wait(150)
    assert street.is_lit and street.laps == [0] * 3


@pytest.mark.parametrize(("others", "frames"), [(set(), 101), ({"gateway 5"}, 1)])
def test_s3_it_takes_its_wall_clock_if_unconfirmed_or_beside_another(street, monkeypatch, others, frames):
    street.wait(150)
    monkeypatch.setattr(own_time, "wall_lead_ns", lambda: 3_000_000)
    uplink = restart_gateway(street)._uplink
    uplink.check_time()
    uplink.cables = SimpleNamespace(reached={"gateway 0", *others})
    street.frame += frames
    with pytest.raises(own_time.StartAfresh):
        uplink.check_time()
    top = restart_gateway(street)
    assert top._roof.time.at(0) == 3_000_000 and not top._roof.precedence.is_in_step


@pytest.mark.parametrize(
    ("step_ns", "head_ends_frames", "follows"),
    [(3_000_000, 0, True), (-(10**9), -100, True), (-(10**9), 0, False), (3_000_000, None, False)],
    ids=["D2200", "F2201", "only its own clock", "no roof goes by its wall clock"],
)
def test_a_gateway_follows_a_step_that_roofs_with_backhaul_follow_once_the_old_air_has_died(
    street, monkeypatch, step_ns, head_ends_frames, follows
):
    async def until(local_ns, _):
        waits_ns.append(local_ns - top._roof.now_ns())

    street.wait(150)
    top, waits_ns = street.roofs[0].top, []
    monkeypatch.setattr(own_time, "wall_lead_ns", lambda: step_ns)
    monkeypatch.setattr(top._roof, "until", until)
    top._uplink.hear(structs.replace(street._head_end.tick(street.frame), wall_ahead=head_ends_frames))
    with pytest.raises(own_time.StartAfresh) if follows else nullcontext():
        asyncio.run(top._check(None))
    assert waits_ns == [3 * 10**9] * follows
    assert restart_gateway(street)._roof.time.at(0) == step_ns * follows


def under_the_installed_key(recording):
    """Its packets that have that key's own tag."""
    said = (data for sent in recording for _, data in sent if not data.startswith((CHALLENGE, ANSWER)))
    packets = ((decode(data[:-8], MESH.radio, len(MESH.layers), 0, 1), data) for data in said)
    return [packet for packet, data in packets if data[-8:] == mac_of(KEY, tagged_words(packet, data[:-8]))]


def test_l110_a_gateway_that_comes_back_earlier_repeats_no_frame_number_under_one_key(street):
    assert under_the_installed_key([*street.record(0, 400)])
    for laps in (1, 2):
        street.start_over()
        assert not under_the_installed_key([*street.record(0, 200)])
        assert street.is_lit and street.laps == [laps] * 3


@pytest.mark.parametrize("forgetful", [(), (0,), (0, 1), (1, 2)])
def test_l110_no_recording_passes_once_the_clocks_are_set_back_if_any_relay_remembers(street, forgetful):
    recording = [*street.record(1, 800)]
    street.start_over(*forgetful)
    street.wait(400)
    assert street.is_lit
    street.roofs[1].radio.send = lambda slot: b""
    victim, gateway, said = street.roofs[LAST], street.roofs[0], []
    for frame, sent in enumerate(recording[400:], 400):
        if frame == 550:
            assert not victim.relay.pictures.layers
            victim.mark.write(victim.top._roof.mark_now())
            victim, said = street.boot(LAST), []
        said += [data for _, data in next(street.record(LAST, 1))]
        for slot, data in sent:
            victim.hear(data, at_ns := frame * FRAME_NS + slot * FRAME_NS // 120)
            gateway.hear(data, at_ns - 10 * FRAME_NS)
    assert all(data.startswith(CHALLENGE) for data in said) and not gateway.top._roof.precedence.is_overtaken
    assert {roof.top._roof.mark_now().lap for roof in street.roofs} == {Lap(0, 1)}


@pytest.mark.parametrize("remembering", range(STOLEN))
def test_l110_relays_that_know_of_different_laps_agree_on_the_last(street, remembering):
    street.roofs[remembering].mark.write(Mark(lap=Lap(0, 77)))
    street.boot(remembering)
    street.wait(400)
    assert street.is_lit and street.laps == [77] * 3


@pytest.mark.parametrize("lap", [Lap(0, LAST_LAP), Lap(150)], ids=["no lap is left", "the key was replaced"])
def test_l110_a_gateway_that_has_no_fresh_key_is_silent_until_it_repeats_nothing(street, lap):
    keys = {0: KEY, lap.key_frame: KEY[::-1]}
    street.boot(0, keys).mark.write(Mark(150, lap=lap))
    street.boot(0, keys)
    assert not any(street.record(0, 150)) and any(street.record(0, 10))


def with_no_radio(top):
    top._relay.config = replace(top._relay.config, neighbours=(ACROSS + 1,))
    top._uplink.cables = SimpleNamespace(reached={"gateway 0", "gateway 5"})
    return top


def test_f2420_a_gateway_with_no_radio_keeps_the_old_time_beside_another(street, monkeypatch):
    street.wait(150)
    monkeypatch.setattr(own_time, "wall_lead_ns", lambda: 5 * 10**9)
    top = with_no_radio(restart_gateway(street))
    asyncio.run(top._check(None))
    assert top._roof.time.frame == street.frame


@pytest.mark.parametrize(("step_s", "its_own_s"), [(5, 5), (-1, -1), (5, 60)])
def test_f2420_after_a_reboot_it_takes_that_from_a_head_end_whose_wall_clock_agrees(
    street, monkeypatch, step_s, its_own_s
):
    street.wait(150)
    monkeypatch.setattr(own_time, "wall_lead_ns", lambda: its_own_s * 10**9)
    top = with_no_radio(street.boot(0).top)
    top._uplink.hear(structs.replace(street._head_end.tick(street.frame), stepped=MESH.radio.frames(step_s)))
    with pytest.raises(own_time.StartAfresh) if step_s == its_own_s else nullcontext():
        asyncio.run(top._check(None))
    assert (restart_gateway(street)._roof.time.frame == street.frame) == (step_s == its_own_s)
