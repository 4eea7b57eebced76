"""Pictures that come in bursts leave evenly."""

import itertools

import pytest

from lanterncast.relay.viewers.line import Picture
from lanterncast.relay.viewers.pacer import Pacer


def picture(number, early=False):
    return Picture(number, number % 30 == 0, early, (), [])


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


def test_a_picture_takes_the_place_of_its_early_copy():
    pacer = Pacer()
    for number, early in ((1, True), (2, True), (1, False)):
        pacer.add(picture(number, early), 0)
    assert pacer.take(1) == [picture(1), picture(2, early=True)]


def test_those_who_have_had_the_early_copies_get_something_new_with_the_whole_ones():
    pacer = Pacer()
    pacer.add(picture(1, early=True), 0)
    assert pacer.take(0) == [picture(1, early=True)]
    for number in (1, 2, 3):
        pacer.add(picture(number), 0.1)
    assert pacer.take(0.1) == [picture(1), picture(2)]
