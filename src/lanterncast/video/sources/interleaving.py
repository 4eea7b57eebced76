"""Fetched packets that wait here, where they are still small, and whether they may.

A fragment of MP4 holds all its pictures and only then their sound. FFmpeg cannot seek to the sound, so the
pictures wait for it. The next fragment is read meanwhile, since none of it can be played until nearly all of
it has come.
"""

import math
import queue
import threading
import time
from collections import deque
from collections.abc import Callable, Generator
from contextlib import suppress
from typing import Any

import av

from lanterncast.video.sources.choosing import is_sound
from lanterncast.video.sources.inlets import Packets, seconds

IN_STEP_S = 1.0
"""A picture that is so near the last sound does not wait."""
LONGEST_FRAGMENT_S = 15
"""If more pictures wait, the sound has stopped, and none waits until it is back."""
AHEAD_PACKETS = 1500
FILM_PACE = 1.5
"""No live sender keeps so far ahead of the clock."""
HEADWAY_S, LONGEST_BURST_S = 2.0, 15.0
"""A sender may fall so far behind that pace, unless it has gained more on it than a live one begins with."""


class Headway:
    """Whether a stream that states no length or duration outruns the clock. It is then a film, and what has
    come of it is no lag. Only time spent waiting for the sender counts."""

    def __init__(self) -> None:
        self._gained_s, self._spare_s = 0.0, HEADWAY_S
        """The second becomes infinite with the verdict: positive for a film, and negative for a live feed."""
        self._asked_s = math.inf

    @property
    def may_wait(self) -> bool:
        return self._spare_s > FILM_PACE * max(time.monotonic() - self._asked_s, 0)

    def coming(self, read: Packets) -> Packets:
        """It must be read ahead, or it would never be seen to wait."""
        last_s: dict[bool, float] = {}
        reach_s = dict.fromkeys((False, True), 0.0)
        self._asked_s = time.monotonic()
        for packet in read:
            waited_s, self._asked_s = time.monotonic() - self._asked_s, math.inf
            before_s, kind = max(reach_s.values()), is_sound(packet)
            if packet.dts is not None:
                step_s, last_s[kind] = _stamp_s(packet) - last_s.get(kind, math.inf), _stamp_s(packet)
                reach_s[kind] += step_s if 0 < step_s <= LONGEST_FRAGMENT_S else 0
            self._gain(max(reach_s.values()) - before_s - FILM_PACE * waited_s)
            yield packet
            self._asked_s = time.monotonic()
        self._asked_s = math.inf

    def _gain(self, gain_s: float) -> None:
        if math.isfinite(self._spare_s):
            self._gained_s += gain_s
            self._spare_s = min(self._spare_s + gain_s, HEADWAY_S)
            if self._spare_s < -HEADWAY_S:
                self._spare_s = -math.inf
            elif self._gained_s > LONGEST_BURST_S:
                self._spare_s = math.inf


class Backlog:
    """What has come of a live stream and is not yet played. Up to one fragment of it is no lag."""

    def __init__(self) -> None:
        self.fragment_s = 0.0
        """The longest so far."""
        self._first_s = self._last_s = self._played_s = 0.0
        """The first two are the newest fragment's."""
        self._next_byte: int | None = None

    @property
    def may_wait(self) -> bool:
        return abs(self._last_s - self._played_s) <= self.fragment_s

    def coming(self, read: Packets) -> Packets:
        """Only a fragment's index leaves a gap between the packets' bytes."""
        for packet in read:
            if packet.dts is not None:
                stamp_s = _stamp_s(packet)
                if packet.pos != self._next_byte:
                    self._first_s = self._last_s = stamp_s
                self._next_byte, self._last_s = (packet.pos or 0) + packet.size, max(self._last_s, stamp_s)
                self.fragment_s = min(max(self.fragment_s, self._last_s - self._first_s), LONGEST_FRAGMENT_S)
            yield packet

    def played(self, read: Packets) -> Packets:
        for packet in read:
            if packet.dts is not None:
                self._played_s = _stamp_s(packet)
            yield packet


def sound_first(read: Packets, fragment_s: Callable[[], float] = lambda: LONGEST_FRAGMENT_S) -> Packets:
    waiting: deque[av.Packet[Any]] = deque()
    sound_s, is_awaited, was_sound = math.inf, True, False
    for packet in read:
        if is_sound(packet) and packet.dts is not None:
            yield packet
            sound_s, is_awaited, was_sound = _stamp_s(packet), True, True
            while waiting and _stamp_s(waiting[0]) <= sound_s:
                yield waiting.popleft()
            continue
        if waiting and not was_sound and abs(_stamp_s(packet) - _stamp_s(waiting[0])) > fragment_s():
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
    return seconds(packet, packet.dts or 0)
