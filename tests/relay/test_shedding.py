"""A sender that cannot keep up stops its top layer for a while."""

from itertools import groupby

from hypothesis import given
from hypothesis import strategies as st

from lanterncast.model.mesh import Radio
from lanterncast.nodes.relay.shedding import Shedding

SLOTS, LAYERS = 10, 4
CLEAR, SWAMPED = ([0] * LAYERS, [0] * LAYERS), ([1, 100, 100, 300], [1, 140, 150, 160])


def bear(shedding, frames, waiting, ages):
    """The layers that are sent in each frame. One that is stopped has no queue."""
    sent = []
    for frame in frames:
        queues = ([*each[: shedding.most], *[0] * LAYERS][:LAYERS] for each in (waiting, ages))
        shedding.bear(frame, *queues, SLOTS)
        sent.append(min(shedding.most, LAYERS))
    return sent


def spells(sent):
    return [(layers, len([*frames])) for layers, frames in groupby(sent)]


def test_a_long_queue_of_old_video_stops_the_top_layer_for_three_seconds():
    shedding = Shedding(Radio(), 2.5)
    assert spells(bear(shedding, [0], *SWAMPED) + bear(shedding, range(1, 400), *CLEAR)) == [
        (3, 300),
        (4, 100),
    ]


def test_neither_a_long_queue_of_young_video_nor_video_that_came_old_stops_anything():
    assert {*bear(Shedding(Radio(), 2.5), range(500), SWAMPED[0], [1, 80, 80, 80])} == {4}
    assert {*bear(Shedding(Radio(), 2.5), range(500), [1, 5, 5, 9], [240] * LAYERS)} == {4}


def test_what_counts_as_old_follows_the_delay():
    assert {*bear(Shedding(Radio(), 10), range(500), *SWAMPED)} == {4}


def test_another_layer_stops_only_after_a_second_and_only_if_the_rest_grows_still_older():
    for age, layers in ((145, 3), (200, 2)):
        shedding = Shedding(Radio(), 2.5)
        bear(shedding, [0], *SWAMPED)
        sent = bear(shedding, range(1, 200), [1, 200, 200, 0], [1, age, age, 0])
        assert (sent[98], sent[99], sent[-1]) == (3, layers, layers)


def test_a_stop_that_recurs_lasts_longer_up_to_a_limit_and_a_calm_spell_forgives_it():
    shedding, frame, holds = Shedding(Radio(), 2.5), 5000, []
    for calm_frames in (100, 100, 100, 100, 2000, 100):
        bear(shedding, [frame], *SWAMPED)
        holds.append(0)
        while shedding.most < LAYERS:
            holds[-1] += 1
            bear(shedding, [frame + holds[-1]], *CLEAR)
        frame += holds[-1] + calm_frames
    assert holds == [300, 600, 1200, 2400, 2400, 300]


figures = st.lists(st.integers(0, 999), min_size=LAYERS, max_size=LAYERS)


@given(st.lists(st.tuples(st.integers(1, 200), figures, figures)))
def test_the_base_layer_never_stops_and_all_return_when_the_queue_has_gone(steps):
    shedding, frame = Shedding(Radio(), 2.5), 0
    for frames, waiting, ages in steps:
        frame += frames
        assert bear(shedding, [frame], waiting, ages) >= [1]
    assert bear(shedding, [frame + 2400], *CLEAR) == [LAYERS]


def test_a_sender_that_is_given_more_slots_sends_every_layer_again():
    shedding = Shedding(Radio(), 2.5)
    assert bear(shedding, range(10), *SWAMPED)[-1] == LAYERS - 1
    shedding.bear(10, *CLEAR, SLOTS + 1)
    assert shedding.most >= LAYERS


def test_behind_a_short_delay_a_catch_up_stops_nothing_until_it_is_nearly_late():
    assert {*bear(Shedding(Radio(), 1), range(500), SWAMPED[0], [1, 60, 60, 60])} == {4}
    assert bear(Shedding(Radio(), 1), [0], SWAMPED[0], [1, 90, 90, 90]) == [3]


def test_on_clean_links_a_sender_catches_up_for_as_long_as_the_video_is_in_time():
    shedding = Shedding(Radio(), 2.5)
    shedding.bear(0, SWAMPED[0], [1, 180, 180, 180], SLOTS, lossy=False)
    assert shedding.most > LAYERS
    shedding.bear(1, SWAMPED[0], [1, 220, 220, 220], SLOTS, lossy=False)
    assert shedding.most == LAYERS - 1
