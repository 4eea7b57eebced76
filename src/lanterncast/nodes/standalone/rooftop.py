"""A relay on a roof: `Relay` and `OneRadio`, on this machine's clock, a real interface and UDP.

It works a little ahead of the air, so that each packet waits in the transmitter when its slot comes.
A relay with only backhaul has no slots. It runs at ordinary priority, and makes up the frames that it misses.
"""

import asyncio
import logging
import math
import secrets
import time
from collections.abc import Callable
from dataclasses import replace
from functools import partial
from pathlib import Path

from msgspec import structs

from lanterncast.model.errors import UserError
from lanterncast.nodes.hosting.machine import claim_file_descriptors
from lanterncast.nodes.relay.relay import Relay
from lanterncast.nodes.relay.shell import Shell
from lanterncast.nodes.relay.uplink import Uplink
from lanterncast.nodes.relay.viewers.line import Poller
from lanterncast.nodes.relay.viewers.socket_store import SocketStore
from lanterncast.nodes.standalone.backhaul_socket import OVERHEAD_BYTES, BackhaulSocket
from lanterncast.nodes.standalone.challenge import Challenges
from lanterncast.nodes.standalone.handshake import Handshake
from lanterncast.nodes.standalone.interface import RELAY_PRIORITY, Interface, run_in_real_time
from lanterncast.nodes.standalone.keeping import keep, run_watched
from lanterncast.nodes.standalone.network import NOWHERE, SiteFile
from lanterncast.nodes.standalone.precedence import Precedence, listening_ns, lost_s
from lanterncast.nodes.standalone.replay_mark import STALE_S, Mark, ReplayMark
from lanterncast.nodes.standalone.timeliness import Timeliness
from lanterncast.nodes.standalone.warming import warm_up
from lanterncast.protocol.mac.keyring import LAST_LAP, Lap
from lanterncast.protocol.mac.one_radio import OneRadio, Slot
from lanterncast.protocol.mac.radio import INBOX
from lanterncast.protocol.messages.cable import GATEWAY, PROMISE_S, Feed, Message, Report, kind_of
from lanterncast.protocol.messages.stamps import pulse_of
from lanterncast.protocol.net.config import Cluster, new_secret
from lanterncast.protocol.net.connections import connect_near
from lanterncast.protocol.net.own_time import DOUBT_S, STEP_NS, TOLERANCE_S, OwnTime, StartAfresh, steady_ns
from lanterncast.protocol.net.processes import first_of

LEAD_SHARE = 4
"""It works ahead by this part of a frame."""
TALLY_S = 10
VIEWERS = "lc viewers"

log = logging.getLogger(__name__)


def run_rooftop(site: SiteFile, interface_name: str | None, state: Path, drift_ppm: float = 0) -> None:
    """Until SIGINT or SIGTERM."""
    config = site.config
    if config.has_radio and not interface_name:
        raise UserError(f"relay {site.id!r} has links on the air, so give --interface")
    interface, udp = None, None
    if interface_name and (config.has_radio or not site.far_ends):
        interface = Interface(interface_name, config.radio.slot_bytes, config.lateness_ns)
    if site.far_ends:
        udp = BackhaulSocket(site.backhaul_port, {far.relay: far.address for far in site.far_ends})
    cluster = site.cables or Cluster(NOWHERE, NOWHERE, NOWHERE, NOWHERE, (), (), secret=new_secret())
    socket_store, mark = SocketStore(), ReplayMark(state, site)
    claim_file_descriptors(1)
    warm_up(config)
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
            run_viewers([Post(site.viewers, site.access_points)], config.layers, cluster.secret, socket_store)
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
        sockets.append(udp.socket)
        log.info("relay %s has its backhaul on UDP port %d", site.id, site.backhaul_port)
    mains |= {f"relay {site.id}": lambda: run_watched(relay()), "lc state": note_state}
    if not config.plan_key:
        log.warning("this site file is too old to check plans by; run `setup` again, and copy the new one")
    if site.access_points:
        mains[VIEWERS] = viewers
        log.info("its viewers are served on %s", site.viewers)
    keep(mains, sockets, spare={VIEWERS})


def _gateways_time(site: SiteFile, left: Mark) -> OwnTime:
    """Its last process's, if the air may still keep that. On any other it would have to wait for silence."""
    own = OwnTime(site.config.radio, site.began_s, -left.ahead_ns if left.is_recent(steady_ns()) else None)
    if own.is_off:
        log.warning("this machine's clock has been set; the gateway tries the time that it had on the air")
    return own


class _WaryUplink(Uplink):
    """It takes nothing from a head-end until both that and the air agree with this gateway's clock."""

    def __init__(self, cluster: Cluster, relay: Relay, own: OwnTime, precedence: Precedence) -> None:
        super().__init__(cluster, relay)
        self._time, self._precedence = own, precedence
        self._warn_frame: float = own.frame + relay.config.radio.frames(TALLY_S)
        self._settled_frame = own.frame + relay.config.radio.frames(DOUBT_S)

    def check_time(self) -> None:
        """Gateways agree only through their wall clocks, so one that starts beside another goes by that."""
        is_starting = self._time.frame <= self._settled_frame
        gateways = is_starting and sum(kind_of(name) == GATEWAY for name in self.cables.reached)
        self._time.check(needs_wall=gateways > 1)

    def hear(self, message: Message) -> None:
        if isinstance(message, Report):
            self._precedence.hear_report(message)
            return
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
        self._interface, self._mark, self._offered = interface, mark, 0
        self._left, self._keys = mark.newest, site.keys
        """The frame that its last process left, and the last time that either was sure of."""
        self._time = _gateways_time(site, self._left) if config.gateway else None
        if config.has_true_time and not config.gateway:
            self._time = OwnTime(config.radio, site.began_s)
        self._udp, self._backhaul = udp, [far.link for far in site.far_ends]
        nonce = None if config.has_true_time else secrets.token_bytes(8)
        far_ends = {far.relay for far in site.far_ends}
        self._handshake = udp and Handshake(
            config.index, far_ends, config.radio, site.keys, self._left, nonce, udp.send
        )
        self._shift_ns, self._drift = (self._time.at(0), 0.0) if self._time else (0, drift)
        self._timeliness = Timeliness(config, self._relay.clock)
        self._challenges = Challenges(config, site.keys, self._relay.clock, secrets.token_bytes(8))
        self._behind_ns: int | None = None
        """Since when it has heard only air from before that mark."""
        left, boot_ns = self._left, self._local(steady_ns())
        self._precedence = Precedence(config, site.peers, boot_ns, left.frame, left.lap)
        self._radio = self._new_radio(left.frame, left.lap)
        self._uplink = None
        if self._time and config.gateway:
            self._uplink = _WaryUplink(cluster, self._relay, self._time, self._precedence)
        self._lead_ns = config.radio.frame_ns // LEAD_SHARE if interface else 0
        self._behind_at_most_ns = config.radio.frame_ns if interface else round(TOLERANCE_S * 1e9)
        self._lost_frames = config.radio.frames(lost_s(config))
        if config.gateway:
            self._precedence.is_in_step = self._left.vouches(steady_ns(), -self._shift_ns, STEP_NS)
        is_stale = config.gateway and left.frame > 0 and not self._precedence.is_in_step
        self._unmarked_frames = config.radio.frames(STALE_S) * is_stale
        """By another clock than this, its last process may have gone on for so long after that mark."""

    async def run(self) -> None:
        chores = [self._play(), self._tally(), self._mark.keep(self._mark_now)]
        if self._interface:
            list(self._interface.arrivals())  # These are from before its boot.
            asyncio.get_running_loop().add_reader(self._interface.socket, self._listen)
        if self._udp:
            self._udp.arrivals.take()
            chores.append(self._udp.follow_names())
        await first_of(*chores, *([self._uplink.cables.run()] if self._uplink else []))

    async def _play(self) -> None:
        frame_ns = self._config.radio.frame_ns
        start_ns, order = self._local(steady_ns()), b""
        while True:
            earliest_ns = max(start_ns + frame_ns // 2, self._local(steady_ns()) - self._behind_at_most_ns)
            ahead_ns = self._timeliness.ahead_ns if self._interface else self._radio.ahead_ns
            start_ns = earliest_ns + (ahead_ns - earliest_ns) % frame_ns
            await self._until_before(start_ns)
            self._listen()
            radio = self._radio
            inbox, order = radio.begin_frame(start_ns, order), b""
            self._listen_across()
            if self._local(steady_ns()) < start_ns + frame_ns:  # Or else it would pass its links' rates.
                self._send_across(start_ns)
            if inbox:
                radio.expect(order := self._shell.step(inbox))
                if self._challenges.is_sure:
                    self._shell.tend()
                if self._uplink:
                    self._uplink.report()
            await self._check(inbox)
            if not (self._interface and self._may_use_the_air()):
                continue
            for slot in radio.slots():
                if abs(slot.start_ns - start_ns) < 2 * frame_ns:
                    await self._until_before(slot.start_ns)
                    if steady_ns() < (at_ns := self._steady(slot.start_ns)) and (packet := self._fill(slot)):
                        self._interface.send_at(at_ns, packet)
                        self._offered += 1

    def _may_use_the_air(self) -> bool:
        """Backhaul can give an epoch to a relay whose clock is wrong. A gateway's uplink sees to its own."""
        has_own_time = self._time and not self._uplink
        return not has_own_time or self._precedence.is_unopposed(self._local(steady_ns()))

    def _send_across(self, start_ns: int) -> None:
        if self._udp:
            if self._relay.epoch:
                self._wanted_lap(self._relay.clock.frame_at(start_ns))
            for far_end, packet in self._radio.send_across(OVERHEAD_BYTES):
                self._udp.send(far_end, packet)

    def _wanted_lap(self, frame: int) -> Lap:
        """Returns the first lap in which that frame is new. A relay that has the true time enters it."""
        wanted, own = self._left.lap_for(frame - self._unmarked_frames), self._radio.authenticator
        if self._time and frame >= wanted.key_frame and wanted > own.lap:
            log.warning("the clocks may have been set back, so the radios change to a fresh key")
            own.enter(wanted)
        return wanted

    def _fill(self, slot: Slot) -> bytes:
        radio, challenges = self._radio, self._challenges
        frame_ns = slot.start_ns - slot.slot * self._config.radio.frame_ns // self._config.radio.slots
        wanted = self._wanted_lap(frame := self._relay.clock.frame_at(frame_ns))
        if radio.is_sure_of(slot) and not radio.is_spent:
            packet = challenges.packet_for(frame, slot.slot, radio.authenticator.lap, wanted)
            if packet:
                return packet
        return radio.send(slot) if challenges.is_sure else b""

    def _new_radio(self, not_before_frame: int, lap: Lap) -> OneRadio:
        return OneRadio(self._config, self._keys, secrets.randbits(8), not_before_frame, lap, self._backhaul)

    def _mark_now(self) -> Mark:
        left, own, precedence = self._left, self._radio.authenticator, self._precedence
        if self._relay.epoch or not self._time:
            lap, frame = max((left.lap, left.frame), (own.lap, own.not_before_frame))
            left = left._replace(lap=lap, frame=frame)
        if self._time:
            is_sure = precedence.is_in_step and not (precedence.is_overtaken or self._time.is_given_up)
            return left._replace(sure_ns=steady_ns() * is_sure, ahead_ns=-self._shift_ns)
        return left

    async def _until_before(self, local_ns: int) -> None:
        """Slots that are close together share a wake."""
        wait_ns = self._steady(local_ns) - self._lead_ns - steady_ns()
        await asyncio.sleep(wait_ns / 1e9 if wait_ns > self._lead_ns // 2 else 0)

    async def _check(self, inbox: bytes | None) -> None:
        if self._relay.misconfigured:
            until_ns = steady_ns() + TALLY_S * 10**9
            while steady_ns() < until_ns and not self._radio.is_spent:  # Or else that was a recording.
                await asyncio.sleep(self._config.radio.frame_ms / 1000)
            raise StartAfresh("its site file is not for the mesh that is on the air, so it is silent")
        if self._radio.is_spent or self._timeliness.is_contradicted or self._precedence.is_overtaken:
            raise StartAfresh("the air has changed to another time or a new key")
        if self._uplink:
            self._uplink.check_time()
        elif self._time:
            if self._time.is_off:
                raise StartAfresh("this machine's clock has been set")
        elif inbox and self._relay.frame - pulse_of(INBOX.unpack_from(inbox)[3]) > self._lost_frames:
            raise StartAfresh("it has no word from any gateway")

    async def _tally(self) -> None:
        interface = self._interface
        while True:
            before, self._offered = interface.sent if interface else 0, 0
            chunks = self._relay.refused_chunks
            self._radio.dropped.clear()
            await asyncio.sleep(TALLY_S)
            if interface:
                interface.check()
            if self._offered and not self._challenges.is_sure:
                log.warning("no neighbour answers this relay, so what it hears may be a recording")
            own = self._radio.authenticator
            if (
                self._time
                and self._relay.epoch
                and self._time.frame + self._lost_frames < own.not_before_frame
            ):
                cure = "replace the key" if own.lap.number == LAST_LAP else "no replaced key returns"
                log.warning("this gateway is silent until its clock is where it was before: %s", cure)
            dropped = self._radio.dropped
            if forged := self._relay.refused_chunks - chunks:
                log.warning("%d pieces of plans were forged: the network's key may be stolen", forged)
            late = max(0, self._offered - (interface.sent - before)) if interface else 0
            level = (
                logging.WARNING if 10 * max(late, dropped.total()) > self._offered + 100 else logging.DEBUG
            )
            words = "in %d s, %d of %d packets were too late to send; refused: %s"
            log.log(level, words, TALLY_S, late, self._offered, dict(dropped) or "none")

    def _listen(self) -> None:
        for packet, at_ns in self._interface.arrivals() if self._interface else ():
            arrival_ns, own = self._local(at_ns), self._radio.authenticator
            if not self._challenges.takes(packet, arrival_ns, own):
                witness = self._weigh if self._time else self._doubt_mark
                self._radio.hear(packet, arrival_ns, self._believes, witness)
            own.is_live = self._challenges.is_sure

    def _listen_across(self) -> None:
        if self._udp and (handshake := self._handshake):
            handshake.begin_frame()
            own, is_carrying = self._radio.authenticator, self._relay.epoch > 0
            for packet, at_ns in self._udp.arrivals.take():
                if not handshake.takes(packet, own, is_carrying=is_carrying):
                    self._radio.hear_across(packet, self._local(at_ns))
            own.is_live = self._challenges.is_sure = handshake.is_sure

    def _weigh(self, nominal_ns: int, arrival_ns: int, lap: Lap) -> None:
        """A recording of an earlier lap can be on time, or even ahead."""
        if lap >= self._radio.authenticator.lap:
            self._precedence.hear(nominal_ns, arrival_ns, lap)

    def _believes(self, sender: int, nominal_ns: int, arrival_ns: int) -> bool:
        if not self._timeliness.believes(sender, nominal_ns, arrival_ns):
            return False
        at_ns, guard_ns = self._steady(arrival_ns), self._config.radio.guard_us * 1000
        self._challenges.is_sure |= self._left.vouches(at_ns, at_ns - nominal_ns, guard_ns)
        if self._challenges.is_sure:
            self._left = self._left._replace(sure_ns=at_ns, ahead_ns=at_ns - nominal_ns)
        return True

    def _doubt_mark(self, nominal_ns: int, arrival_ns: int, lap: Lap) -> None:
        """If all the air is from before the mark, a challenge can tell which is wrong. No old key returns."""
        own, marked = self._radio.authenticator, (self._left.lap, self._left.frame)
        heard = lap, nominal_ns // self._config.radio.frame_ns
        if lap.key_frame == own.lap.key_frame and heard < marked == (own.lap, own.not_before_frame):
            self._behind_ns = arrival_ns if self._behind_ns is None else self._behind_ns
            if arrival_ns - self._behind_ns > listening_ns(self._config):
                log.warning(
                    "the air is earlier than %s says, so the relay asks its neighbours", self._mark.path
                )
                self._left, self._radio = self._left._replace(sure_ns=0), self._new_radio(lap.key_frame, lap)

    def _local(self, steady_ns: int) -> int:
        return steady_ns + round(steady_ns * self._drift) + self._shift_ns

    def _steady(self, local_ns: int) -> int:
        since_ns = local_ns - self._shift_ns
        return since_ns - round(since_ns * self._drift / (1 + self._drift))
