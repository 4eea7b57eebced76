"""Real VP9, decoded by FFmpeg's own decoder and by libvpx, and compared with what went in."""

import io
from concurrent.futures import Future
from contextlib import closing

import av
import numpy as np
import pytest

from lanterncast.model.errors import UserError
from lanterncast.model.mesh import DEFAULT_LAYERS, Layer, Radio
from lanterncast.video.encoding.encoder import Encoder
from lanterncast.video.encoding.layer import Job
from lanterncast.video.encoding.rate import COARSER_STEPS
from lanterncast.video.encoding.studio import REPEAT_PICTURES_BEHIND, open_studio, prepare_studio
from lanterncast.video.sources.pattern import Pattern, read_tick, slate
from lanterncast.video.stream import slices, vp9, webm
from lanterncast.video.stream.chains import touches_up
from lanterncast.video.stream.keyframes import KeyframeRequest
from lanterncast.video.stream.packets import Packetizer
from lanterncast.video.stream.picture import EncodedPicture, budget_bytes_per_s
from lanterncast.video.stream.signatures import ADDED_BYTES
from lanterncast.video.stream.sizes import Size, picture_size
from tests.encoding.clips import (
    SLOW_RADIO,
    SMALL_LAYERS,
    TONE_HZ,
    decode,
    encode,
    loudest_hz,
    luma,
    psnr,
    small_clip,
    write_video,
)
from tests.stream.signed import as_sent


def shoot(radio, layers, ticks, video=None, replay=False):
    with closing(open_studio(radio, layers, video, replay)) as studio:
        return [studio.shoot(tick) for tick in ticks]


def test_each_of_five_layer_counts_decodes_to_the_source_and_each_is_better():
    ticks = range(20, 40)
    shots, pattern = shoot(Radio(), DEFAULT_LAYERS, ticks), Pattern(Size(1280, 720))
    qualities = []
    for count in range(1, 6):
        frames = decode([shot.layers[:count] for shot in shots])
        assert [read_tick(luma(frame)) for frame in frames] == list(ticks)
        assert {(frame.width, frame.height) for frame in frames} == {(1280, 720)}
        qualities.append(psnr(frames[-1].reformat(1280, 720), pattern.draw(ticks[-1])))
    assert qualities == sorted(qualities)
    assert qualities[0] > 22 and qualities[-1] > 35
    passes = [
        [len(vp9.split_superframe(slices.playable(shot.layers[:count]).video)) for count in range(1, 6)]
        for shot in shots
    ]
    assert passes == [[1, 2, 3, 4, 5] if shot.keyframe else [1, 1, 2, 1, 2] for shot in shots]


@pytest.mark.parametrize(
    ("ladder", "chains"),
    [
        ((1, 2, 2, 4, 6), "1 23 45"),
        ((1, 2, 2, 4, 1), "1 23 45"),
        ((1, 2, 2, 3), "1 234"),
        ((1, 1, 2), "12 3"),
    ],
)
def test_a_layer_starts_a_chain_only_with_the_slots_to_beat_the_one_below(ladder, chains):
    marks = (f"{' ' * (not joins)}{layer}" for layer, joins in enumerate(touches_up(ladder), 1))
    assert "".join(marks).strip() == chains


def test_each_slot_of_a_thinned_layer_buys_picture():
    layers, pattern = (*SMALL_LAYERS[:2], Layer(0.7, 3)), Pattern(picture_size(SMALL_LAYERS))
    qualities = []
    for count, slots in ((2, 1), (3, 1), (3, 2), (3, 3)):
        with closing(open_studio(SLOW_RADIO, layers, None, replay=False)) as studio:
            frames = decode([studio.shoot(tick, (1, 2, slots)).layers[:count] for tick in range(60)])
        qualities.append(np.mean([psnr(frames[tick], pattern.draw(tick)) for tick in range(30, 60, 3)]))
    assert min(np.diff(qualities)) > 0.1


@pytest.mark.parametrize("replay", [False, True])
def test_the_base_shows_a_fine_grid_that_a_quick_keyframe_cannot_hold(replay, tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    monkeypatch.setattr("lanterncast.video.encoding.clip.CLIP_SECONDS", 1)
    rows, columns = np.mgrid[:360, :640]
    grid = np.full((540, 640), 128, np.uint8)
    grid[:360] = np.where(((rows + columns // 160) % 37 < 2) | ((columns + rows // 160) % 37 < 2), 200, 40)
    monkeypatch.setattr(Pattern, "draw", lambda *_: grid)
    prepare_studio(SLOW_RADIO, SMALL_LAYERS, None, replay)
    shots = shoot(SLOW_RADIO, SMALL_LAYERS, range(75), replay=replay)[60:]
    assert [shot.keyframe for shot in shots] == [True] + [False] * 14
    assert min(psnr(frame, grid) for frame in decode([shot.layers[:1] for shot in shots])) > 28


@pytest.mark.parametrize("codec", ["vp9", "libvpx-vp9"])
@pytest.mark.parametrize("fall", [1, 7, 20])
@pytest.mark.parametrize(("high", "low"), [(3, 2), (3, 1), (2, 1)])
@pytest.mark.parametrize("ladder", [(1, 2, 4), (1, 2, 2)])
@pytest.mark.parametrize("added_bytes", [(0, 0), ADDED_BYTES], ids=["bare", "signed"])
def test_a_viewer_who_falls_at_any_picture_sees_about_as_much_as_one_who_had_no_more(
    request, codec, fall, high, low, ladder, added_bytes
):
    if (fall, high, low, ladder, added_bytes) == (1, 3, 2, (1, 2, 2), ADDED_BYTES):
        request.applymarker(pytest.mark.xfail(strict=True, raises=AssertionError, reason="Z1620"))
    clip, pattern = small_clip(ladder, added_bytes) * 2, Pattern(picture_size(SMALL_LAYERS))
    fallen = decode([layers[: high if tick < fall else low] for tick, layers in enumerate(clip)], codec)
    steady = decode([layers[:low] for layers in clip])
    assert [read_tick(luma(frame)) for frame in fallen[:30]] == list(range(30))
    for tick in range(fall, 30):
        assert psnr(fallen[tick], pattern.draw(tick)) > psnr(steady[tick], pattern.draw(tick)) - 2
    assert all(np.array_equal(luma(fallen[tick]), luma(steady[tick])) for tick in range(30, 60))


@pytest.mark.parametrize("layers", [SMALL_LAYERS, (Layer(0.3, 3),), (Layer(0.2, 2), Layer(0.4, 2))])
def test_the_encoder_fills_most_of_each_layers_slots(layers):
    shots = shoot(SLOW_RADIO, layers, range(90))
    sent = as_sent((shot.keyframe, shot.layers) for shot in shots)
    for index, layer in enumerate(layers):
        share = sum(len(each[index]) for each in sent) / 3 / budget_bytes_per_s(SLOW_RADIO, layer)
        assert 0.8 <= share <= 0.9
    assert read_tick(luma(decode([shot.layers for shot in shots])[-1])) == 89


@pytest.mark.parametrize("count", [3, 5])
def test_a_hurried_encoder_fills_them_too(count):
    radio, layers = Radio(), DEFAULT_LAYERS[:count]
    with closing(open_studio(radio, layers, None, replay=False)) as studio:
        shots = [studio.shoot(tick, behind=REPEAT_PICTURES_BEHIND) for tick in range(150)]
    for index, layer in enumerate(layers):
        share = sum(len(shot.layers[index]) for shot in shots) / 5 / budget_bytes_per_s(radio, layer)
        assert 0.8 <= share <= 0.9


@pytest.mark.parametrize("codec", ["vp9", "libvpx-vp9"])
@pytest.mark.parametrize("layers", [SMALL_LAYERS, SMALL_LAYERS[:1]])
def test_a_hurried_encoder_repeats_every_other_picture_at_every_layer_count(codec, layers):
    with closing(open_studio(SLOW_RADIO, layers, None, replay=False)) as studio:
        shots = [studio.shoot(tick, behind=REPEAT_PICTURES_BEHIND) for tick in range(10)]
    for count in range(1, len(layers) + 1):
        frames = decode([shot.layers[:count] for shot in shots], codec)
        assert [read_tick(luma(frame)) for frame in frames] == [0, 0, 2, 2, 4, 4, 6, 6, 8, 8]
        assert {(frame.width, frame.height) for frame in frames} == {picture_size(layers)}


@pytest.mark.parametrize("layers", [SMALL_LAYERS, SMALL_LAYERS[:1]])
def test_slides_keep_every_layer_though_each_is_refined_until_the_next_keyframe(layers):
    size, packetizer = picture_size(layers), Packetizer(SLOW_RADIO, layers, 0)
    slides, waits = [Pattern(size).draw(0), slate(size, 0), Pattern(size).draw(999)], []
    with closing(Encoder(SLOW_RADIO, layers)) as encoder:
        for tick in range(210):
            coded = encode(encoder, slides[tick // 70], tick, layers)
            packetizer.add(EncodedPicture(tick, tick * 10 // 3, tick % 30 == 0, coded))
            for frame in range(tick * 10 // 3, (tick + 1) * 10 // 3):
                packetizer.take(frame)
                waits += [(row.layer, frame - row.frame) for row in packetizer.rows[len(waits) :]]
    assert [row.picture for row in packetizer.rows if row.layer == len(layers)][:200] == list(range(200))
    assert max(frames for _, frames in waits) <= 32


@pytest.mark.parametrize("grain", [1, 2, 10])
def test_sudden_noise_does_not_break_the_base_layer(grain):
    layers, random = SMALL_LAYERS[:2], np.random.default_rng(0)
    pattern, packetizer = Pattern(Size(320, 180)), Packetizer(SLOW_RADIO, layers, 0)
    delays, number = [], 0
    with closing(Encoder(SLOW_RADIO, layers)) as encoder:
        for frame in range(500):
            if frame * 3 // 10 == number:
                noise = random.choice(np.uint8([16, 235]), (270 // grain, 320 // grain))
                picture = noise.repeat(grain, 0).repeat(grain, 1) if number > 25 else pattern.draw(number)
                coded = encode(encoder, picture, number, layers)
                packetizer.add(EncodedPicture(number, frame, number % 30 == 0, coded))
                number += 1
            packetizer.take(frame)
            delays += [(row.picture, frame - row.frame) for row in packetizer.rows if row.layer == 1]
            packetizer.rows.clear()
    assert [picture for picture, _ in delays[:130]] == list(range(130))
    assert max(delay for _, delay in delays) <= 55


def test_webm_joined_in_mid_stream_has_the_pictures_and_the_sound_in_step():
    start = 9000
    pictures = [slices.playable(layers) for layers in small_clip()]
    blocks = [webm.blocks(p._replace(tick=start + p.tick), p.tick == 0, 300_000) for p in pictures]
    clusters = [webm.cluster(300_000), *blocks]
    with av.open(io.BytesIO(webm.header(Size(640, 360), has_sound=True) + b"".join(clusters))) as file:
        frames = list(file.decode())
    video = [frame for frame in frames if isinstance(frame, av.VideoFrame)]
    sound = [frame for frame in frames if isinstance(frame, av.AudioFrame)]
    assert [read_tick(luma(frame)) for frame in video] == list(range(30))
    assert [frame.time for frame in video] == pytest.approx(
        [300 + tick / 30 for tick in range(30)], abs=0.001
    )
    assert [frame.time for frame in sound[:50]] == pytest.approx(
        [300 + at / 50 for at in range(50)], abs=0.001
    )
    assert loudest_hz(np.concatenate([frame.to_ndarray()[0] for frame in sound])) == TONE_HZ


def test_a_replay_decodes_wherever_it_starts_or_skips_and_is_encoded_once(tmp_path, monkeypatch, caplog):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    caplog.set_level("INFO", "lanterncast")
    video = write_video(tmp_path / "clip.mp4", seconds=2, sound_from_s=0)
    prepare_studio(SLOW_RADIO, SMALL_LAYERS[:2], video, replay=True)
    ticks = [*range(7, 20), *range(23, 70), *range(200, 215)]
    shots = shoot(SLOW_RADIO, SMALL_LAYERS[:2], ticks, video, replay=True)
    assert caplog.text.count("encoding 2 s") == 1
    assert [tick for tick, shot in zip(ticks, shots, strict=True) if shot.keyframe] == [
        7, 15, 30, 45, 60, 200, 210
    ]  # fmt: skip
    assert [slices.playable(shot.layers).tick for shot in shots] == ticks
    assert len(decode([shot.layers for shot in shots])) == len(ticks)

    (clip,) = tmp_path.rglob("master")
    clip.write_bytes(clip.read_bytes()[:1000])
    assert shoot(SLOW_RADIO, SMALL_LAYERS[:2], [0], video, replay=True)[0].keyframe
    assert caplog.text.count("encoding 2 s") == 2


def test_a_mesh_that_vp9_cannot_fill_is_refused():
    with pytest.raises(UserError, match="6 layers, but the VP9 encoder makes at most 5"):
        prepare_studio(Radio(), [Layer(mbps, 1) for mbps in range(1, 7)], None, replay=False)
    with pytest.raises(UserError, match="layer 1's slots carry 7 kbps"):
        prepare_studio(Radio(frame_ms=100, slot_bytes=128), [Layer(0.007, 1)], None, replay=False)


@pytest.mark.parametrize("codec", ["vp9", "libvpx-vp9"])
@pytest.mark.parametrize("size", [Size(640, 360), Size(320, 180), Size(160, 90)])
def test_decoders_see_exactly_what_the_encoder_predicts_from_even_when_it_tries_again(codec, size):
    mbps = size.height**2 / 180_000
    layers = [Layer(mbps / 7, 1), Layer(mbps * 3 / 7, 2), Layer(mbps, 4)]
    random = np.random.default_rng(0)
    pictures = [Pattern(size).draw(0)] * 12 + [
        random.integers(16, 235, (size.height * 3 // 2, size.width), np.uint8) for _ in range(6)
    ]
    with closing(Encoder(SLOW_RADIO, layers)) as encoder:
        jobs = [
            Job(picture, tick % 15 == 0, 15 - tick % 15, (1, 2, 4)) for tick, picture in enumerate(pictures)
        ]
        coded = [[layer.result() for layer in layers] for layers in list(map(encoder.encode, jobs))]
    assert coded[12][0].coarseness > coded[11][0].coarseness + COARSER_STEPS
    packed = [
        [slices.pack_base(0, [], base.data), *(layer.data for layer in upper)] for base, *upper in coded
    ]
    for count in (1, 2, 3):
        for frame, layers in zip(decode([layers[:count] for layers in packed], codec), coded, strict=True):
            assert np.array_equal(frame.to_ndarray(), layers[count - 1].decoded)


def test_a_replay_has_a_keyframe_each_half_second_only_for_a_while_after_a_request(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    with closing(open_studio(SLOW_RADIO, SMALL_LAYERS[:2], None, replay=True)) as studio:
        studio.request_keyframe(KeyframeRequest(65, urgent=False))
        shots = [studio.shoot(tick) for tick in range(150)]
    assert [tick for tick, shot in enumerate(shots) if shot.keyframe] == [0, 15, 30, 60, 75, 90, 105, 120]
    assert [read_tick(luma(frame)) for frame in decode([shot.layers for shot in shots])] == list(range(150))


@pytest.mark.parametrize("replay", [False, True])
def test_an_urgent_keyframe_comes_at_once_and_is_quick_to_send(replay, tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    with closing(open_studio(SLOW_RADIO, SMALL_LAYERS, None, replay)) as studio:
        for tick in range(91):
            if asked := tick in (45, 68, 90):
                studio.request_keyframe(KeyframeRequest(tick, urgent=True))
            shot = studio.shoot(tick)
            if asked:
                assert shot.keyframe
                for data, layer in zip(shot.layers, SMALL_LAYERS, strict=True):
                    assert len(data) / budget_bytes_per_s(SLOW_RADIO, layer) < 0.14


def test_a_keyframe_that_someone_waits_for_does_not_wait_for_its_draft(monkeypatch):
    drafts = []
    monkeypatch.setattr("lanterncast.video.encoding.studio.CAREFUL_CORES", 1)
    monkeypatch.setattr(Encoder, "draft", lambda *_: drafts.append(Future()) or drafts[-1])
    with closing(open_studio(SLOW_RADIO, SMALL_LAYERS[:1], None, replay=False)) as studio:
        studio.request_keyframe(KeyframeRequest(12, urgent=True))
        assert [tick for tick in range(13) if studio.shoot(tick).keyframe] == [0, 12]
    assert [draft.cancelled() for draft in drafts] == [True]


def test_a_base_layer_with_a_full_queue_still_shows_every_picture():
    assert [read_tick(luma(frame)) for frame in decode([layers[:1] for layers in small_clip()])] == [
        *range(30)
    ]
