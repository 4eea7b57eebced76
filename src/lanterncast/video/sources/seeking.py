"""Finding a place in a file, whether or not it has an index, a true stated length or timestamps."""

import contextlib
import math
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

import av
from av.container import InputContainer
from av.format import Flags
from av.stream import Stream
from av.video.stream import VideoStream

from lanterncast.video.sources.choosing import is_sound
from lanterncast.video.sources.inlets import Packets, packets, seconds
from lanterncast.video.sources.splices import Mark, may_be_spliced, on_one_clock, seeks_by_byte
from lanterncast.video.sources.timeline import MAX_SKEW_S

MOST_PICTURES_BACK = 960
"""How far before a place its keyframe is looked for. Decoding more would keep viewers waiting."""
MISSTATED_S = 0.25
"""A stated length that is nearer to the true one stands."""
SOUND_SEARCH_BYTES = 2**30
"""Matroska has no index of its sound, so finding that takes a read of the file up to there."""

Reader = Callable[[Sequence[Stream]], Packets]


class Start(NamedTuple):
    stamp_s: float = -math.inf
    marks: Sequence[Mark] = ()
    """If the file is spliced. The stamp is then the one at which it is played."""
    is_near: bool = False
    """The container begins so shortly before it that no seek is needed."""


def length_s(container: InputContainer, streams: Sequence[Stream], marks: Sequence[Mark]) -> float:
    """Of those streams. It decodes nothing, and reads only the file's end if it can find that."""
    start_s, stated_s = ((each or 0) / av.time_base for each in (container.start_time, container.duration))
    if marks:
        end_s: float | None = marks[-1].played_s
    elif _has_no_stamps(container):
        end_s = _end_s(_counted(packets(container, streams)))
    elif not stated_s:
        end_s = _end_s(packets(container, streams))
    elif may_be_spliced(container):  # FFmpeg has measured it by its end.
        return stated_s
    else:
        end_s = _last_end_s(container, streams, start_s + stated_s)
    true_s = stated_s if end_s is None else end_s - start_s
    return stated_s if stated_s and abs(true_s - stated_s) < MISSTATED_S else true_s


def _last_end_s(container: InputContainer, streams: Sequence[Stream], stated_end_s: float) -> float | None:
    """The index of a file that was cut short points past its end."""
    back_s = 1.0
    while back_s < 2 * stated_end_s + 2:
        with contextlib.suppress(av.FFmpegError):
            _seek(container, stated_end_s - back_s)
        if (end_s := _end_s(packets(container, streams))) is not None:
            return end_s
        back_s *= 2
    return None


def _end_s(read: Packets) -> float | None:
    """Damage ends a lap, too."""
    end_s = -math.inf
    with contextlib.suppress(av.FFmpegError):
        for each in read:
            if each.pts is not None:
                end_s = max(end_s, seconds(each, each.pts + (each.duration or 0)))
    return end_s if end_s > -math.inf else None


def packets_from(
    container: InputContainer, streams: Sequence[Stream], start: Start, reader: Reader
) -> Packets:
    """From a keyframe that is no later than the start, with the sound from there. If that sound is stored
    before the keyframe, only the sound is given. The pictures' streams come first."""
    start_s, sounds = start.stamp_s, [each for each in streams[1:] if each.type == "audio"]
    if start_s == -math.inf or start.is_near:
        return reader(streams)
    if _has_no_stamps(container):
        return _from_last_keyframe(_counted(reader(streams)), start_s)

    def from_before(back_s: float, read: Packets) -> Packets:
        if not start.marks:
            _seek(container, start_s - back_s)
            return read
        mark = next((m for m in reversed(start.marks) if m.played_s <= start_s - back_s), start.marks[0])
        container.seek(mark.byte, unsupported_byte_offset=True)
        return _from_last_keyframe(on_one_clock(read, mark.shift_s), start_s)

    # A seek in a file with no index lands on any packet, and pictures begin only at the next keyframe.
    back_s, first_s = 0.0, (container.start_time or 0) / av.time_base
    while _needs_more(from_before(back_s, packets(container, streams)), streams[0], start_s):
        if start_s - back_s < first_s:
            break
        back_s = 2 * back_s or 1
    if sounds and not start.marks and _lacks_sound(from_before(back_s, packets(container, streams)), start_s):
        with contextlib.suppress(av.FFmpegError):
            before = round((start_s - MAX_SKEW_S) / (sounds[0].time_base or 1))
            container.seek(before, stream=sounds[0])
            if _has_sound_at(packets(container, sounds), start_s):
                container.seek(before, stream=sounds[0])
                return reader(sounds)
    return from_before(back_s, reader(streams))


def _lacks_sound(read: Packets, start_s: float) -> bool:
    """Whether the sound of that time may be stored before these packets."""
    for packet in read:
        if (packet.pos or 0) > SOUND_SEARCH_BYTES:
            return False
        stamp_s = -math.inf if packet.pts is None else seconds(packet, packet.pts)
        if is_sound(packet) and packet.size:
            return stamp_s > start_s
        if stamp_s > start_s + MAX_SKEW_S:
            break
    return True


def _has_sound_at(read: Packets, start_s: float) -> bool:
    stamps_s = (seconds(packet, packet.pts) for packet in read if packet.pts is not None)
    return next((each for each in stamps_s if each >= start_s), math.inf) < start_s + MAX_SKEW_S


def _seek(container: InputContainer, stamp_s: float) -> None:
    """MPEG-TS goes by the times of decoding, which begin before its start, where FLV refuses to go."""
    try:
        if seeks_by_byte(container) and stamp_s * av.time_base < (container.start_time or 0):
            container.seek(0, unsupported_byte_offset=True)
            return
        container.seek(round(stamp_s * av.time_base))
    except av.FFmpegError:
        container.seek(container.start_time or 0)


def _needs_more(read: Packets, pictures: Stream, start_s: float) -> bool:
    """Whether these packets reach the start with no keyframe, and soon."""
    stamped = ((each, each.pts) for each in read if each.stream is pictures and each.pts is not None)
    for passed, (packet, stamp) in enumerate(stamped):
        if seconds(packet, stamp) > start_s:
            break
        if packet.is_keyframe or passed > MOST_PICTURES_BACK:
            return False
    return True


def _from_last_keyframe(read: Packets, start_s: float) -> Packets:
    group: list[av.Packet[Any]] = []
    for packet in read:
        stamp = packet.pts if isinstance(packet.stream, VideoStream) else None
        reached = stamp is not None and seconds(packet, stamp) > start_s
        if packet.is_keyframe and stamp is not None and not reached:
            group.clear()
        group.append(packet)
        if reached:
            break
    yield from group
    yield from read


def _has_no_stamps(container: InputContainer) -> bool:
    return bool(container.format.flags & Flags.no_timestamps.value)


def _counted(read: Packets) -> Packets:
    """A bare stream of pictures is given the times at which they would be decoded."""
    stamp = 0
    for packet in read:
        if packet.size:
            packet.pts = packet.dts = stamp
            stamp += packet.duration or 0
        yield packet
