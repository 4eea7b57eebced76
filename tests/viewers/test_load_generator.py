"""The benchmark's byte check can fail."""

from collections import Counter
from types import SimpleNamespace

from benchmarks.viewers import compare_with_source, watch_all
from tests.video.clips import SMALL_LAYERS
from tests.viewers.rooftop import Rooftop


def test_a_crowd_passes_and_a_damaged_picture_does_not():
    roof, mesh = Rooftop(speed=2), SimpleNamespace(layers=SMALL_LAYERS)
    try:
        tally = watch_all([(roof.url(f"/watch/ap0?layers={1 + n % 3}"), 1 + n % 3, 0) for n in range(30)], 4)
    finally:
        roof.stop()
    assert compare_with_source(mesh, [tally], tally.faults) > 0
    assert not tally.faults and len(tally.first_picture_s) == 30

    key, seen = next((key, seen) for key, seen in tally.seen.items() if seen.keyframe and seen.layers == 1)
    tally.seen[key] = seen._replace(video=seen.video[:60] + bytes(len(seen.video) - 60))
    tally.seen[b"another copy"] = seen._replace(block=seen.block[:-1] + b"?")
    compare_with_source(mesh, [tally], faults := Counter())
    assert set(faults) == {"copies differ", "a picture is not the source's"}
