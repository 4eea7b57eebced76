"""A relay on a roof: its processes, and the loop that plays `Relay` and its radio on each medium."""

import asyncio
import logging
import math
import time
from collections.abc import Callable
from dataclasses import replace
from functools import partial
from pathlib import Path

from msgspec import structs

from lanterncast.model.errors import UserError
from lanterncast.nodes.hosting.machine import claim_file_descriptors
from lanterncast.nodes.relay.account import Account
from lanterncast.nodes.relay.relay import Relay
from lanterncast.nodes.relay.shell import Shell
from lanterncast.nodes.relay.uplink import Uplink
from lanterncast.nodes.relay.viewers.line import Poller
from lanterncast.nodes.relay.viewers.socket_store import SocketStore
from lanterncast.nodes.standalone.backhaul_socket import BackhaulSocket
from lanterncast.nodes.standalone.interface import RELAY_PRIORITY, Interface, run_in_real_time
from lanterncast.nodes.standalone.keeping import keep, run_watched
from lanterncast.nodes.standalone.key_serials import newest_serial
from lanterncast.nodes.standalone.network import NOWHERE, SiteFile
from lanterncast.nodes.standalone.on_air import OnAir
from lanterncast.nodes.standalone.over_udp import OverUdp
from lanterncast.nodes.standalone.precedence import Precedence, lost_s
from lanterncast.nodes.standalone.replay_mark import ReplayMark
from lanterncast.nodes.standalone.roof_radio import TALLY_S, Medium, RoofRadio
from lanterncast.nodes.standalone.server_watch import ServerWatch
from lanterncast.protocol.mac.keyring import LAST_LAP
from lanterncast.protocol.mac.one_radio import load_code
from lanterncast.protocol.mac.radio import INBOX
from lanterncast.protocol.messages.cable import (
    GATEWAY,
    PROMISE_S,
    Feed,
    Message,
    ReleaseFact,
    Report,
    kind_of,
)
from lanterncast.protocol.messages.formats import FIRST
from lanterncast.protocol.messages.stamps import pulse_of, unpack_stamp
from lanterncast.protocol.net.config import Cluster, new_secret
from lanterncast.protocol.net.connections import connect_near
from lanterncast.protocol.net.own_time import DOUBT_S, OwnTime, StartAfresh, steady_ns
from lanterncast.protocol.net.processes import first_of
from lanterncast.protocol.net.releases import keep_to_format, own_release

VIEWERS = "lc viewers"

log = logging.getLogger(__name__)


def run_rooftop(
    site: SiteFile,
    interface_name: str | None,
    state: Path,
    drift_ppm: float = 0,
    socket_store: SocketStore | None = None,
) -> None:
    """Until SIGINT or SIGTERM."""
    config = site.config
    interface, udp = None, None
    if not config.plan_key:
        keep_to_format(FIRST)
        log.warning(
            "this site file is from before 0.4.0, so this roof would take forged plans, video and notices, "
            "and speaks only format 1; copy the new one that the operator's page or a repeated `setup` writes"
        )
    if config.has_radio and not interface_name:
        raise UserError(f"relay {site.id!r} has links on the air, so give --interface")
    if interface_name and (config.has_radio or not site.far_ends):
        interface = Interface(
            interface_name, config.radio.slot_bytes, config.lateness_ns, bool(site.far_ends)
        )
    if site.far_ends or not interface:  # A relay with no link at all counts its frames as UDP does.
        udp = BackhaulSocket(site.backhaul_port, {far.relay: far.address for far in site.far_ends})
    cluster = site.cables or Cluster(NOWHERE, NOWHERE, NOWHERE, NOWHERE, (), (), secret=new_secret())
    socket_store, mark = socket_store or SocketStore(), ReplayMark(state, site)
    claim_file_descriptors(1)
    load_code()
    loading_s, loaded_ns = time.process_time(), steady_ns()

    async def relay() -> None:
        waited_s = loading_s * (steady_ns() - loaded_ns < PROMISE_S * 1e9)
        late = structs.replace(site, config=replace(config, waited_s=waited_s))
        rooftop = _Rooftop(late, cluster, interface, mark, drift_ppm / 1e6, udp)
        if interface:
            run_in_real_time(RELAY_PRIORITY)
        await rooftop.run()

    def viewers() -> None:
        from lanterncast.nodes.relay.viewers.process import Post, run_viewers

        run_watched(
            run_viewers(
                [Post(site.viewers, site.access_points)],
                config.layers,
                cluster.secret,
                config.plan_key,
                socket_store,
                site.signage,
            ),
            gives_way=True,
        )

    def note_state() -> None:
        for each in sockets:  # A frozen disk can keep this process from ending, and they hold the ports.
            each.close()
        mark.keep_writing()

    sockets, mains = [*socket_store.ends], dict[str, Callable[[], object]]()
    if interface:
        sockets += [interface.socket, *interface.queue]
        mains["lc transmitter"] = interface.transmit
        log.info("relay %s listens on %s", site.id, interface_name)
    if udp:
        sockets += udp.sockets
        log.info("relay %s has its backhaul on UDP port %d", site.id, site.backhaul_port)
    mains |= {f"relay {site.id}": lambda: run_watched(relay()), "lc state": note_state}
    if site.access_points:
        mains[VIEWERS] = viewers
        log.info("its viewers are served on %s", site.viewers)
    keep(mains, sockets, spare={VIEWERS})


class _WaryUplink(Uplink):
    """It takes nothing from a head-end until both that and the air agree with this gateway's clock."""

    def __init__(self, cluster: Cluster, relay: Relay, own: OwnTime, precedence: Precedence) -> None:
        super().__init__(cluster, relay)
        self._time, self._precedence = own, precedence
        self._warn_frame: float = own.frame + relay.config.radio.frames(TALLY_S)
        self.must_follow_wall = False
        """Its clock has been stepped with the head-end's, and so with those of roofs that go by theirs."""
        self._settled_frame = own.frame + relay.config.radio.frames(DOUBT_S)

    def check_time(self) -> None:
        """Radios agree only through gateways' wall clocks, so one that starts beside another goes by that."""
        is_starting = self._relay.config.has_radio and self._time.frame <= self._settled_frame
        gateways = is_starting and sum(kind_of(name) == GATEWAY for name in self.cables.reached)
        self._time.check(needs_wall=gateways > 1)
        self._relay.wall_ahead_frames = self._time.wall_ahead_frames

    def hear(self, message: Message) -> None:
        if isinstance(message, Report):
            self._precedence.hear_report(message)
            return
        if isinstance(message, Feed) and message.wall_ahead is not None:
            matters = self._relay.config.has_radio or not self._time.is_stepped_by(0)
            self.must_follow_wall |= matters and self._time.is_stepped_by(message.wall_ahead)
        if isinstance(message, Feed) and message.stepped and not self._relay.config.has_radio:
            self._time.take_old_time(message.frame, message.stepped)
        now_ns, reached = self._time.at(steady_ns()), self.cables.reached
        is_unopposed = self._precedence.is_unopposed(now_ns, reached)
        if not is_unopposed and self._time.frame > self._warn_frame:
            self._warn_frame = math.inf
            log.warning("this gateway is silent, since the air does not agree with its clock")
        if not (self._time.admits(message, vouches=is_unopposed) and self._time.is_sure):
            return
        was_in_step = self._precedence.is_in_step
        is_held = isinstance(message, Feed) and not was_in_step
        if not is_held or (is_unopposed and self._precedence.may_lead(now_ns, reached)):
            super().hear(message)
        if self._precedence.is_in_step != was_in_step:
            log.debug("this gateway has found no air to join, and begins its own")


class _Rooftop:
    def __init__(
        self,
        site: SiteFile,
        cluster: Cluster,
        interface: Interface | None,
        mark: ReplayMark,
        drift: float,
        udp: BackhaulSocket | None = None,
    ) -> None:
        loop, config = asyncio.get_running_loop(), site.config
        poller = Poller(lambda line: loop.add_reader(line, self._shell.viewers.read), loop.remove_reader)
        dial_viewers = partial(connect_near, site.viewers, cluster.secret)
        self._shell: Shell = Shell(config, cluster.run_id, dial_viewers, poller)
        self._config, self._relay = config, self._shell.relay
        release = ReleaseFact(config.index, 0, *own_release(), site.digest)
        self._relay.state_release(release, newest_serial(site.keys, site.began_s, config.radio))
        self._relay.account = Account(config, site.access_points, mark.newest.totals)
        self._roof = roof = RoofRadio(site, self._relay, mark, drift)
        self._media: list[Medium] = [OnAir(roof, interface)] if interface else []
        """The first sets the pace."""
        if udp:
            self._media.append(OverUdp(roof, udp))
        self._uplink = None
        if roof.time and config.gateway:
            self._uplink = _WaryUplink(cluster, self._relay, roof.time, roof.precedence)
        self._lost_frames = config.radio.frames(lost_s(config))
        self._pulse = self._pulse_frame = 0
        """That of its newest stamp, and when it came."""

    async def run(self) -> None:
        chores = [medium.run() for medium in self._media]
        chores += [self._play(), self._tally(), self._roof.mark.keep(self._roof.mark_now)]
        await first_of(*chores, *([self._uplink.cables.run()] if self._uplink else []))

    async def _play(self) -> None:
        roof, media, frame_ns = self._roof, self._media, self._config.radio.frame_ns
        start_ns, order, pace = roof.now_ns(), b"", media[0]
        server, viewers = ServerWatch(), self._shell.viewers
        while True:
            earliest_ns = max(start_ns + frame_ns // 2, roof.now_ns() - pace.behind_at_most_ns)
            start_ns = earliest_ns + (pace.ahead_ns - earliest_ns) % frame_ns
            await roof.until(start_ns, pace.lead_ns)
            for medium in media:
                medium.end_frame()
            inbox, order = roof.radio.begin_frame(start_ns, order), b""
            for medium in media:
                medium.begin_frame(start_ns)
            if inbox:
                roof.radio.expect(order := self._shell.step(inbox))
                if pace.is_sure:
                    self._shell.is_server_stalled = server.is_stalled(viewers.connection, time.monotonic())
                    self._shell.tend()
                if self._uplink:
                    self._uplink.report()
            await self._check(inbox)
            for medium in media:
                await medium.finish_frame(start_ns)

    async def _check(self, inbox: bytes | None) -> None:
        roof = self._roof
        if self._relay.misconfigured:
            until_ns = steady_ns() + TALLY_S * 10**9
            while steady_ns() < until_ns and not roof.radio.is_spent:  # Or else that was a recording.
                await asyncio.sleep(self._config.radio.frame_ms / 1000)
            raise StartAfresh("its site file is not for the mesh that is on the air, so it is silent")
        if roof.has_taken_old_time:
            raise StartAfresh("it takes the time that the others keep")
        if roof.radio.is_spent or roof.precedence.is_overtaken:
            raise StartAfresh("the air has changed to another time or a new key")
        if roof.time and (self._uplink.must_follow_wall if self._uplink else roof.time.is_off):
            roof.time.is_given_up = True
            # Radios that it cannot hear may keep the old time for so long, and would collide with the new.
            await roof.until(roof.now_ns() + round(lost_s(self._config) * 1e9) * bool(self._relay.epoch), 0)
            raise StartAfresh("this machine's clock has been set")
        if self._uplink:
            if inbox and roof.time:
                first, rest = INBOX.unpack_from(inbox)[2:4]
                roof.time.hear_stamp(pulse_of(rest), unpack_stamp(first, rest).horizon)
            self._uplink.check_time()
        elif inbox:
            self._check_stamp(*INBOX.unpack_from(inbox)[2:4])

    def _check_stamp(self, first: int, rest: int) -> None:
        """An old one may be a neighbour's that has long been cut off, or have waited in a queue."""
        frame, pulse = self._relay.frame, pulse_of(rest)
        if self._roof.time:
            self._roof.precedence.hear_stamp(frame, pulse, unpack_stamp(first, rest).horizon)
        elif pulse != self._pulse or not self._pulse_frame:
            self._pulse, self._pulse_frame = pulse, frame
        elif frame - max(pulse, self._pulse_frame) > self._lost_frames:
            raise StartAfresh("it has no word from any gateway")

    async def _tally(self) -> None:
        roof = self._roof
        while True:
            chunks, taken = self._relay.refused_chunks, roof.radio.taken
            roof.radio.dropped.clear()
            await asyncio.sleep(TALLY_S)
            own, dropped = roof.radio.authenticator, roof.radio.dropped
            if roof.time and self._relay.epoch and roof.time.frame + self._lost_frames < own.not_before_frame:
                cure = "replace the key" if own.lap.number == LAST_LAP else "no replaced key returns"
                log.warning("this gateway is silent until its clock is where it was before: %s", cure)
            if unread := self._relay.unread_format:
                log.warning("this relay sends no video, since it cannot read format %d", unread)
            if forged := self._relay.refused_chunks - chunks:
                log.warning("%d pieces of plans were forged: the network's key may be stolen", forged)
            level = (
                logging.WARNING if 10 * dropped.total() > roof.radio.taken - taken + 100 else logging.DEBUG
            )
            log.log(level, "in %d s, packets refused: %s", TALLY_S, dict(dropped) or "none")
