"""A channel that delays and loses packets, and hands each layer on in order as a radio does."""

from collections import defaultdict

from lanterncast.model.mesh import DEFAULT_LAYERS, Radio
from lanterncast.video.encoding.synthetic import SyntheticSource
from lanterncast.video.stream.packets import Packetizer
from lanterncast.video.stream.picture import DELAY_S, EncodedPicture
from lanterncast.video.stream.reassembly import Reassembler


class Channel:
    """A head-end and one relay. `fate(frame, layer)` is a packet's delay, or None to lose it.

    Every picture that is handed over must be the one that was made, decodable, and in time.
    """

    def __init__(self, radio=None, layers=DEFAULT_LAYERS, first_frame=0, nap_frames=1, delay_s=DELAY_S):
        self.radio, self.layers, self.frame = radio or Radio(), layers, first_frame
        self.restart_head_end()
        self.relay = Reassembler(self.radio, len(layers), delay_s, nap_frames, nap_frames)
        self.relay.on_picture = self._check
        if not first_frame:
            self.relay.playout.launch()
        self.made, self.got, self.packets, self.due, self.arrived = {}, [], [], {}, {}
        self._nap_frames, self._delay_frames = nap_frames, self.radio.frames(delay_s)
        self._in_flight, self._last_arrival = defaultdict(list), defaultdict(int)

    def restart_head_end(self):
        self.source = SyntheticSource(self.radio, self.layers, self.frame, seed=1)
        self.packetizer = Packetizer(self.radio, self.layers, self.frame)

    def run(self, frames, fate=lambda frame, layer: 5, paused=False):
        for frame in range(self.frame, self.frame + frames):
            self.frame = frame
            for picture in self.source.pictures(frame):
                self.made[picture.number] = picture
                self.packetizer.add(picture)
            for layer, seq, payload in self.packetizer.take(frame):
                self.packets.append((frame, layer, seq, payload))
                if (delay := fate(frame, layer)) is not None:
                    self._last_arrival[layer] = max(self._last_arrival[layer], frame + delay)
                    self._in_flight[self._last_arrival[layer]].append((layer, seq, payload))
            for layer, seq, payload in self._in_flight.pop(frame, ()):
                self.arrived[layer, seq] = frame
                self.relay.push(layer, seq, payload)
            if frame % self._nap_frames == 0 and not paused:
                self.relay.poll(frame)
        self.frame += 1
        return self

    @property
    def levels(self):
        return [layers for _, layers, _ in self.relay.served]

    @property
    def changes(self):
        """The frames from which `levels` count."""
        return [frame for frame, *_ in self.relay.served]

    def _check(self, whole):
        picture = EncodedPicture(whole.number, whole.frame, whole.keyframe, whole.layers())
        made = self.made[picture.number]
        assert picture.layers and picture == made._replace(layers=made.layers[: len(picture.layers)])
        due = self.due[picture.number] = self.relay.playout.due(picture.frame)
        assert self.frame <= due <= picture.frame + self._delay_frames
        assert not self.got or picture.number > self.got[-1].number
        if not picture.keyframe:
            assert picture.number == self.got[-1].number + 1
            assert len(picture.layers) <= len(self.got[-1].layers)
        self.got.append(picture)
