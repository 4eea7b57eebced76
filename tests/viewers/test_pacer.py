"""Pictures that come in bursts leave evenly."""

import itertools

import pytest

from lanterncast.nodes.relay.viewers.pacer import Pacer
from lanterncast.nodes.relay.viewers.picture_cache import Picture


def picture(number):
    return Picture(number, number % 30 == 0, (), [])


def came_s(number):
    """A keyframe takes 0.35 s longer than the rest, and holds up those behind it."""
    return max(number / 30, number // 30 + 0.35)


@pytest.mark.parametrize("every_s", [0.06, 0.2])
def test_the_lull_at_a_keyframe_is_bridged_and_the_latest_picture_is_no_later(every_s):
    pacer, coming, writes = Pacer(), list(range(300)), {}
    for now_s in (step * every_s for step in range(int(10 / every_s))):
        while came_s(coming[0]) <= now_s:
            pacer.add(picture(coming[0]), came_s(coming.pop(0)))
        if pacer:
            writes[now_s] = [taken.number for taken in pacer.take(now_s)]

    sent = [number for numbers in writes.values() for number in numbers]
    assert sent == list(range(len(sent))) and len(sent) > 280
    assert max(after - before for before, after in itertools.pairwise(writes)) < every_s + 0.001
    assert max(now_s - numbers[0] / 30 for now_s, numbers in writes.items()) < 0.35 + every_s


def test_a_hiccup_shorter_than_a_write_leaves_no_write_empty():
    def late_s(number):
        return came_s(number) + 0.19 * (number >= 150)

    for phase_s in (0.0, 0.05, 0.1, 0.15):
        pacer, coming = Pacer(), list(range(300))
        for now_s in (0.4 + phase_s + step * 0.2 for step in range(40)):
            while late_s(coming[0]) <= now_s:
                pacer.add(picture(coming[0]), late_s(coming.pop(0)))
            assert pacer.take(now_s)


def test_a_relay_that_eases_back_to_its_delay_leaves_no_write_empty_and_no_picture_waiting():
    """It hands over five pictures at a time, at 0.9 of real time."""
    pacer, coming, sent = Pacer(), list(range(600)), []
    for now_s in (0.2 + step * 0.06 for step in range(300)):
        while (came_s := 1.1 * (coming[0] // 5 * 5) / 30) <= now_s:
            pacer.add(picture(coming.pop(0)), came_s)
        sent += [taken.number for taken in pacer.take(now_s)]
        assert -0.2 < now_s - 1.1 * sent[-1] / 30 < 0.2
    assert sent == list(range(len(sent)))
