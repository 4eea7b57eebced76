"""Whom a relay has its radio ask, what its viewers get, and when it says that it has no video."""

import pytest

from lanterncast.model.mesh import DEFAULT_LAYERS
from lanterncast.nodes.relay.config import RelayConfig
from lanterncast.nodes.relay.streams import Flow, Streams
from lanterncast.protocol.mac.radio import (
    FEEDERS,
    NEED_BITS,
    NOBODY,
    PASSED_ON,
    SEEK,
    SPARE,
    STRAINED,
    VIDEO,
    WATCHED,
    item,
)
from lanterncast.protocol.messages.cable import DARK_S
from lanterncast.protocol.messages.site import SiteConfig
from lanterncast.video.encoding.synthetic import SyntheticSource
from lanterncast.video.stream.packets import Packetizer
from tests.air.rig import RADIO, Tree

CONFIG = RelayConfig(
    SiteConfig(1, 0, 0, 2, (1, 119), (5, 60), (True,)), RADIO, DEFAULT_LAYERS, False, (), (0,)
)
PARENT, CLEARER, DARK_FRAMES = 5, 6, RADIO.frames(DARK_S)


def choices(senders, sent=0, asks=(5,)):
    """For each layer that has one, the feeder and the need."""
    streams = Streams(CONFIG, [], asks)
    streams.use([[slot] for slot in range(sent)], sent)
    streams.choose_feeders(senders, (PARENT, NOBODY))
    feeders = [feeder for feeder in FEEDERS.unpack(streams.feeders) if feeder != NOBODY]
    return [
        (feeder, (streams.needs >> NEED_BITS * at) % (1 << NEED_BITS)) for at, feeder in enumerate(feeders)
    ]


def test_a_relay_asks_its_parent_for_what_it_passes_on_and_the_best_heard_sender_for_the_rest():
    expected = [(PARENT, PASSED_ON), (CLEARER, WATCHED), (PARENT, WATCHED)]
    assert choices({PARENT: (3, 0.15), CLEARER: (2, 0.01)}, sent=1) == expected


def test_a_sender_whose_parent_is_not_heard_asks_another():
    assert choices({CLEARER: (1, 0.01)}, sent=2) == [(CLEARER, PASSED_ON)]


@pytest.mark.parametrize(
    ("loss", "asks", "needs"),
    [
        (0.2, (1, 2), [WATCHED, WATCHED, SPARE]),
        (0, (), [WATCHED, SPARE, SPARE]),
        (0.4, (2,), [STRAINED, STRAINED, SPARE]),
        pytest.param(0.77, (3,), [SPARE] * 3, id="F52"),
    ],
)
def test_a_listener_is_owed_what_it_asks_for_as_far_as_its_link_allows(loss, asks, needs):
    assert [need for _, need in choices({PARENT: (3, loss)}, asks=asks)] == needs


@pytest.mark.parametrize(("layer", "size"), [(0, 9), (6, 9), (1, 3), (1, 501)])
def test_a_packet_from_the_cable_that_would_spoil_the_order_is_left_out(layer, size):
    outbox = []
    assert not Streams(CONFIG, outbox, ()).inject(layer, 1, bytes(size)) and not outbox


def watch(missed, frames=900, feeder=0):
    """A listener behind its radio. Returns the layers that it served, and the frames in which it was dark."""
    tree, streams, dark = Tree(0), Streams(CONFIG, [], [2]), []
    tree.slots[0], pictures = range(0, 10, 2), streams.pictures
    source, packetizer = (
        SyntheticSource(RADIO, DEFAULT_LAYERS[:2], 0),
        Packetizer(RADIO, DEFAULT_LAYERS[:2], 0),
    )
    pictures.playout.launch()
    for frame in range(frames):
        for picture in source.pictures(frame):
            packetizer.add(picture)
        tree.orders[1] |= {"ripeness": pictures.ripeness, "patience": pictures.patience}
        tree.orders[1] |= {"flags": SEEK * pictures.is_seeking, "feeder": feeder}
        packets = (item(VIDEO, *packet) for packet in packetizer.take(frame))
        inbox = tree.play(*packets, missed_by=[1] * (frame in missed))[1]
        for run in inbox.runs:
            pictures.push(*run)
        streams.tend(frame + 1, [Flow(*flow) for flow in inbox.flows])
        dark += [frame] * (streams.is_dark(frame + 1) and frame > 100)
    return [layers for _, layers, _ in pictures.served], dark


@pytest.mark.parametrize("missed", [(), range(320, 330), range(301, 900, 5)], ids=["none", "burst", "steady"])
def test_losses_that_are_soon_mended_are_no_darkness_and_cost_no_picture(missed):
    assert watch(missed) == ([2], [])


def test_a_cut_is_called_dark_at_once_though_viewers_never_see_it():
    levels, dark = watch(range(320, 420))
    assert levels == [2] and dark[0] == pytest.approx(320 + DARK_FRAMES, abs=3) and dark[-1] < 430


def test_a_base_layer_that_loss_holds_up_is_dark_before_its_pictures_fall_and_until_it_has_run_again():
    levels, dark = watch([*range(320, 600, 3), *range(400, 405), *range(500, 505)], 1000, feeder=NOBODY)
    assert levels[0] == levels[-1] == 2 and 0 in levels
    assert dark[0] <= 320 + 102 and dark == [*range(dark[0], dark[-1] + 1)] and 598 <= dark[-1] < 720


def test_a_hole_that_is_never_mended_costs_only_the_pictures_up_to_the_next_keyframe():
    levels, dark = watch(range(350, 353), feeder=NOBODY)
    assert (levels[-2:], dark) == ([0, 2], [])


@pytest.mark.parametrize(
    ("loss", "lacking", "asks", "feeder"),
    [(0.4, 30, 4, PARENT), (0.4, 10, 4, NOBODY), (0.15, 90, 4, NOBODY), (0.4, 30, 3, NOBODY)],
    ids=["a bad feeder", "it is being mended", "the holes come from above", "nobody wants the layer"],
)
def test_f1220_a_relay_is_strained_at_once_if_a_bad_link_leaves_holes_in_a_layer_that_it_needs(
    loss, lacking, asks, feeder
):
    streams, whole = Streams(CONFIG, [], (asks,)), Flow(0, 0, 9, 20, 9, 0)
    streams.choose_feeders({PARENT: (5, loss)}, (PARENT, NOBODY))
    streams.tend(10, [whole] * 3 + [Flow(0, 0, 9, 90, 1, lacking)] * 2)
    assert (streams.failing_feeder, streams.is_strained) == (feeder, feeder != NOBODY)
    streams.tend(20, [whole] * 5)
    assert not streams.is_strained


def test_a_trunk_is_owed_its_upper_layers_whatever_its_link_loses():
    """Over a bad link its base layer comes after its neighbours' (F2040)."""
    assert choices({PARENT: (3, 0.25)}, sent=3) == [(PARENT, PASSED_ON)] * 3
    assert choices({PARENT: (3, 0.55)}, sent=3) == [(PARENT, STRAINED), *[(PARENT, PASSED_ON)] * 2]


@pytest.mark.parametrize(("shown_frames", "layers"), [(1000, 5), (100, 1)])
def test_f1222_late_layers_are_held_back_only_after_one_has_fallen_soon_after_it_rose(shown_frames, layers):
    streams = Streams(CONFIG, [], (5,))
    for frame, shown in ((0, 1), (100, 5), (100 + shown_frames, 1), (1200, 1)):
        streams.pictures.layers = shown
        streams.steadiness.quota(frame, shown)
    streams.tend(1200, [Flow(0, 0, 9, 20, 9, 0)] + [Flow(0, 0, 9, 200, 1, 0)] * 4)
    assert streams.pictures.timely == layers
