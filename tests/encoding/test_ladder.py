"""The head-end encodes to a ladder that moves, live and in replay, and no move costs a picture."""

import threading
import time
from contextlib import closing

import av
import pytest

from lanterncast.record.shows import Shows
from lanterncast.video.encoding.encoder import Encoder
from lanterncast.video.encoding.studio import REPEAT_PICTURES_BEHIND, open_studio
from lanterncast.video.sources.pattern import read_tick
from lanterncast.video.stream import slices
from lanterncast.video.stream.packets import Packetizer
from lanterncast.video.stream.picture import EncodedPicture, tick_at
from lanterncast.video.stream.reassembly import Reassembler
from lanterncast.video.stream.vp9 import is_repeat
from tests.encoding.clips import SLOW_RADIO, SMALL_LAYERS, decode, luma
from tests.stream.signed import as_sent

WHOLE, THIN, THINNEST = (1, 2, 4), (1, 2, 3), (1, 1, 1)
NOTICE_FRAMES = 20
SLOT_BYTES_PER_S = 12_500


@pytest.fixture(autouse=True)
def own_cache(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))


def broadcast(running, frames, replay):
    """What a relay hands over, while the slots follow `running` and the encoder has some notice.

    The delay is short, so that a picture which waits long in a queue is missed.
    """
    packetizer, relay, pictures = Packetizer(SLOW_RADIO, SMALL_LAYERS, 0), Reassembler(SLOW_RADIO, 3, 1.0), []
    relay.on_picture = pictures.append
    relay.playout.launch()
    with closing(open_studio(SLOW_RADIO, SMALL_LAYERS, None, replay)) as studio:
        for frame in range(frames + 100):
            tick = tick_at(SLOW_RADIO, frame)
            if frame < frames and tick > tick_at(SLOW_RADIO, frame - 1):
                ladder = tuple(map(min, running(frame), running(frame + NOTICE_FRAMES)))
                shot = studio.shoot(tick, ladder)
                assert tuple(map(min, shot.ladder, ladder)) == shot.ladder
                packetizer.add(EncodedPicture(tick, frame, *shot[:4]))
            for packet in packetizer.take(frame, running(frame)):
                relay.push(*packet)
            relay.poll(frame)
    return pictures


@pytest.mark.parametrize("replay", [False, True])
@pytest.mark.parametrize("shrink_frame", [121, 124, 160])  # notice comes just after a keyframe, or later
def test_a_deep_and_sudden_shrink_costs_no_picture_and_no_layer(replay, shrink_frame):
    if replay:
        broadcast(lambda frame: WHOLE, 200, replay)
    pictures = broadcast(lambda frame: THINNEST if shrink_frame <= frame < 300 else WHOLE, 400, replay)
    assert [(picture.number, len(picture.records)) for picture in pictures] == [(n, 3) for n in range(120)]
    assert [pictures[number].ladder for number in (10, 60, 110)] == [WHOLE, THINNEST, WHOLE]
    decoder = av.CodecContext.create("vp9", "r")
    frames = [decoder.decode(av.Packet(slices.playable(picture.layers()).video))[0] for picture in pictures]
    assert [read_tick(luma(frame)) for frame in frames] == list(range(120))
    if not replay:
        assert [picture.number for picture in pictures if picture.keyframe] == [0, 30, 60, 90]


@pytest.mark.parametrize("replay", [False, True])
@pytest.mark.parametrize("ladder", [THIN, THINNEST, (1, 1, 4)])
def test_thinned_layers_are_filled(replay, ladder):
    pictures = broadcast(lambda frame: WHOLE if frame < 100 else ladder, 600, replay)[60:]
    sent = as_sent((picture.keyframe, picture.layers()) for picture in pictures)
    for index, slots in enumerate(ladder):
        share = sum(len(each[index]) for each in sent) / 4 / slots / SLOT_BYTES_PER_S
        assert 0.8 <= share <= 0.9


def test_a_replay_encodes_each_ladder_once(monkeypatch):
    first = broadcast(lambda frame: THIN, 100, replay=True)
    monkeypatch.delattr(Encoder, "encode")
    again = broadcast(lambda frame: THIN, 100, replay=True)
    assert [picture.layers() for picture in again] == [picture.layers() for picture in first]


def test_a_replay_replaces_its_repeats_even_if_it_can_never_encode_in_real_time(monkeypatch):
    """W15."""
    monkeypatch.setattr("lanterncast.video.encoding.clip.CLIP_SECONDS", 1)
    monkeypatch.setattr("lanterncast.video.encoding.studio.REPEAT_PICTURES_BEHIND", 0)

    def lap(number, behind=0):
        shots = [studio.shoot(tick, THIN, behind) for tick in range(30 * number, 30 * number + 30)]
        repeats = [is_repeat(slices.playable(shot.layers).video) for shot in shots]
        assert repeats == [shot.shows == Shows.REPEAT for shot in shots]
        return shots, sum(repeats)

    with closing(open_studio(SLOW_RADIO, SMALL_LAYERS, None, replay=True)) as studio:
        assert [lap(number, REPEAT_PICTURES_BEHIND)[1] for number in range(3)] == [14, 15, 15]
        for number in range(3, 1000):
            shots, repeats = lap(number)
            if not repeats:
                break
            time.sleep(0.03)
    frames = decode([shot.layers for shot in shots])
    assert [read_tick(luma(frame)) for frame in frames] == list(range(30))


def test_t65_no_picture_of_a_replay_waits_for_the_caches_disk(monkeypatch):
    monkeypatch.setattr("lanterncast.video.encoding.clip.CLIP_SECONDS", 1)
    thaw = threading.Event()
    with closing(open_studio(SLOW_RADIO, SMALL_LAYERS, None, replay=True)) as studio:
        monkeypatch.setattr("lanterncast.video.encoding.clip._save", lambda *_: thaw.wait())
        try:
            shots = [studio.begin(tick, THIN, 0).result(60) for tick in range(70)]
        finally:
            thaw.set()
    assert len(decode([shot.layers for shot in shots])) == 70
