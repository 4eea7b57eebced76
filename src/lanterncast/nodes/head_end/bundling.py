"""The feeds of several frames as one, where gateways are many (`messages.cadence`).

Invariant: every packet and piece leaves in order, and so does a stamp of every epoch, since none is stamped
for fewer frames than a feed may hold.
"""

from msgspec.structs import replace

from lanterncast.protocol.messages.cable import Feed
from lanterncast.video.stream.packets import Packet


class Bundling:
    def __init__(self) -> None:
        self.every_frames = 1
        self.packets: list[Packet] = []
        """Those that wait."""
        self._chunks: list[bytes] = []
        self._due_frame = 0

    def is_due(self, frame: int) -> bool:
        return self.every_frames == 1 or frame >= self._due_frame

    def add(self, feed: Feed) -> Feed | None:
        """Returns what is to go now. Either head-end sends in the same frames."""
        every = self.every_frames
        if every == 1 and not (self.packets or self._chunks):
            return feed
        self.packets += feed.packets
        self._chunks += feed.chunks
        if not self.is_due(feed.frame):
            return None
        whole = replace(
            feed, chunks=tuple(dict.fromkeys(self._chunks)), packets=self.packets, every_frames=every
        )
        self.packets, self._chunks, self._due_frame = [], [], feed.frame + every - feed.frame % every
        return whole

    def start_afresh(self) -> None:
        self.packets, self._chunks, self._due_frame = [], [], 0
