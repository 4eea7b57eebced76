"""A node's own time, through steps of its wall clock."""

import asyncio
from types import SimpleNamespace

import pytest

from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Radio
from lanterncast.protocol.messages.cable import Inquiry, Report
from lanterncast.protocol.net import own_time
from lanterncast.protocol.net.own_time import OwnTime, StartAfresh

RADIO = Radio(frame_ms=40)
FRAME_NS, DAY = RADIO.frame_ns, RADIO.frames(86_400)


@pytest.fixture
def machine(monkeypatch):
    """`frame` is the true one, and the wall clock is `wrong` by so many."""
    machine = SimpleNamespace(frame=10 * DAY, wrong=0)
    monkeypatch.setattr(own_time, "steady_ns", lambda: machine.frame * FRAME_NS)
    monkeypatch.setattr(own_time, "wall_lead_ns", lambda: machine.wrong * FRAME_NS)
    return machine


def go_on(machine, time, frames, *, reports=True):
    for _ in range(frames):
        machine.frame += 1
        if reports:
            time.admits(Report(0, machine.frame, [], 0, 0))
        time.check()


@pytest.mark.parametrize("step", [-DAY, -25, 1, 25, DAY])
def test_a_step_changes_nothing_while_a_gateway_confirms_the_old_time(machine, step):
    go_on(machine, time := OwnTime(RADIO, 0), 10)
    machine.wrong = step
    go_on(machine, time, 100)
    assert time.is_sure and time.frame == machine.frame
    with pytest.raises(StartAfresh):
        go_on(machine, time, 30, reports=False)


@pytest.mark.parametrize("wrong", [-20 * DAY, -6, 6, 1000 * DAY])
def test_a_node_that_starts_with_a_wrong_clock_says_so_and_waits_for_it_to_be_set(machine, wrong, caplog):
    machine.wrong = wrong
    go_on(machine, time := OwnTime(RADIO, 0), 100)
    assert not time.is_sure and f"{abs(wrong) * 0.04:.1f} s apart" in caplog.text
    machine.wrong = 0
    with pytest.raises(StartAfresh):
        go_on(machine, time, 1)


@pytest.mark.parametrize("after", range(-5, 6))
def test_a_successor_begins_past_every_frame_that_a_gateway_took_from_its_predecessor(machine, after):
    gateway = OwnTime(RADIO, 0)
    taken = max(frame for frame in range(machine.frame + 100)[-200:] if gateway.admits(Inquiry(1, frame)))
    machine.wrong = after
    (time := OwnTime(RADIO, 0)).admits(Report(0, machine.frame, [], 0, 0))
    while not time.is_sure:
        go_on(machine, time, 1)
    assert taken < time.frame < taken + 5


def test_ticks_come_in_turn_and_skip_a_long_pause(machine):
    go_on(machine, time := OwnTime(RADIO, 0), 10)
    first = machine.frame

    async def frames():
        ticks, seen = time.frames(), []
        for passed in (0, 3, 0, 0, 1000):
            machine.frame += passed
            seen.append(await anext(ticks) - first)
        return seen

    assert asyncio.run(frames()) == [0, 1, 2, 3, 1003]


def test_frame_numbers_never_wrap(machine):
    machine.frame = RADIO.frames(own_time.lifetime_s(RADIO)) - 20
    with pytest.raises(UserError, match="used up its frame numbers"):
        go_on(machine, OwnTime(RADIO, 0), 20)
    assert machine.frame <= 1 << 31 and own_time.lifetime_s(Radio(frame_ms=1)) * 1000 <= 1 << 31


@pytest.mark.parametrize("step", [-DAY, -25, 25])
@pytest.mark.parametrize("is_its_own_stepped", [True, False])
def test_t2206_a_node_that_starts_after_a_step_of_all_clocks_takes_the_time_that_the_others_keep(
    machine, step, is_its_own_stepped
):
    machine.wrong = step * is_its_own_stepped
    time = OwnTime(RADIO, 0)
    for _ in range(100):
        machine.frame += 1
        time.admits(Report(0, machine.frame, [], wall_ahead=step))
        time.check()
    assert time.is_sure and time.frame == machine.frame


def test_a_wrong_clock_still_waits_if_the_gateways_has_been_stepped_by_something_else(machine):
    machine.wrong = 500
    (time := OwnTime(RADIO, 0)).admits(Report(0, machine.frame, [], wall_ahead=-25))
    machine.frame += 100
    assert not time.is_sure


@pytest.mark.parametrize("step", [-25, 1, 25])
def test_d2940_a_gateway_whose_cable_is_cut_keeps_the_old_time_while_stamps_come(machine, step):
    go_on(machine, time := OwnTime(RADIO, 0), 10)
    machine.wrong = step
    for _ in range(100):
        time.hear_stamp(*(last := (machine.frame - 2, machine.frame + 10)))
        go_on(machine, time, 1, reports=False)
    with pytest.raises(StartAfresh):
        for _ in range(40):
            time.hear_stamp(*last)
            go_on(machine, time, 1, reports=False)
