"""Real viewers on /watch, who note every picture that they receive and when."""

import asyncio
import random
import time
import zlib
from dataclasses import dataclass, field
from pathlib import Path

import aiohttp

from .city import largest_part

RETRY_S = 0.15
KEPT_STREAMS, KEPT_BYTES = 6, 5 << 20
SEGMENT, CLUSTER, TIMESTAMP, SIMPLE_BLOCK = 0x18538067, 0x1F43B675, 0xE7, 0xA3


@dataclass
class Viewer:
    ap: str
    layers: int
    join_s: float  # air time since the run began to count
    leave_s: float
    joined: float | None = None  # wall time, like all below
    left: float | None = None
    connections: list[dict] = field(default_factory=list)  # opened, closed, hung_up, pictures
    requests: list[tuple] = field(default_factory=list)  # when sent, path, when answered, status or error


def draw_crowd(seed: int, mesh: dict, seconds: int, count: int) -> list[Viewer]:
    """A third of the viewers share one access point, and half come and go. Two more wait on an island."""
    rng = random.Random(f"crowd {seed}")
    joined = set(largest_part([relay["id"] for relay in mesh["relays"]], mesh["links"]))
    spots = [spot["id"] for spot in mesh["access_points"] if spot["relay"] in joined]
    square, top = rng.choice(spots), len(mesh["layers"])
    crowd = []
    for _ in range(count):
        join_s = 0 if rng.random() < 0.5 else rng.uniform(0, seconds * 0.8)
        leave_s = min(seconds, join_s + rng.uniform(4, 25)) if join_s else seconds
        ap = square if rng.random() < 1 / 3 else rng.choice(spots)
        crowd.append(Viewer(ap, rng.choice((1, 2, *range(1, top + 1))), join_s, leave_s))
    stranded = [spot["id"] for spot in mesh["access_points"] if spot["relay"] not in joined]
    return crowd + [Viewer(ap, top, 0, seconds) for ap in stranded[:2]]


async def watch(http: aiohttp.ClientSession, viewer: Viewer, keep_as: Path | None) -> None:
    """Watches until cancelled, and reconnects as a player would."""
    viewer.joined = time.monotonic()
    try:
        while True:
            asked, path = time.monotonic(), f"/watch/{viewer.ap}?layers={viewer.layers}"
            try:
                async with http.get(path) as response:
                    viewer.requests.append((asked, path, time.monotonic(), response.status))
                    if response.status == 200:
                        await _read(response, viewer, None if viewer.connections else keep_as)
            except (aiohttp.ClientError, ConnectionError) as error:
                viewer.requests.append((asked, path, time.monotonic(), type(error).__name__))
            await asyncio.sleep(RETRY_S)
    finally:
        viewer.left = time.monotonic()


async def _read(response, viewer, keep_as):
    pictures, reader, kept, whole = [], WebmReader(), bytearray(), 0
    connection = {"opened": time.monotonic(), "pictures": pictures, "hung_up": True}
    viewer.connections.append(connection)
    try:
        async for data in response.content.iter_any():
            now = time.monotonic()
            pictures += [(now, *block) for block in reader.feed(data)]
            if keep_as and len(kept) < KEPT_BYTES:
                kept += data
                whole = reader.bytes_to_last_block
    except asyncio.CancelledError:
        connection["hung_up"] = False
        raise
    except (aiohttp.ClientError, ConnectionError):
        pass
    finally:
        connection["closed"] = time.monotonic()
        if whole:
            keep_as.write_bytes(kept[:whole])


class WebmReader:
    """Finds the video blocks of a live WebM stream."""

    def __init__(self):
        self._buffer, self._cluster_ms, self._consumed = bytearray(), 0, 0
        self.bytes_to_last_block = 0

    def feed(self, data: bytes) -> list[tuple[int, bool, int, int]]:
        """(timestamp in ms, keyframe, size, checksum) of each block that is now whole."""
        buffer, at, blocks = self._buffer, 0, []
        buffer += data
        while (head := self._head(at)) is not None:
            element, body, size = head
            if element in (SEGMENT, CLUSTER):
                at = body
                continue
            if body + size > len(buffer):
                break
            at = body + size
            if element == TIMESTAMP:
                self._cluster_ms = int.from_bytes(buffer[body:at])
            elif element == SIMPLE_BLOCK and buffer[body] == 0x81:
                stamp_ms = self._cluster_ms + int.from_bytes(buffer[body + 1 : body + 3], signed=True)
                blocks.append(
                    (stamp_ms, buffer[body + 3] >= 0x80, size - 4, zlib.crc32(buffer[body + 4 : at]))
                )
                self.bytes_to_last_block = self._consumed + at
        del buffer[:at]
        self._consumed += at
        return blocks

    def _head(self, at):
        buffer = self._buffer
        if at >= len(buffer) or (size_at := at + 9 - buffer[at].bit_length()) >= len(buffer):
            return None
        width = 9 - buffer[size_at].bit_length()
        if size_at + width > len(buffer):
            return None
        size = int.from_bytes(buffer[size_at : size_at + width]) & ((1 << 7 * width) - 1)
        return int.from_bytes(buffer[at:size_at]), size_at + width, size
