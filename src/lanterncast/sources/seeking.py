"""Finding a place in a file, whether or not it has an index, a true stated length or timestamps."""

import contextlib
import math
from collections.abc import Sequence
from typing import Any

import av
from av.container import InputContainer
from av.format import Flags
from av.stream import Stream
from av.video.stream import VideoStream

from lanterncast.sources.inlets import Packets, packets, seconds
from lanterncast.sources.splices import is_short_and_spliced, may_be_spliced, on_one_clock

STEPS_BACK_S = (0, 1, 2, 4, 8, 16, 32)
"""How far before a place its keyframe is looked for. Decoding more would keep viewers waiting."""
MISSTATED_S = 0.25
"""A stated length that is nearer to the true one stands."""


def length_s(container: InputContainer, streams: Sequence[Stream]) -> float:
    """Of those streams. It decodes nothing, and reads only the file's end if it can find that."""
    start_s, stated_s = ((each or 0) / av.time_base for each in (container.start_time, container.duration))
    if (read := _restamped(container, streams)) is None and stated_s:
        if may_be_spliced(container):  # FFmpeg has measured it by its end.
            return stated_s
        end_s = _last_end_s(container, streams, start_s + stated_s)
    else:
        end_s = _end_s(read or packets(container, streams))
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


def packets_from(container: InputContainer, streams: Sequence[Stream], start_s: float) -> Packets:
    """From a keyframe that is no later than that timestamp. The pictures' streams come first."""
    if (read := _restamped(container, streams)) is not None:
        return _from_last_keyframe(read, start_s)
    # A seek in a file with no index lands on any packet, and pictures begin only at the next keyframe.
    for back_s in STEPS_BACK_S:
        _seek(container, start_s - back_s)
        if _has_keyframe_by(packets(container, streams[:1]), start_s):
            break
    _seek(container, start_s - back_s)
    return packets(container, streams)


def _seek(container: InputContainer, stamp_s: float) -> None:
    """MPEG-TS finds its first keyframe only from before its start, where FLV refuses to go."""
    try:
        container.seek(round(stamp_s * av.time_base))
    except av.FFmpegError:
        container.seek(container.start_time or 0)


def _has_keyframe_by(read: Packets, start_s: float) -> bool:
    for packet in read:
        if packet.pts is not None and (packet.is_keyframe or seconds(packet, packet.pts) > start_s):
            return seconds(packet, packet.pts) <= start_s
    return False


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


def _restamped(container: InputContainer, streams: Sequence[Stream]) -> Packets | None:
    """All of a file whose own timestamps do not tell the place."""
    if container.format.flags & Flags.no_timestamps.value:
        return _counted(packets(container, streams))
    return on_one_clock(packets(container, streams)) if is_short_and_spliced(container, streams) else None


def _counted(read: Packets) -> Packets:
    """A bare stream of pictures is given the times at which they would be decoded."""
    stamp = 0
    for packet in read:
        if packet.size:
            packet.pts = packet.dts = stamp
            stamp += packet.duration or 0
        yield packet
