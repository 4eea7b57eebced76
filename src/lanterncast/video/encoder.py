"""Moments into layers that fit their slots.

libvpx holds each layer to its rate as far as its coarsest quantizer allows. Noise needs more than that, so
the encoder fades a picture's fine detail when it looks like noise, or while some layer's backlog is growing.
"""

import os
from collections.abc import Sequence

import av
import numpy as np

from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Layer, Radio
from lanterncast.video import slices, vp9
from lanterncast.video.bursts import QuantizerFloors, Values
from lanterncast.video.libvpx import Vp9Encoder
from lanterncast.video.media import SAMPLES_PER_TICK, Moment, Sound, silence
from lanterncast.video.packets import BUSY_SLOTS, OF_SLOTS
from lanterncast.video.pattern import Picture
from lanterncast.video.picture import PICTURES_PER_S, TARGET_SHARE, budget_bytes_per_s
from lanterncast.video.sizes import Size, check_layers, layer_sizes

MAX_THREADS = 4
KEYFRAME_TRIES = 3
MIN_LAYER_KBPS = 40
SOUND_SHARE = 0.1
SOUND_KBPS = (6, 64)
"""The least and the most."""
CROWDED_S, CLEAR_S = 0.27, 0.15
"""Backlogs above which detail fades, and below which it returns."""
MAX_OWED_S, MAX_BOOST = 0.4, 0.06
"""The boost keeps a layer under the share of its slots that may be busy."""
CUT_LEVELS = 3
"""How far the mean change between two pictures must leap, in grey levels, to count as a cut."""
MAX_NOVELTY = 25
"""In grey levels. Camera pictures stay well below it; noise is faded down to it before it can do harm."""

_PACKET_SAMPLES = slices.SAMPLES_PER_S * slices.SOUND_PACKET_MS // 1000


def check_encodable(radio: Radio, layers: Sequence[Layer]) -> None:
    check_layers(layers)
    for number, layer in enumerate(layers, 1):
        if (kbps := budget_bytes_per_s(radio, layer) / 125) < MIN_LAYER_KBPS:
            raise UserError(
                f"layer {number}'s slots carry {kbps:.0f} kbps; video needs {MIN_LAYER_KBPS} or more"
            )


class Encoder:
    def __init__(self, radio: Radio, layers: Sequence[Layer], has_sound: bool) -> None:
        check_encodable(radio, layers)
        self._sizes = layer_sizes(layers)
        self._budgets = np.array([budget_bytes_per_s(radio, layer) for layer in layers])
        self._backlogs_s = np.zeros(len(layers))
        self._floors = QuantizerFloors(len(layers))
        self._detail = 1.0
        self._ticks = 1
        self._change = 0.0
        self._sample = np.zeros((1, 1), np.int16)
        kbps = [round(budget * TARGET_SHARE / 125) for budget in self._budgets]
        self._sound = None
        if has_sound:
            sound_kbps = int(np.clip(kbps[0] * SOUND_SHARE, *SOUND_KBPS))
            self._sound = _SoundEncoder(sound_kbps)
            kbps[0] -= sound_kbps + 1
        kbps[0] -= 2  # what `slices` adds
        self._kbps = np.array(kbps)
        self._owed_s = np.zeros(len(layers))
        self._vp9 = Vp9Encoder(self._sizes, kbps, min(MAX_THREADS, len(os.sched_getaffinity(0))))

    def encode(self, moment: Moment, tick: int, keyframe: bool) -> list[bytes]:
        picture = moment.picture
        self._look_ahead(picture)
        if self._detail < 1:
            picture = _faded(picture, self._sizes[-1], self._detail)
        for _ in range(KEYFRAME_TRIES if keyframe else 1):  # a keyframe forgets all, so it can be made again
            self._vp9.set_floors(self._floors.floors(keyframe))
            frames = vp9.split_superframe(self._vp9.encode(picture, keyframe, self._ticks))
            self._floors.learn(keyframe, self._vp9.quantizers(), self._airtimes_s(frames))
            if self._airtimes_s(frames).max() <= CROWDED_S:
                break
        if vp9.is_key_frame(frames[0]) != keyframe:
            raise RuntimeError("libvpx did not keep to the keyframe schedule")
        if not keyframe:  # which has a size of its own, and leaves a repeated picture's bytes to the next
            self._ticks = 1
        layers = [
            slices.pack_layer(frame, size.width) for frame, size in zip(frames, self._sizes, strict=True)
        ]
        return self._finish(layers, moment.sound, tick, keyframe)

    def repeat(self, moment: Moment, tick: int) -> list[bytes]:
        """The last picture again, with this moment's sound. It takes no time; the next one gets its bytes."""
        self._ticks += 1
        self._floors.repeat()
        layers = [slices.pack_repeat(layer) for layer in range(1, len(self._sizes) + 1)]
        return self._finish(layers, moment.sound, tick, keyframe=False)

    def close(self) -> None:
        self._vp9.close()

    def _finish(self, layers: list[bytes], sound: Sound | None, tick: int, keyframe: bool) -> list[bytes]:
        layers[0] = slices.pack_base(tick, self._sound.encode(sound, tick) if self._sound else [], layers[0])
        self._follow_backlogs(layers, keyframe)
        self._follow_shares(layers, tick)
        return layers

    def _airtimes_s(self, layers: list[bytes]) -> Values:
        return np.asarray([len(layer) for layer in layers] / self._budgets * OF_SLOTS / BUSY_SLOTS)

    def _look_ahead(self, picture: Picture) -> None:
        """Spots cuts, and noise: what neither a pixel's neighbour nor the last picture predicts."""
        step = self._sizes[-1].width // self._sizes[0].width
        sample = picture[: self._sizes[-1].height : 4 * step, ::step].astype(np.int16)
        change = float(np.abs(sample - self._sample).mean())
        if change > CUT_LEVELS + 2 * self._change:
            self._floors.cut(change)
        self._sample, self._change = sample, max(change, 0.8 * self._change)
        novelty = min(change, float(np.abs(np.diff(sample)).mean()))
        self._detail = min(self._detail, MAX_NOVELTY / max(novelty, 1))

    def _follow_shares(self, layers: list[bytes], tick: int) -> None:
        """libvpx soon forgets what it left unspent, so a layer that is owed bytes is given a higher rate."""
        spent_s = [len(layer) for layer in layers] / self._budgets / TARGET_SHARE
        self._owed_s = np.clip(self._owed_s + 1 / PICTURES_PER_S - spent_s, 0, MAX_OWED_S)
        if tick % PICTURES_PER_S == PICTURES_PER_S - 1:
            self._vp9.set_rates(
                np.rint(self._kbps * (1 + self._owed_s / MAX_OWED_S * MAX_BOOST)).astype(int).tolist()
            )

    def _follow_backlogs(self, layers: list[bytes], keyframe: bool) -> None:
        airtimes_s = self._airtimes_s(layers)
        self._backlogs_s = np.clip(self._backlogs_s - 1 / PICTURES_PER_S, 0, 2 * CROWDED_S) + airtimes_s
        self._floors.hold(self._backlogs_s > CLEAR_S)
        excess = (airtimes_s * PICTURES_PER_S)[self._backlogs_s > CROWDED_S].max(initial=0)
        if excess > 1 and not keyframe:
            self._detail = max(self._detail * max(0.85 / excess**0.5, 0.4), 0.02)
        elif self._backlogs_s.max() < CLEAR_S:
            self._detail = min(self._detail * 1.04, 1)


def _faded(picture: Picture, size: Size, detail: float) -> Picture:
    """Part of the way from a heavy blur to the picture itself."""
    frame = av.VideoFrame.from_ndarray(picture, "yuv420p")
    blur = frame.reformat(8, 4, interpolation="AREA").reformat(*size).to_ndarray().astype(np.int16)
    return (blur + ((picture - blur) * np.int16(detail * 128) >> 7)).astype(np.uint8)


class _SoundEncoder:
    """Opus at a constant rate, cut along air time so that a packet's time follows from its tick."""

    def __init__(self, kbps: int) -> None:
        self._codec = av.CodecContext.create("libopus", "w")
        self._codec.format, self._codec.layout = av.AudioFormat("s16"), av.AudioLayout("stereo")
        self._codec.sample_rate, self._codec.bit_rate = slices.SAMPLES_PER_S, kbps * 1000
        self._codec.options = {"vbr": "off", "frame_duration": str(slices.SOUND_PACKET_MS)}
        self._codec.open()
        self._next_tick = -1
        self._samples = silence(0)

    def encode(self, sound: Sound | None, tick: int) -> list[bytes]:
        if tick != self._next_tick:
            self._samples = silence(tick * SAMPLES_PER_TICK % _PACKET_SAMPLES)
        self._next_tick = tick + 1
        self._samples = np.concatenate([self._samples, silence() if sound is None else sound])
        packets: list[bytes] = []
        while len(self._samples) >= _PACKET_SAMPLES:
            part, self._samples = np.split(self._samples, [_PACKET_SAMPLES])
            frame = av.AudioFrame.from_ndarray(part.reshape(1, -1), "s16", "stereo")
            frame.sample_rate = slices.SAMPLES_PER_S
            packets += map(bytes, self._codec.encode(frame))
        return packets
