"""The benchmark's byte check can fail."""

from collections import Counter
from functools import partial
from types import SimpleNamespace

from benchmarks.viewer_crowd import Position, Tally, watch_all
from benchmarks.viewers import compare_with_source
from lanterncast.model.mesh import Layer, Radio
from lanterncast.video.encoding.studio import open_studio
from lanterncast.video.stream import slices, vp9, webm
from tests.viewers.rooftop import Rooftop, shoot_in_a_loop

LAYERS = (Layer(0.4, 1), Layer(0.8, 1), Layer(1.2, 1))
"""A base that has room for every picture's bar code."""


def test_a_crowd_passes_and_a_damaged_picture_does_not():
    studio, mesh = open_studio(Radio(), LAYERS, None, replay=False), SimpleNamespace(layers=LAYERS)
    clip = [studio.shoot(tick).layers for tick in range(30)]
    roof = Rooftop(2, Radio(), LAYERS, partial(shoot_in_a_loop, clip=clip))
    try:
        tally = watch_all(
            [([roof.url(f"/watch/ap0?layers={1 + n % 3}")], 1 + n % 3, 0) for n in range(30)], 4
        )
    finally:
        roof.stop()
    assert compare_with_source(mesh, [tally], tally.faults) > 0
    assert not tally.faults and len(tally.first_picture_s) == 30

    key, seen = next((key, seen) for key, seen in tally.seen.items() if seen.keyframe and seen.layers == 1)
    tally.seen[key] = seen._replace(video=seen.video[:60] + bytes(len(seen.video) - 60))
    tally.seen[b"another copy"] = seen._replace(block=seen.block[:-1] + b"?")
    compare_with_source(mesh, [tally], faults := Counter())
    assert set(faults) == {"copies differ", "a picture is not the source's"}


def test_a_repeated_picture_differs_by_its_layers_but_not_between_copies():
    def repeat(layers, sound=b"quiet"):
        return webm.blocks(slices.Playable(1, vp9.repeat_frame(layers), [sound]), False, 0)

    tally = Tally()
    for layers in (1, 2, 2):
        tally.read(Position(layers, tick=0, layers=layers), repeat(layers))
    tally.add_up()
    assert len(repeat(1)) == len(repeat(2)) and not tally.faults and tally.counts["repeats"] == 3

    for sound in (b"quiet" * 9, b"quiet" * 8 + b"noise"):
        tally.read(Position(1, cluster_ms=1000, tick=30, layers=1), repeat(1, sound))
    tally.add_up()
    assert tally.faults == {"copies differ": 1}
