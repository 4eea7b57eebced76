"""Viewers as players are: they follow redirects, time their pictures, and check every byte."""

import asyncio
import random
import selectors
import time
from collections import Counter
from dataclasses import dataclass, field
from typing import NamedTuple
from urllib.parse import unquote, urljoin, urlsplit

from lanterncast.system.garbage import collect_in_short_pauses
from lanterncast.video.stream import vp9
from lanterncast.video.stream.picture import PICTURES_PER_S

CLUSTER = bytes.fromhex("1f43b675")
CLUSTER_HEAD_BYTES, TIMESTAMP, VIDEO_TRACK = 12, 0xE7, 0x81
FREEZE_S, GIVE_UP_S, RETRY_S = 0.25, 5, 1
SETTLING_S = 5
"""Until a viewer has watched for so long, or has lost a layer, a rise is the answer to its own ask."""
NEXT_RUN_MS = 10**9
"""Added to the times of each later run, so that two runs' pictures are not compared."""
KEPT_READINGS = 3000
LOOK_EVERY_S = 0.004

_scratch = bytearray(1 << 20)


class Seen(NamedTuple):
    block: bytes
    tick: int
    layers: int
    keyframe: bool
    video: bytes


class Position(NamedTuple):
    """All that the check of a viewer's next bytes depends on."""

    asks: int
    offset_ms: int = 0
    cluster_ms: int = 0
    tick: int | None = None
    layers: int = 0


@dataclass(slots=True)
class Reading:
    """What some bytes hold for a viewer at some position. Others with the same bytes need only compare."""

    data: bytes
    position: Position
    rest: bytes = b""
    counts: Counter = field(default_factory=Counter)
    faults: Counter = field(default_factory=Counter)
    viewers: int = 0
    changes: list[int] = field(default_factory=list)
    """By how many layers each picture differs from the one before, where it does."""


@dataclass
class Tally:
    seen: dict[tuple[int, bytes], Seen] = field(default_factory=dict)
    """By the cluster's time and the block's first bytes, which hold its size, time and layers."""
    sounds: dict[tuple[int, bytes], bytes] = field(default_factory=dict)
    headers: set[bytes] = field(default_factory=set)
    steps: set[tuple[int, int]] = field(default_factory=set)
    """Where a viewer went from one tick to a later one than the next, without a keyframe."""
    first_picture_s: list[float] = field(default_factory=list)
    arrivals_s: dict[int, float] = field(default_factory=dict)
    """By tick, the Unix time at which any viewer first had its picture."""
    freezes: Counter = field(default_factory=Counter)
    """Viewers by access point, Unix time of their last picture, and seconds until the next or the end."""
    counts: Counter = field(default_factory=Counter)
    faults: Counter = field(default_factory=Counter)
    readings: dict[tuple, Reading] = field(default_factory=dict)
    latest_ms: int = 0
    viewers: list["Viewer"] = field(default_factory=list)

    def read(self, position, data):
        """`data` begins with an element."""
        key = position, len(data), bytes(data[:24])
        if (reading := self.readings.get(key)) is None or not reading.data.startswith(data):
            if reading or len(self.readings) > KEPT_READINGS:
                self.add_up()
            reading = self.readings[key] = Reading(bytes(data), position)
            self._parse(reading)
        reading.viewers += 1
        return reading

    def add_up(self):
        for reading in self.readings.values():
            for total, own in ((self.counts, reading.counts), (self.faults, reading.faults)):
                for name, count in own.items():
                    total[name] += count * reading.viewers
        self.readings.clear()

    def _parse(self, reading):
        data, at = reading.data, 0
        while True:
            start = at + CLUSTER_HEAD_BYTES * data.startswith(CLUSTER, at)
            end = start + 5 + (int.from_bytes(data[start + 1 : start + 5], "big") & 0x0FFFFFFF)
            if len(data) < end:
                break
            element, at, position = data[start:end], end, reading.position
            if element[0] == TIMESTAMP:
                reading.position = self._open_cluster(position, int.from_bytes(element[5:], "big"))
            elif element[5] == VIDEO_TRACK:
                self._check(reading, element)
            elif self.sounds.setdefault((position.cluster_ms, element[5:8]), element) != element:
                reading.faults["copies differ"] += 1
        reading.rest = data[at:]

    def _open_cluster(self, position, time_ms):
        offset_ms = position.offset_ms
        if position.tick is None:  # A stream belongs to one run, and a later run's times begin again.
            offset_ms = self.latest_ms // NEXT_RUN_MS * NEXT_RUN_MS
            offset_ms += NEXT_RUN_MS * (offset_ms + time_ms < self.latest_ms - 2000 * GIVE_UP_S)
        self.latest_ms = max(self.latest_ms, offset_ms + time_ms)
        return position._replace(offset_ms=offset_ms, cluster_ms=offset_ms + time_ms)

    def _check(self, reading, block):
        # A repeated picture is as long with any number of layers, which only its first byte tells.
        last, key = reading.position, (reading.position.cluster_ms, block[:10])
        if (seen := self.seen.get(key)) is None:
            seen = self.seen[key] = read_block(block, last.cluster_ms)
            self.arrivals_s.setdefault(seen.tick, time.time())
        elif seen.block != block:
            reading.faults["copies differ"] += 1
        if last.tick is not None and seen.tick != last.tick + 1:
            reading.counts["breaks"] += 1
            reading.counts["missing"] += seen.tick - last.tick - 1
            if not seen.keyframe:
                self.steps.add((last.tick, seen.tick))
        if seen.layers > (last.asks if seen.keyframe else last.layers):
            reading.faults["layers rose without a keyframe, or past the ask"] += 1
        if last.layers and seen.layers != last.layers:
            reading.changes.append(seen.layers - last.layers)
        reading.counts["layers"] += seen.layers
        reading.counts["bytes"] += len(block)
        reading.counts[seen.layers] += 1
        reading.counts["pictures"] += 1
        reading.counts["repeats"] += vp9.is_repeat(seen.video)
        reading.position = Position(last.asks, last.offset_ms, last.cluster_ms, seen.tick, seen.layers)


def read_block(block, cluster_ms):
    time_ms = cluster_ms + int.from_bytes(block[6:8], "big")
    tick, video = round(time_ms * PICTURES_PER_S / 1000), block[9:]
    layers = vp9.layer_of(vp9.split_superframe(video)[-1])
    return Seen(block, tick, layers, block[8] >= 0x80, video)


class Viewer:
    def __init__(self, tally, place, layers):
        self.tally, self.place, self.layers = tally, place, layers
        self.asked_s, self.first_s, self.shown_s = time.time(), None, None
        self.freezes = self.longest_freeze_s = self.missing = 0
        self.unasked_changes_s = []
        self._bytes = self._pictures = self._layers = 0
        tally.viewers.append(self)

    @property
    def mbps(self):
        return self._bytes * 8e-6 / (self.shown_s - self.asked_s)

    @property
    def mean_layers(self):
        return self._layers / self._pictures

    def take(self, reading):
        self.show()
        counts = reading.counts
        self._bytes += counts["bytes"]
        self._pictures += counts["pictures"]
        self._layers += counts["layers"]
        self.missing += counts["missing"]
        for step in reading.changes:
            if step < 0 or self.unasked_changes_s or self.shown_s - self.first_s > SETTLING_S:
                self.unasked_changes_s.append(self.shown_s)

    def show(self):
        shown_s, self.shown_s = self.shown_s, time.time()
        if shown_s is None:
            self.first_s = self.shown_s
            self.tally.first_picture_s.append(self.shown_s - self.asked_s)
        elif (frozen_s := self.shown_s - shown_s) > FREEZE_S:
            self.tally.freezes[self.place, round(shown_s, 2), round(frozen_s, 2)] += 1
            self.freezes, self.longest_freeze_s = self.freezes + 1, max(self.longest_freeze_s, frozen_s)


class Stream(asyncio.BufferedProtocol):
    """One of a viewer's connections."""

    def __init__(self, viewer):
        loop = asyncio.get_running_loop()
        self.viewer, self.answer, self.ended = viewer, loop.create_future(), loop.create_future()
        self.buffer, self.position, self.in_clusters = b"", Position(viewer.layers), False

    def get_buffer(self, sizehint):
        return _scratch

    def buffer_updated(self, nbytes):
        data = memoryview(_scratch)[:nbytes]
        data = self.buffer + data if self.buffer else data
        if not self.in_clusters and (data := self._pass_headers(bytes(data))) is None:
            return
        reading = self.viewer.tally.read(self.position, data)
        self.position, self.buffer = reading.position, reading.rest
        if reading.counts:
            self.viewer.take(reading)

    def _pass_headers(self, data):
        if not self.answer.done() and b"\r\n\r\n" in data:
            head, data = data.split(b"\r\n\r\n", 1)
            self.answer.set_result(head.decode())
        self.buffer = data
        if not self.answer.done() or (at := data.find(CLUSTER)) < 0:
            return None
        self.viewer.tally.headers.add(data[:at])
        self.in_clusters = True
        return data[at:]

    def connection_lost(self, error):
        for future in (self.answer, self.ended):
            if not future.done():
                future.set_result("")


async def watch_once(viewer, url, patient):
    """Returns why it ended. Unless `patient`, a silence ends it."""
    for _ in range(3):
        parts, loop = urlsplit(url), asyncio.get_running_loop()
        request = f"GET {parts.path}?{parts.query} HTTP/1.1\r\nHost: {parts.netloc}\r\n\r\n"
        async with asyncio.timeout(30 if patient else RETRY_S + 1) as answering:
            line, stream = await loop.create_connection(lambda: Stream(viewer), parts.hostname, parts.port)
            try:
                line.write(request.encode())
                answering.reschedule(loop.time() + (30 if patient else GIVE_UP_S))
                status, *lines = (await stream.answer).split("\r\n")
                if " 200" in status:
                    answering.reschedule(None)
                    return await until_ended(viewer, stream, patient)
            finally:
                line.abort()
        if " 30" not in status:
            break
        url = urljoin(url, next(line[9:].strip() for line in lines if line.lower().startswith("location:")))
    return status or "no answer"


async def until_ended(viewer, stream, patient):
    began_s = time.time()
    while not stream.ended.done():
        left_s = max(viewer.shown_s or 0, began_s) + GIVE_UP_S - time.time()
        if left_s <= 0 and not patient:
            return "silence"
        await asyncio.wait([stream.ended], timeout=None if patient else left_s)
    return "dropped"


async def watch(tally, urls, layers, delay_s, until_s, come_back):
    """It tries each of `urls` in turn, as with a name that has several addresses."""
    await asyncio.sleep(delay_s)
    viewer = Viewer(tally, unquote(urlsplit(urls[0]).path.rpartition("/")[2]), layers)
    turn, why = random.randrange(len(urls)), ""
    try:
        async with asyncio.timeout_at(until_s):
            while True:
                try:
                    why = await watch_once(viewer, urls[turn % len(urls)], patient=not come_back)
                except OSError as error:
                    why, turn = f"could not connect: {error.strerror or 'timed out'}", turn + 1
                if not come_back:
                    tally.faults[why] += 1
                    return
                tally.counts["reconnections"] += 1
                await asyncio.sleep(RETRY_S)
    except TimeoutError:
        if viewer.shown_s is None or time.time() - viewer.shown_s > GIVE_UP_S:
            tally.faults[f"no picture at the end, after {why or 'its first try'!r}"] += 1
        if viewer.shown_s and until_s - time.monotonic() + time.time() - viewer.shown_s > FREEZE_S:
            viewer.show()
        tally.counts["viewers frozen for over 1 s"] += viewer.longest_freeze_s > 1


class Looker(selectors.DefaultSelector):
    """Is never woken by a socket. On one machine the sender pays for that, as it would not for a phone."""

    def select(self, timeout=None):
        if timeout != 0:
            time.sleep(LOOK_EVERY_S)
        return super().select(0)


def watch_all(viewers, seconds, come_back=False):
    """Each of `viewers` has its addresses, its layers and the time at which it comes."""

    async def crowd():
        until_s = time.monotonic() + seconds
        await asyncio.gather(*(watch(tally, *viewer, until_s, come_back) for viewer in viewers))

    tally = Tally()
    collect_in_short_pauses()
    with asyncio.Runner(loop_factory=lambda: asyncio.SelectorEventLoop(Looker())) as runner:
        runner.run(crowd())
    tally.add_up()
    tally.counts["cpu_s"] = time.process_time()
    return tally
