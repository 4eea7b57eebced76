"""The sound that travels inside the base layer."""

import av
import numpy as np

from lanterncast.model.mesh import Layer, Radio
from lanterncast.video.sources.media import SAMPLES_PER_TICK, Sound, silence
from lanterncast.video.stream import slices
from lanterncast.video.stream.picture import TARGET_SHARE, budget_bytes_per_s

SOUND_SHARE = 0.1
SOUND_KBPS = (6, 64)
"""The least and the most."""

_PACKET_SAMPLES = slices.SAMPLES_PER_S * slices.SOUND_PACKET_MS // 1000


class SoundEncoder:
    """Opus at a constant rate, cut along air time so that a packet's time follows from its tick."""

    def __init__(self, radio: Radio, base: Layer) -> None:
        kbps = int(np.clip(budget_bytes_per_s(radio, base) / 125 * TARGET_SHARE * SOUND_SHARE, *SOUND_KBPS))
        self._codec = av.CodecContext.create("libopus", "w")
        self._codec.format, self._codec.layout = av.AudioFormat("s16"), av.AudioLayout("stereo")
        self._codec.sample_rate, self._codec.bit_rate = slices.SAMPLES_PER_S, kbps * 1000
        self._codec.options = {"vbr": "off", "frame_duration": str(slices.SOUND_PACKET_MS)}
        self._codec.open()
        self.bytes_per_s = (kbps + 1) * 125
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
