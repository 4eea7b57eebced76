"""A picture or sound that begins after its stream has, and that nothing announced.

Invariant: the track that was playing goes on in the new container with no packet twice, and with none left
out if the two containers overlap.
"""

from collections import deque
from collections.abc import Callable
from contextlib import ExitStack, suppress
from itertools import chain, islice, takewhile
from typing import Any

import av
from av.container import InputContainer
from av.stream import Stream

from lanterncast.video.sources import reopening
from lanterncast.video.sources.choosing import choose, is_sound
from lanterncast.video.sources.inlets import Packets, packets

STUDIED_S = (0, 0.1, 1)
"""How much a new container reads in search of tracks, at each try. A live feed waits meanwhile."""
REMEMBERED_PACKETS = 2000
"""More than an HLS segment has."""
MEETING_PACKETS = 30
"""So far the old container is read on, in search of the new one's first packet."""

_Key = tuple[int | None, int]


def with_late_track(
    read: Packets, container: InputContainer, stack: ExitStack, note: Callable[[str], None], may_hang_up: bool
) -> Packets:
    """The packets are those of the container's only track. The new container is closed with the stack.
    A camera may take only one client, so if it `may_hang_up`, the first connection then makes way."""
    given: deque[_Key] = deque(maxlen=REMEMBERED_PACKETS)
    known, byte = len(container.streams), 0
    for packet in read:
        yield packet
        given.append(_key(packet))
        if packet.size and packet.stream and reopening.has_more_streams(container, known):
            if new := _with_both(container, packet.stream, byte, stack):
                yield from _joined(read, new, is_sound(packet), given)
                return
            if may_hang_up and not reopening.can_go_back(container):
                raise reopening.NewTracksError
            note("a track that began late is left out")
            while reopening.has_more_streams(container, known):
                known += 1
        byte = packet.pos or byte


def _with_both(container: InputContainer, stream: Stream, byte: int, stack: ExitStack) -> Packets | None:
    with suppress(av.FFmpegError, OSError, ValueError):
        for studied_s in STUDIED_S:
            choice = choose(new := stack.enter_context(reopening.onward(container, stream, byte, studied_s)))
            if choice.videos and choice.audios:
                return packets(new, choice.streams)
            new.close()
    return None


def _joined(old: Packets, new: Packets, is_sound_old: bool, given: deque[_Key]) -> Packets:
    opening = []
    for first in new:
        opening.append(first)
        if is_sound(first) == is_sound_old:
            break
    is_repeat = _key(first) in given
    if not is_repeat:
        yield from takewhile(
            lambda each: each.size and _key(each) != _key(first), islice(old, MEETING_PACKETS)
        )
    for packet in chain(opening, new):
        if is_repeat and is_sound(packet) == is_sound_old and _key(packet) in given:
            is_repeat = _key(packet) != given[-1]
        else:
            yield packet


def _key(packet: "av.Packet[Any]") -> _Key:
    return packet.pts, packet.size
