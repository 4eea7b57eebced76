"""A sender that cannot keep up stops its top layer for a while."""

from itertools import groupby

from hypothesis import given
from hypothesis import strategies as st

from lanterncast.model.mesh import Radio
from lanterncast.nodes.relay.shedding import Shedding

SLOTS, LAYERS = (1, 2, 2, 5), 4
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


def test_a_long_queue_of_old_video_stops_the_top_layer_for_two_seconds():
    shedding = Shedding(Radio(), 2.5)
    assert spells(bear(shedding, [0], *SWAMPED) + bear(shedding, range(1, 400), *CLEAR)) == [
        (3, 200),
        (4, 200),
    ]


def test_neither_a_long_queue_of_young_video_nor_video_that_came_old_stops_anything():
    assert {*bear(Shedding(Radio(), 2.5), range(500), SWAMPED[0], [1, 80, 80, 80])} == {4}
    assert {*bear(Shedding(Radio(), 2.5), range(500), [1, 5, 5, 9], [240] * LAYERS)} == {4}


def test_what_counts_as_old_follows_the_delay():
    assert {*bear(Shedding(Radio(), 10), range(500), *SWAMPED)} == {4}


def test_f1222_no_second_layer_stops_however_old_the_rest_grows():
    shedding = Shedding(Radio(), 2.5)
    bear(shedding, [0], *SWAMPED)
    assert {*bear(shedding, range(1, 200), [1, 200, 200, 0], [1, 200, 200, 0])} == {3}


def test_a_sender_is_strained_from_before_it_sheds_until_it_sends_every_layer_again():
    shedding, said = Shedding(Radio(), 2.5), []
    for frame, age in ((0, 90), (10, 110), (20, 140), (30, 0), (220, 0)):
        said.append((*bear(shedding, [frame], SWAMPED[0], [age] * LAYERS), shedding.is_strained))
    assert said == [(4, False), (4, True), (3, True), (3, True), (4, False)]


def test_a_queue_in_the_top_layer_alone_is_measured_by_that_layers_slots():
    for count, said in ((70, (4, False)), (100, (4, True)), (150, (3, True))):
        shedding = Shedding(Radio(), 2.5)
        shedding.bear(0, [0, 0, 0, count], [0, 0, 0, 180], (1, 4, 4, 2))
        assert (min(shedding.most, LAYERS), shedding.is_strained) == said


def test_a_stop_that_recurs_lasts_longer_up_to_a_limit_and_a_calm_spell_forgives_it():
    shedding, frame, holds = Shedding(Radio(), 2.5), 5000, []
    for calm_frames in (100, 100, 100, 100, 100, 2000, 100):
        bear(shedding, [frame], *SWAMPED)
        holds.append(0)
        while shedding.most < LAYERS:
            holds[-1] += 1
            bear(shedding, [frame + holds[-1]], *CLEAR)
        frame += holds[-1] + calm_frames
    assert holds == [200, 400, 800, 1600, 3200, 3200, 200]


figures = st.lists(st.integers(0, 999), min_size=LAYERS, max_size=LAYERS)


@given(st.lists(st.tuples(st.integers(1, 200), figures, figures)))
def test_the_base_layer_never_stops_and_all_return_when_the_queue_has_gone(steps):
    shedding, frame = Shedding(Radio(), 2.5), 0
    for frames, waiting, ages in steps:
        frame += frames
        assert bear(shedding, [frame], waiting, ages) >= [1]
    assert bear(shedding, [frame + 3200], *CLEAR) == [LAYERS]


def test_a_sender_that_is_given_more_slots_sends_every_layer_again():
    shedding = Shedding(Radio(), 2.5)
    assert bear(shedding, range(10), *SWAMPED)[-1] == LAYERS - 1
    shedding.bear(10, *CLEAR, (*SLOTS[:-1], 6))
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
