"""Fetched MP4, in which a fragment holds all its pictures and only then their sound.

FFmpeg cannot seek to the sound, so the pictures wait for it here, where they are still small. The next
fragment is read meanwhile, since none of it can be played until nearly all of it has come.
"""

import math
import queue
import threading
from collections import deque
from collections.abc import Generator
from contextlib import suppress
from typing import Any

import av
from av.audio.stream import AudioStream

from lanterncast.video.inlets import Packets

IN_STEP_S = 1.0
"""A picture that is so near the last sound does not wait."""
LONGEST_FRAGMENT_S = 15
"""If more pictures wait, the sound has stopped, and none waits until it is back."""
AHEAD_PACKETS = 1500


def sound_first(read: Packets) -> Packets:
    waiting: deque[av.Packet[Any]] = deque()
    sound_s, is_awaited, was_sound = math.inf, True, False
    for packet in read:
        if isinstance(packet.stream, AudioStream) and packet.dts is not None:
            yield packet
            sound_s, is_awaited, was_sound = _stamp_s(packet), True, True
            while waiting and _stamp_s(waiting[0]) <= sound_s:
                yield waiting.popleft()
            continue
        if waiting and not was_sound and abs(_stamp_s(packet) - _stamp_s(waiting[0])) > LONGEST_FRAGMENT_S:
            is_awaited = False
        while waiting and (was_sound or not is_awaited or packet.dts is None):
            yield waiting.popleft()
        was_sound = False
        if packet.dts is not None and is_awaited and (waiting or abs(_stamp_s(packet) - sound_s) > IN_STEP_S):
            waiting.append(packet)
        else:
            yield packet
    yield from waiting


def read_ahead(read: Packets) -> Generator["av.Packet[Any]", None, None]:
    """On a thread of its own. Close this before the container, which that thread uses."""
    ahead: queue.Queue[av.Packet[Any] | Exception | None] = queue.Queue(AHEAD_PACKETS)
    closed = threading.Event()

    def fill() -> None:
        try:
            for packet in read:
                ahead.put(packet)
                if closed.is_set():
                    break
        except Exception as error:
            ahead.put(error)
        else:
            ahead.put(None)

    (reader := threading.Thread(target=fill, name="fetch", daemon=True)).start()
    try:
        while (came := ahead.get()) is not None:
            if isinstance(came, Exception):
                raise came
            yield came
    finally:
        closed.set()
        with suppress(queue.Empty):
            while True:
                ahead.get_nowait()
        reader.join()


def _stamp_s(packet: "av.Packet[Any]") -> float:
    return float((packet.dts or 0) * packet.time_base)
