"""Finding a place in a file, whether or not it has an index, a stated length or timestamps."""

from collections.abc import Iterator, Sequence
from typing import Any

import av
from av.container import InputContainer
from av.format import Flags
from av.stream import Stream

from lanterncast.video.inlets import packets

STEPS_BACK_S = (0, 1, 2, 4, 8, 16, 32)
"""How far before a place its keyframe is looked for. Decoding more would keep viewers waiting."""

Packets = Iterator["av.Packet[Any]"]


def measured_length_s(container: InputContainer) -> float:
    """Reads the whole file, but decodes none of it."""
    read = _stamped(container, [*container.streams.video, *container.streams.audio])
    ends = (_seconds(each, each.pts + (each.duration or 0)) for each in read if each.pts is not None)
    return max(ends, default=0) - (container.start_time or 0) / av.time_base


def packets_from(container: InputContainer, streams: Sequence[Stream], start_s: float) -> Packets:
    """From a keyframe that is no later than that timestamp. The pictures' streams come first."""
    if _has_no_timestamps(container):
        return _from_last_keyframe(_stamped(container, streams), start_s)
    # A seek in a file with no index lands on any packet, and pictures begin only at the next keyframe.
    for back_s in STEPS_BACK_S:
        container.seek(place := round((start_s - back_s) * av.time_base))
        if _has_keyframe_by(packets(container, streams[:1]), start_s):
            break
    container.seek(place)
    return packets(container, streams)


def _has_keyframe_by(read: Packets, start_s: float) -> bool:
    for packet in read:
        if packet.pts is not None and (packet.is_keyframe or _seconds(packet, packet.pts) > start_s):
            return _seconds(packet, packet.pts) <= start_s
    return False


def _from_last_keyframe(read: Packets, start_s: float) -> Packets:
    group: list[av.Packet[Any]] = []
    for packet in read:
        reached = packet.pts is None or _seconds(packet, packet.pts) > start_s
        if packet.is_keyframe and not reached:
            group.clear()
        group.append(packet)
        if reached:
            break
    yield from group
    yield from read


def _stamped(container: InputContainer, streams: Sequence[Stream]) -> Packets:
    """A bare stream of pictures is given the times at which they would be decoded."""
    is_bare, stamp = _has_no_timestamps(container), 0
    for packet in packets(container, streams):
        if is_bare and packet.size:
            packet.pts = packet.dts = stamp
            stamp += packet.duration or 0
        yield packet


def _has_no_timestamps(container: InputContainer) -> bool:
    return bool(container.format.flags & Flags.no_timestamps.value)


def _seconds(packet: "av.Packet[Any]", stamp: int) -> float:
    return float(stamp * (packet.time_base or 0))
