"""MPEG-TS whose table gives a track another codec, which a container that is open never learns.

It shows as a track that worked, and whose packets now give nothing. Another container then looks.
"""

from bisect import bisect_left
from collections import deque
from collections.abc import Callable
from contextlib import ExitStack, suppress
from functools import partial

import av
from av.container import InputContainer
from av.stream import Stream

from lanterncast.video.sources import reopening
from lanterncast.video.sources.choosing import choose, is_sound
from lanterncast.video.sources.inlets import Packets, packets

BARREN_PACKETS = 24
"""More in a row than a decoder holds back."""
REMEMBERED_PACKETS = 300
STUDIED_S = 0.1


def with_new_codecs(read: Packets, barren: Callable[[bool], int], stack: ExitStack) -> Packets:
    """`barren` counts the last packets that gave nothing, of the sound or else of the picture. New containers
    are closed with the stack."""
    places = _no_places()
    while (packet := next(read, None)) is not None:
        kind, stream = is_sound(packet), packet.stream
        places[kind].append(packet.pos or places[kind][-1])
        yield packet
        if barren(kind) != BARREN_PACKETS or not (
            stream and isinstance(old := stream.container, InputContainer)
        ):
            continue
        if not reopening.can_go_back(old):
            raise reopening.NewTracksError
        if (byte := _changed_at(old, stream, places[kind])) is not None:
            new = stack.enter_context(reopening.onward(old, stream, byte, STUDIED_S))
            read, other, places = packets(new, choose(new).streams), places[not kind], _no_places()
            if barren(not kind) < BARREN_PACKETS / 2:
                read = _without_given(read, not kind, other[-1] - byte, other.count(other[-1]))


def _no_places() -> dict[bool, deque[int]]:
    """For each track, the bytes at which its last packets were stored. Several may share one."""
    return {kind: deque([0], REMEMBERED_PACKETS) for kind in (False, True)}


def _without_given(read: Packets, kind: bool, byte: int, count: int) -> Packets:
    """That track has been given up to that byte, and so many packets from there."""
    at = -1
    for packet in read:
        if count and is_sound(packet) == kind and packet.size:
            at = packet.pos or at
            is_given = at <= byte
            count = count - (at == byte) if is_given else 0
            if is_given:
                continue
        yield packet


def _changed_at(container: InputContainer, stream: Stream, places: deque[int]) -> int | None:
    """The first of those bytes from which the track has another codec."""
    differs = partial(_differs, container, stream)
    kept = [byte for byte in places if byte > places[-1] - reopening.KEPT_BYTES / 2]
    return kept[bisect_left(kept, True, key=differs, hi=len(kept) - 1)] if differs(kept[-1]) else None


def _differs(container: InputContainer, stream: Stream, byte: int) -> bool:
    with suppress(av.FFmpegError, OSError, ValueError), reopening.onward(container, stream, byte, 0) as new:
        codecs = [_codec(each) for each in choose(new).streams if each.type == stream.type]
        return bool(codecs) and _codec(stream) not in codecs
    return False


def _codec(stream: Stream) -> str | None:
    return stream.codec_context.name if stream.codec_context else None
