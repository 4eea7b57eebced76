"""E2062: a source's subtitle ends at the relay when its head-end's successor does not repeat it."""

import pytest

from lanterncast.model.mesh import Mesh
from lanterncast.nodes.head_end.captioner import Captioner
from lanterncast.nodes.relay.viewers.picture_cache import Picture
from lanterncast.nodes.relay.viewers.texts import Texts
from tests.encoding.clips import SLOW_RADIO, SMALL_LAYERS
from tests.head_end.test_captions import MESH
from tests.viewers.rooftop import shoot_in_a_loop


def heard(texts, ticks, subtitles, mesh=MESH):
    captioner, new = Captioner(mesh), []
    for tick in ticks:
        keyframe, (base, *_) = shoot_in_a_loop(tick)
        base = captioner.add_to(base, subtitles, keyframe=keyframe)
        new += texts.hear_pictures([Picture(tick, keyframe, (1,), [base])])
    return new


@pytest.mark.parametrize("successors", [(), (("es", "hola"),), (("es", ""),)])
def test_it_does_not_outstay_its_film(successors):
    heard(texts := Texts(None, (), 0.4), range(60), (("en", "The end"),))
    (end,) = (each for each in heard(texts, range(60, 300), successors) if each.language == "en")
    assert not end.text and end.from_ms <= 5100


@pytest.mark.parametrize("mesh", [MESH, Mesh("", SLOW_RADIO, SMALL_LAYERS, (), (), ())])
def test_those_that_wait_long_for_their_turn_to_be_repeated_stay(mesh):
    subtitles = tuple((tag, "ก" * 90) for tag in ("en", "fr", "ru", "uk", "ar", "hi", "bn", "th"))
    new = heard(Texts(None, (), mesh.layers[0].mbps), range(870), subtitles, mesh)
    assert [(each.language, each.text) for each in new] == list(subtitles)
