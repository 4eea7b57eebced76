"""The head-end's process: the studio and the head-end's state machine, on the cables and on air time."""

import asyncio
import secrets
from collections import deque
from concurrent.futures import Future, ThreadPoolExecutor

from lanterncast.head_end.head_end import HeadEnd
from lanterncast.head_end.witness import bear_witness
from lanterncast.model.mesh import Mesh
from lanterncast.model.plan import Ladder
from lanterncast.net.cables import Cables
from lanterncast.net.config import Cluster, Settings
from lanterncast.net.ticks import Pictures, Tick, ticks
from lanterncast.net.transport import Channel
from lanterncast.net.watermark import Watermark
from lanterncast.video.keyframes import KeyframeRequest
from lanterncast.video.picture import EncodedPicture, tick_at
from lanterncast.video.studio import Shot, open_studio, prepare_studio
from lanterncast.wire.cable import Committed, Message

MAX_PICTURES_BEHIND = 7
"""An encoder that falls behind hurries. If even that is not enough, the air waits for it."""


def preload(cluster: Cluster, mesh: Mesh) -> None:
    prepare_studio(mesh.radio, mesh.layers, cluster.settings.video, cluster.settings.encoding == "replay")


async def run_head_end(cluster: Cluster, mesh: Mesh, watermark: Watermark) -> None:
    head_end: HeadEnd | None = None
    hub = Channel[Tick](Tick, lambda tick: None)

    def use_line(line: Channel[Tick]) -> None:
        nonlocal hub
        hub = line

    def hear(message: Message) -> None:
        if head_end is not None and isinstance(message, Committed):
            head_end.hear(message)

    studio = PacedStudio(mesh, cluster.settings)
    cables = Cables(cluster, "head-end", 0, hear)
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(cables.run())
        tasks.create_task(bear_witness(cluster, watermark))
        async for tick in ticks(cluster, "head-end", use_line):
            if head_end is None:
                head_end = HeadEnd(mesh, secrets.randbits(62) + 1, tick.frame)
            for picture in await studio.pictures(tick.frame, head_end.ladder):
                head_end.add_picture(picture)
            feed = head_end.tick(tick.frame)
            if hub.is_open:  # no packet is sent unrecorded
                if rows := head_end.packetizer.rows:
                    hub.send(Pictures(list(rows)))
                    rows.clear()
                if feed is not None:
                    cables.send("gateway", feed)
            if (status := head_end.take_status()) is not None:
                cables.send("controller", status)
            for request in head_end.take_keyframe_requests():
                studio.request_keyframe(request)


class PacedStudio:
    """Runs the studio on a thread of its own, at the pace of air time."""

    def __init__(self, mesh: Mesh, settings: Settings) -> None:
        self._radio = mesh.radio
        self._thread = ThreadPoolExecutor(1, "studio")
        self._studio = self._thread.submit(
            open_studio, mesh.radio, mesh.layers, settings.video, settings.encoding == "replay"
        )
        self._shots: deque[Future[Future[Shot]]] = deque()
        self._tick = -1
        self._number = 0
        self._started = False
        self._ladder: Ladder | None = None

    def request_keyframe(self, request: KeyframeRequest) -> None:
        self._thread.submit(lambda: self._studio.result().request_keyframe(request))

    async def pictures(self, frame: int, ladder: Ladder | None = None) -> list[EncodedPicture]:
        """Those that leave the encoder in this frame. None is made for frames that were missed."""
        self._ladder = ladder
        if not self._studio.done():
            return []
        first = max(self._tick, tick_at(self._radio, frame - 1)) + 1
        self._tick = tick_at(self._radio, frame)
        for tick in range(first, self._tick + 1):
            if not self._started:
                if self._shots:
                    break  # the first picture is slow to make, and the air should not wait for it
                self._number = tick  # an earlier head-end numbered no picture above its tick
            self._shots.append(self._thread.submit(self._begin, tick))
        pictures = []
        while self._shots and (self._is_done(self._shots[0]) or len(self._shots) > MAX_PICTURES_BEHIND):
            shot = await asyncio.wrap_future(await asyncio.wrap_future(self._shots.popleft()))
            pictures.append(EncodedPicture(self._number, frame, *shot))
            self._number += 1
            self._started = True
        return pictures

    def _begin(self, tick: int) -> Future[Shot]:
        return self._studio.result().begin(tick, self._ladder, behind=len(self._shots) - 1)

    @staticmethod
    def _is_done(begun: Future[Future[Shot]]) -> bool:
        return begun.done() and begun.result().done()
