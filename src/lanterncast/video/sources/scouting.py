"""Looking ahead in a film with a second container, for what the first has yet to reach.

An encoder that looks ahead gives a slide so late that it is stored minutes behind its narration.

Invariant: each picture's packet goes to the decoder once and in order, whichever container came to it first.
"""

import math
from collections import deque
from collections.abc import Iterator, Sequence
from contextlib import suppress
from functools import partial
from itertools import dropwhile, islice
from typing import Any

import av
from av.container import InputContainer
from av.stream import Stream

from lanterncast.video.sources import reopening
from lanterncast.video.sources.choosing import choose, read_only
from lanterncast.video.sources.decoding import DECODER_THREADS, Decoded, PictureDecoder
from lanterncast.video.sources.fitting import alpha_of
from lanterncast.video.sources.inlets import Packets, packets
from lanterncast.video.sources.seeking import Start, packets_from
from lanterncast.video.sources.splices import seeks_by_byte
from lanterncast.video.sources.timeline import MAX_STEP_BACK_S

ALPHA_PLACES, ALPHA_PICTURES, ALPHA_BYTES = 8, 300, 2**23
"""Alpha is looked for at so many places, and in so much of the beginning."""

_FAILURES = (av.FFmpegError, OSError, ValueError)


class Scout:
    """Stands between the first container's pictures and their decoder."""

    def __init__(self, container: InputContainer, start: Start, decoder: PictureDecoder) -> None:
        self._first, self._start, self._decoder = container, start, decoder
        self._second: InputContainer | None = None
        self._ahead: Packets | None = None
        self._last: av.Packet[Any] | None = None
        """The last that the decoder was given."""
        self._lead = 0
        """How many it has been given that the first container has not reached."""
        self._early: deque[Decoded] = deque()
        self._shown_s = -math.inf

    def decode(self, packet: "av.Packet[Any]") -> Iterator[Decoded]:
        """The first container's next."""
        if self._lead and packet.size:
            self._lead -= 1
        else:
            self._ahead, self._lead = None, 0
            self._feed(packet)
        while self._early and not self._lead:
            yield self._take()

    def due(self, sound_s: float, is_missed: bool) -> Iterator[Decoded]:
        """The pictures that the sound has reached. The next is looked for if it is missed, or was before."""
        while self._early or ((is_missed or self._lead) and self._look_ahead()):
            if self._early:
                stamp_s = sound_s if (time_s := self._early[0].frame.time) is None else time_s
                is_near = abs(stamp_s - sound_s) < MAX_STEP_BACK_S
                if not (is_near or self._shown_s - MAX_STEP_BACK_S <= stamp_s <= sound_s):
                    return
                yield self._take()

    def rest(self) -> Iterator[Decoded]:
        """At the first container's end."""
        while self._early or self._look_ahead():
            if self._early:
                yield self._take()

    def close(self) -> None:
        if self._second:
            self._second.close()

    def _take(self) -> Decoded:
        self._shown_s = self._early[0].frame.time or 0
        return self._early.popleft()

    def _feed(self, packet: "av.Packet[Any]") -> None:
        self._last = packet
        self._early += self._decoder.decode(packet)

    def _look_ahead(self) -> bool:
        if self._last is not None and not self._last.size:
            return False
        self._ahead = self._ahead or self._pictures_after(self._last)
        if (packet := next(self._ahead, None)) is not None:
            self._lead += bool(packet.size)
            self._feed(packet)
        return packet is not None

    def _pictures_after(self, last: "av.Packet[Any] | None") -> Packets:
        with suppress(*_FAILURES):
            second = self._second = self._second or reopening.again(self._first)
            read_only(second, videos := choose(second).videos)
            if last is None:
                yield from packets_from(second, videos, self._start, partial(packets, second))
                return
            with suppress(av.FFmpegError):  # It can still read on to there.
                if seeks_by_byte(second):
                    second.seek(last.pos or 0, unsupported_byte_offset=True)
                else:
                    second.seek(last.dts or last.pts or 0, stream=videos[0])
            read = dropwhile(
                lambda each: (each.pos, each.pts) != (last.pos, last.pts), packets(second, videos)
            )
            yield from islice(read, 1, None)


def uses_alpha(container: InputContainer) -> bool:
    """Whether some picture of the film is not wholly transparent."""
    with suppress(*_FAILURES), reopening.again(container) as second:
        videos = choose(second).videos
        decoder = PictureDecoder(videos[0])
        for packet in _samples(second, videos):
            alphas = (alpha_of(picture.frame) for picture in decoder.decode(packet))
            if any(alpha is not None and alpha.any() for alpha in alphas):
                return True
    return False


def _samples(container: InputContainer, videos: Sequence[Stream]) -> Packets:
    read_bytes = 0
    for packet in islice(packets(container, videos), ALPHA_PICTURES):
        yield packet
        if not packet.size:
            return
        if (read_bytes := read_bytes + packet.size) > ALPHA_BYTES:
            break
    for place in range(1, ALPHA_PLACES):
        container.seek((container.start_time or 0) + (container.duration or 0) * place // ALPHA_PLACES)
        yield from islice(packets(container, videos), DECODER_THREADS)
