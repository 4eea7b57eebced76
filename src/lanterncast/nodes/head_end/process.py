"""A head-end's process: the studio and the station, on the cables and on air time."""

import asyncio
import secrets
import signal
from collections.abc import Callable
from pathlib import Path

from msgspec.structs import replace

from lanterncast.model.mesh import Mesh
from lanterncast.model.standing_orders import Request
from lanterncast.nodes.head_end.airing import Airing
from lanterncast.nodes.head_end.frozen_sources import FrozenSources
from lanterncast.nodes.head_end.kept_orders import KeptOrders
from lanterncast.nodes.head_end.lateness import OwnLateness
from lanterncast.nodes.head_end.launch import videos_of
from lanterncast.nodes.head_end.line_watch import LineWatch
from lanterncast.nodes.head_end.lines import Mail
from lanterncast.nodes.head_end.paced_studio import PacedStudio
from lanterncast.nodes.head_end.paired_station import PATIENCE_S, open_station
from lanterncast.nodes.head_end.recording import Recording
from lanterncast.nodes.head_end.station import Station
from lanterncast.nodes.head_end.wait_watch import WaitWatch
from lanterncast.nodes.head_end.wall_time import WallTime
from lanterncast.nodes.head_end.watch_process import MANY_RELAYS, WatchProcess
from lanterncast.nodes.head_end.witness import bear_witness, testify
from lanterncast.protocol.messages.cable import (
    CONTROLLER,
    GATEWAY,
    HEAD_END,
    Choice,
    Feed,
    HeadEndStatus,
    Heartbeat,
    Message,
    Report,
    Rise,
    Typed,
)
from lanterncast.protocol.messages.cadence import feed_every_frames
from lanterncast.protocol.messages.signing import is_signed, signature_of, signed, signing_key, video_key
from lanterncast.protocol.net.cables import BulkSender, Cables
from lanterncast.protocol.net.clocks import CableFilter, Clock
from lanterncast.protocol.net.config import Cluster
from lanterncast.protocol.net.polling import Poller
from lanterncast.protocol.net.reporting import Active, HeadEndWaits, Lined, tell_conductor
from lanterncast.protocol.net.request_line import Fate, RequestLine
from lanterncast.protocol.net.ticks import PictureLine
from lanterncast.protocol.net.watermark import Watermark
from lanterncast.system.garbage import collect_in_short_pauses
from lanterncast.video.encoding.clip import Clip
from lanterncast.video.stream.signatures import Signer
from lanterncast.video.stream.sizes import picture_size

RETIRING_S = 3 * PATIENCE_S
"""The longest that SIGTERM waits for a hand-over."""
STILL_AIR_S = 0.5
MOST_WAITING = 2


async def run_head_end(
    cluster: Cluster,
    mesh: Mesh,
    head_end_index: int,
    watermark: Watermark,
    clip: Clip | None,
    clock: Clock,
    cable_filter: CableFilter,
    frozen: FrozenSources,
    record: PictureLine | None = None,
    airing: Airing | None = None,
    kept: KeptOrders | None = None,
    bulk: BulkSender | None = None,
) -> None:
    """Only the emulator has a `record` and `bulk`, and only real roofs an `airing` and `kept` orders."""
    collect_in_short_pauses()
    shell = _Shell(
        cluster,
        mesh,
        head_end_index,
        watermark,
        clip,
        clock,
        cable_filter,
        frozen,
        record,
        airing,
        kept,
        bulk,
    )
    await shell.run()


class _Shell:
    def __init__(
        self,
        cluster: Cluster,
        mesh: Mesh,
        head_end_index: int,
        watermark: Watermark,
        clip: Clip | None,
        clock: Clock,
        cable_filter: CableFilter,
        frozen: FrozenSources,
        record: PictureLine | None = None,
        airing: Airing | None = None,
        kept: KeptOrders | None = None,
        bulk: BulkSender | None = None,
    ) -> None:
        self._wall_time = WallTime(mesh, clock)
        self._kept, self._frozen, self._now_s = kept, frozen, 0.0
        self._airing, self._lateness, self._played_frame = airing, OwnLateness(), 0
        self._clock, self._filter, self._record, self._off_air = clock, cable_filter, record, set[str]()
        self._cluster, self._mesh, self._head_end_index, self._watermark = (
            cluster,
            mesh,
            head_end_index,
            watermark,
        )
        # These two fork, so they come before the studio's threads.
        self._watch = WatchProcess(mesh) if len(mesh.relays) >= MANY_RELAYS else None
        file = cluster.settings.record
        self._recording = Recording(Path(file), picture_size(mesh.layers)) if file else None
        self._studio = PacedStudio(mesh, videos_of(cluster, head_end_index), clip, air_waits=airing is None)
        self._cables = Cables(cluster, HEAD_END, head_end_index, self._hear)
        self._cables.poller = Poller() if feed_every_frames(mesh) > 1 else None
        self._cables.bulk = bulk
        self._cables.hear_operator, self._cables.hear_captioner = self._hear_operator, self._hear_captioner
        if kept:
            self._cables.hear_greeting = kept.hear_greeting
        self._giving_back: tuple[Request, asyncio.Task[None]] | None = None
        self._signing_key, self._chosen_at_ns = signing_key(cluster.plan_key, mesh), 0
        self._lines = LineWatch(mesh, head_end_index)
        self._tasks = asyncio.TaskGroup()
        self._witnessing: asyncio.Task[None] | None = None
        self._station: Station | None = None
        self._hand_overs: int | None = None
        self._ticked = asyncio.Event()
        self._active: bool | None = None
        self._waits = WaitWatch(mesh, head_end_index, len(cluster.controllers), paired=bool(cluster.standby))
        self._told_wait: HeadEndWaits | None = None

    async def run(self) -> None:
        self._frozen.load()
        if self._kept and (choice := self._kept.load().choice):
            self._choose(*choice)
        async with self._tasks as tasks:
            asyncio.get_running_loop().add_signal_handler(
                signal.SIGTERM, lambda: tasks.create_task(self._retire())
            )
            tasks.create_task(self._cables.run())
            if self._watch:
                tasks.create_task(self._watch.run())
            if self._recording:
                tasks.create_task(self._recording.run())
            self._cut(frozenset())
            async for frame in self._clock.frames():
                await self._play(frame)

    def _hear_operator(self, message: Request | Choice) -> None:
        if isinstance(message, Choice) and is_signed(message, self._signing_key):
            self._choose(message.source, message.at_ns)

    def _hear_captioner(self, line: Typed, answer: Callable[[Fate], None]) -> None:
        station = self._station
        if station and station.ladder and not station.is_rehearsing and is_signed(line, self._signing_key):
            self._studio.caption(line, answer, self._now_s, is_by_air_time=station.is_second_format)

    def _choose(self, source: int | None, at_ns: int) -> None:
        if at_ns > self._chosen_at_ns:
            self._chosen_at_ns = at_ns
            self._studio.choose(source)
            if self._kept:
                self._kept.hear_choice(source, at_ns)

    def _hear(self, message: Message) -> None:
        if self._airing and isinstance(message, Report):
            self._wall_time.hear(message)
        if not self._clock.admits(message):
            return
        if self._airing and isinstance(message, Report):
            self._pass_on(message)
            message = self._lateness.excuse(
                message, played_frame=self._played_frame, now_frame=self._clock.frame
            )
        if isinstance(message, Rise):
            answer = self._head_end_index, testify(self._watermark, message.question)
            self._cables.send(f"{CONTROLLER} {message.controller}", replace(message, answer=answer))
        elif self._station:
            self._lines.hear(message)
            if isinstance(message, Report):
                self._studio.delivery.hear(message)
            self._waits.hear(message)
            self._post(self._station.hear(message))
            if self._kept and isinstance(message, Heartbeat):
                self._kept.hear_leader(message)

    def _pass_on(self, report: Report) -> None:
        """A gateway not yet on the air must know how the others' air spreads (`standalone.precedence`).

        That is of no use to it while a rival waits too, and among many gateways would swamp the cables.
        """
        (self._off_air.discard if report.epoch else self._off_air.add)(f"{GATEWAY} {report.gateway}")
        waiting = self._off_air if report.epoch else set()
        if waiting and self._cables.poller:
            waiting = waiting & self._cables.reached
            if len(waiting) > MOST_WAITING:
                return
        for gateway in waiting:
            self._cables.send(gateway, replace(report, feed_cap=None))

    def _open(self, frame: int) -> Station:
        cluster = self._cluster
        station = open_station(
            self._mesh,
            secrets.randbits(62) + 1,
            frame,
            head_end_index=self._head_end_index,
            head_end_count=len(cluster.head_ends),
            controllers=len(cluster.controllers),
            plan_key=self._signing_key,
            watch=self._watch,
        )
        key = station.announcer.key = video_key(self._signing_key, cluster.secret)
        station.signer = Signer(lambda words: signature_of(words, key))
        station.has_recording = self._recording is not None
        return station

    async def _play(self, frame: int) -> None:
        if self._cables.poller:
            self._cables.poller.read()
        studio, hand_overs = self._studio, self._filter.hand_overs
        station = self._station = self._station or self._open(frame)
        self._cut(self._filter.cut)
        if self._hand_overs is not None and hand_overs > self._hand_overs:
            station.hand_over()
        if self._kept and station.newest_commit:
            self._kept.hear_commit(station.newest_commit)
            self._give_back(self._kept.request(self._mesh, self._now_s))
        if station.choice:
            self._choose(*station.choice)
        self._hand_overs, station.source_rank, pictures = hand_overs, studio.source_rank, []
        station.frame_0_s, other = self._clock.frame_0_s(self._mesh.radio), station.active_other(frame)
        self._now_s = station.frame_0_s + frame * self._mesh.radio.frame_ms / 1000
        ladder, is_unaired = station.ladder or station.unaired_ladder, not station.ladder
        is_rehearsal = station.is_rehearsing and not station.unaired_ladder
        theirs = other.live_playlists if other else ()
        if playlists := self._frozen.recall(self._now_s, studio.live_playlists, theirs):
            studio.recall(playlists)
        if self._frozen.follow(
            self._now_s,
            studio.lineup if ladder and not is_rehearsal else None,
            other.frozen if other else None,
        ):
            studio.suspect(self._frozen.positions)
        if ladder:
            pictures = await studio.pictures(frame, ladder, standing_by=is_rehearsal)
        else:
            studio.idle(frame, other.places if other else None)
        station.places, station.frozen = studio.places, self._frozen.positions
        station.live_playlists = studio.live_playlists or ()
        mail, self._played_frame = station.tick(frame, () if is_unaired else pictures), frame
        self._lateness.note_feed(frame, self._clock.frame)
        if not self._record or self._record.is_open:  # Under the emulator no packet is sent unrecorded.
            if (rows := station.take_rows()) and self._record:
                self._record.send(rows)
            self._post(mail)
            studio.delivery.note(frame, mail)
        if self._recording and is_rehearsal:
            self._recording.rehearse(pictures, is_aired=station.head_end is not None)
        elif self._recording:
            self._recording.add(pictures if ladder else None)
        for request in station.take_keyframe_requests():
            studio.request_keyframe(request)
        if (active := station.head_end is not None) != self._active:
            self._active = active
            if not active:
                studio.end_tenure()
            tell_conductor(Active(active, frame))
        wait = HeadEndWaits(self._waits.look(frame, station.head_end))
        if wait != self._told_wait:
            self._told_wait = wait
            tell_conductor(wait)
        for change in self._lines.look(frame, active=active):
            tell_conductor(Lined(change))
        self._ticked.set()

    def _give_back(self, request: Request | None) -> None:
        """Keeps a line to the controllers open while there is a request."""
        if self._giving_back and self._giving_back[0] is not request:
            self._giving_back[1].cancel()
            self._giving_back = None
        if request and not self._giving_back:
            (line := RequestLine()).send(signed(request, self._signing_key))
            places = (place.cable for place in self._cluster.controllers)
            self._giving_back = request, self._tasks.create_task(line.run(self._cluster, places))

    def _post(self, mail: list[Mail]) -> None:
        for to, message in mail:
            if self._airing and isinstance(message, HeadEndStatus):
                message = self._airing.noted_in(message)
            if self._kept and isinstance(message, HeadEndStatus):
                message = self._kept.noted_in(message)
            if isinstance(message, HeadEndStatus) and message.serial:
                message = signed(message, self._signing_key)
            if self._airing and self._station and isinstance(message, Feed):
                message = self._wall_time.noted_in(message, self._station.newest_commit, self._cables.reached)
            self._cables.send(to, message)
        if self._cables.bulk:
            self._cables.bulk.start()

    def _cut(self, names: frozenset[str]) -> None:
        """A head-end that the scenario has isolated is no witness either."""
        self._cables.cut = names
        if CONTROLLER in names and self._witnessing:
            self._witnessing.cancel()
            self._witnessing = None
        elif CONTROLLER not in names and not self._witnessing:
            witness = bear_witness(self._cluster, self._watermark, self._head_end_index)
            self._witnessing = self._tasks.create_task(witness)

    async def _retire(self) -> None:
        """Dies of SIGTERM, once the standby has taken over or it is clear that it cannot."""
        try:
            async with asyncio.timeout(RETIRING_S):
                while self._station and self._station.is_needed():
                    self._station.hand_over(for_good=True)
                    self._ticked.clear()
                    await asyncio.wait_for(self._ticked.wait(), STILL_AIR_S)
        finally:
            signal.signal(signal.SIGTERM, signal.SIG_DFL)
            signal.raise_signal(signal.SIGTERM)
