"""Every history of a small world, played on the production `Lessor` and `Leases`.

In each frame the head-end stamps, is paused, switches to a new epoch with a short or a long lease, or is
replaced by a new one that may find a newer commit. A relay may have booted in any frame, and may have heard
any of the stamps and beacons sent so far, in any order. All such relays are checked against each other at
once, so the result holds for any number of relays and any loss.

Stamps cross the air packed, with so little room that long ones are cut short. A relay's order may stand to
the end of its lease while the relay thinks, sleeps or hangs, so every such order is checked in every frame.
An order whose lease has lapsed may stand for ever, and its radio may hear any stamp.

A beacon may also cross backhaul, and arrive in any frame by a clock that is wrong either way. An outlet whose
lease has lapsed may hear any stamp too, and must not go on once it has one of a newer epoch.
"""

import copy
import os
from functools import cache

import numpy as np
import pytest

from lanterncast.model.mesh import DEFAULT_LAYERS, Radio
from lanterncast.protocol.mac.filters import keeps_outlet_open, renews
from lanterncast.protocol.mac.state import PACKET, radios_for
from lanterncast.protocol.mac.transit import note_arrival
from lanterncast.protocol.messages.cable import Stamp
from lanterncast.protocol.messages.leases import Leases, Lessor
from lanterncast.protocol.messages.stamps import LONGEST_SPAN, pack_horizon, pack_stamp, unpack_stamp

FRAMES = int(os.environ.get("LANTERNCAST_MODEL_FRAMES", "5"))
SHORT, LONG = 1, 2
LAST_EPOCH = 3


class BreachError(Exception):
    pass


def head_end_moves(lessor, newest, frame, restart):
    """The head-end after this frame, the newest commit, and the stamp that it sends."""
    yield lessor, newest, None
    options = [(copy.copy(lessor), newest), (restart(newest, frame), newest)]
    if newest < LAST_EPOCH:
        options.append((restart(newest + 1, frame), newest + 1))
        for lease in (SHORT, LONG):
            options.append((copy.copy(lessor), newest + 1))
            options[-1][0].switch(newest + 1, frame, lease)
    for after, committed in options:
        after.renew(frame)
        yield after, committed, on_the_air(after.stamp)


def on_the_air(stamp):
    """Time is stretched, so that the packed form's longest span is three of the model's frames."""
    scale = LONGEST_SPAN // 3
    stretched = Stamp(
        stamp.epoch, (stamp.start + LONG) * scale, (stamp.horizon + LONG) * scale, stamp.previous
    )
    heard = unpack_stamp(*pack_stamp(stretched, 0, 0))
    return Stamp(heard.epoch, heard.start // scale - LONG, heard.horizon // scale - LONG, heard.previous)


def resumed(epochs, stamps, frame):
    """Which of these epochs a radio whose lease on it has lapsed can be made to stream."""
    packed = [pack_stamp(Stamp(s.epoch, s.start + LONG, s.horizon + LONG, 0), 0, 0) for s in stamps]
    return {e for e in epochs for words in packed if renews(*words, pack_horizon(e, frame + LONG))}


@cache
def across(epoch, start, end):
    """What a beacon can say, once it has been dated by its arrival."""
    radios, said = radios_for(Radio(), DEFAULT_LAYERS, 0, np.array([0]), [1], 1), set()
    for arrival in range(FRAMES + LONG):
        packet = np.zeros(1, PACKET)[0]
        packet["frame"], packet["order"]["lease"] = start, end - start
        note_arrival(radios, 0, packet, arrival, 0)
        if lease := int(packet["order"]["lease"]):
            said.add((epoch, int(packet["frame"]), int(packet["frame"]) + lease))
    return said


def check_outlets(epochs, stamps, frame):
    for epoch, stamp in ((epoch, stamp) for epoch in epochs for stamp in stamps):
        lapsed, first = pack_horizon(epoch, frame + LONG), pack_horizon(stamp.epoch, stamp.horizon + LONG)
        if keeps_outlet_open(first, 0, lapsed) != (stamp.epoch == epoch):
            raise BreachError("an outlet went by another epoch's stamp, or stopped at its own")


def twin(leases):
    other = copy.copy(leases)
    other._spans = dict(leases._spans)
    return other


def identity(leases, floor):
    return leases._boot_frame, leases.epoch, frozenset(leases._spans.items()), floor


def all_relays(relays, stamps, beacons):
    """Each relay that hearing can lead to. `floor` is the most that it has sent, in this life or another."""
    found, todo = {identity(*relay): relay for relay in relays}, list(relays)
    while todo:
        leases, floor = todo.pop()
        for hear, words in [(Leases.hear_stamp, (s,)) for s in stamps] + [
            (Leases.hear_running, b) for b in beacons
        ]:
            other = twin(leases)
            hear(other, *words)
            if (key := identity(other, floor)) not in found:
                found[key] = (other, floor)
                todo.append((other, floor))
    return [(twin(leases), floor) for leases, floor in found.values()]


def explore(restart, boot, frame=0, head_end=None, relays=(), stamps=frozenset(), beacons=frozenset()):
    """Returns the number of relay states checked, and the epochs that some relay streamed."""
    if frame == FRAMES:
        return 0, set()
    checked, streamed = 0, set()
    lessor, newest = head_end or (Lessor(1, -LONG, LONG, LONG), 1)
    rebooted = (boot(frame), max((floor for _, floor in relays), default=0))
    for after, committed, stamp in head_end_moves(lessor, newest, frame, restart):
        issued = stamps | {stamp} if stamp else stamps
        states, said, streaming = {}, set(beacons), set()
        for leases, floor in all_relays([*relays, rebooted], issued, beacons):
            if left := leases.frames_left(frame):
                streaming.add(leases.epoch)
                said |= {(leases.epoch, frame, frame + left), *across(leases.epoch, frame, frame + left)}
            if 0 < leases.epoch < floor:
                raise BreachError("an epoch fell")
            floor = max(floor, leases.epoch)
            states[identity(leases, floor)] = (leases, floor)
        leased = {epoch for epoch, start, end in said if start <= frame < end}
        started = range(1, 1 + max(floor for _, floor in states.values()))
        if len(leased | resumed(started, issued, frame)) > 1:
            raise BreachError("two epochs streamed in one frame")
        if any(one < other and start < end for one, _, end in said for other, start, _ in said):
            raise BreachError("two epochs were said to run in one frame")
        check_outlets(started, issued, frame)
        below = explore(restart, boot, frame + 1, (after, committed), list(states.values()), issued, said)
        checked, streamed = checked + len(states) + below[0], streamed | streaming | below[1]
    return checked, streamed


def restart(newest, frame):
    return Lessor(newest, frame, SHORT, LONG)


def test_one_epoch_streams_in_each_frame_and_no_relay_goes_backward():
    checked, streamed = explore(restart, Leases)
    print(f"{checked} relay states over {FRAMES} frames")
    assert streamed == {1, 2, 3}


def test_the_model_catches_a_head_end_that_does_not_wait_out_its_predecessor():
    with pytest.raises(BreachError, match="two epochs"):
        explore(lambda newest, frame: Lessor(newest, frame, SHORT, 0), Leases)


def test_the_model_catches_a_head_end_that_restarts_from_a_stale_commit():
    with pytest.raises(BreachError):
        explore(lambda newest, frame: restart(max(1, newest - 1), frame), Leases)


def test_the_model_catches_an_order_that_stands_a_frame_past_its_lease():
    class Lingering(Leases):
        def frames_left(self, frame):
            left = super().frames_left(frame)
            return left and left + 1

    with pytest.raises(BreachError, match="two epochs"):
        explore(restart, Lingering)


def test_the_model_catches_a_radio_that_resumes_at_a_stamp_of_any_epoch(monkeypatch):
    monkeypatch.setitem(globals(), "renews", lambda stamp, rest, lapsed: stamp > lapsed)
    with pytest.raises(BreachError, match="two epochs"):
        explore(restart, Leases)


def test_the_model_catches_a_relay_that_trusts_stamps_from_before_its_boot():
    with pytest.raises(BreachError, match="fell"):
        explore(restart, lambda frame: Leases(-1))


def test_the_model_catches_a_beacon_from_the_future_that_is_dated_by_its_arrival(monkeypatch):
    monkeypatch.setitem(globals(), "across", lambda epoch, start, end: {(epoch, start - 1, end)})
    with pytest.raises(BreachError, match="two epochs"):
        explore(restart, Leases)


def test_the_model_catches_an_outlet_that_needs_no_stamp_of_its_epoch(monkeypatch):
    monkeypatch.setitem(globals(), "keeps_outlet_open", lambda *_: True)
    with pytest.raises(BreachError, match="outlet"):
        explore(restart, Leases)
