"""A relay on a roof: `Relay` and `OneRadio`, on this machine's clock and a real interface.

It works a little ahead of the air, so that each packet waits in the transmitter when its slot comes.
"""

import asyncio
import logging
import math
import secrets
from functools import partial
from pathlib import Path

from lanterncast.field.challenge import Challenges
from lanterncast.field.interface import RELAY_PRIORITY, Interface, run_in_real_time
from lanterncast.field.keeping import keep, run_watched
from lanterncast.field.network import NOWHERE, SiteFile
from lanterncast.field.precedence import Precedence, listening_ns, lost_s
from lanterncast.field.replay_mark import Mark, ReplayMark
from lanterncast.field.timeliness import Timeliness
from lanterncast.field.warming import warm_up
from lanterncast.mac.authentication import key_frame
from lanterncast.mac.one_radio import OneRadio, Slot
from lanterncast.mac.radio import INBOX
from lanterncast.machines.machine import claim_file_descriptors
from lanterncast.net.config import Cluster, new_secret
from lanterncast.net.connections import connect_near
from lanterncast.net.own_time import STEP_NS, OwnTime, StartAfresh, steady_ns
from lanterncast.net.processes import first_of
from lanterncast.relay.relay import Relay
from lanterncast.relay.shell import Shell
from lanterncast.relay.uplink import Uplink
from lanterncast.relay.viewers.line import Poller
from lanterncast.relay.viewers.vault import Vault
from lanterncast.wire.cable import Feed, Message
from lanterncast.wire.stamps import pulse_of

LEAD_SHARE = 4
"""It works ahead by this part of a frame."""
TALLY_S = 10
VIEWERS = "lc viewers"

log = logging.getLogger(__name__)


def run_rooftop(site: SiteFile, interface_name: str, state: Path, drift_ppm: float = 0) -> None:
    """Until SIGINT or SIGTERM."""
    config = site.config
    interface = Interface(interface_name, config.radio.slot_bytes, config.lateness_ns)
    cluster = site.cables or Cluster(NOWHERE, NOWHERE, NOWHERE, NOWHERE, (), (), secret=new_secret())
    vault = Vault()
    claim_file_descriptors(1)
    warm_up(config)

    async def relay() -> None:
        rooftop = _Rooftop(site, cluster, interface, ReplayMark(state, site), drift_ppm / 1e6)
        run_in_real_time(RELAY_PRIORITY)
        await rooftop.run()

    def viewers() -> None:
        from lanterncast.relay.viewers.process import Post, run_viewers

        run_watched(
            run_viewers([Post(site.viewers, site.access_points)], config.layers, cluster.secret, vault)
        )

    mains = {"lc transmitter": interface.transmit, f"relay {site.id}": lambda: run_watched(relay())}
    log.info("relay %s listens on %s", site.id, interface_name)
    if not config.plan_key:
        log.warning("this site file is too old to check plans by; run `setup` again, and copy the new one")
    if site.access_points:
        mains[VIEWERS] = viewers
        log.info("its viewers are served on %s", site.viewers)
    keep(mains, [interface.socket, *interface.queue, *vault.ends], spare={VIEWERS})


class _WaryUplink(Uplink):
    """It takes nothing from a head-end until both that and the air agree with this gateway's clock."""

    def __init__(self, cluster: Cluster, relay: Relay, own: OwnTime, precedence: Precedence) -> None:
        super().__init__(cluster, relay)
        self._time, self._precedence = own, precedence
        self._warn_frame: float = own.frame + relay.config.radio.frames(TALLY_S)

    def hear(self, message: Message) -> None:
        now_ns, reached = self._time.at(steady_ns()), self.cables.reached
        is_unopposed = self._precedence.is_unopposed(now_ns, reached)
        if not is_unopposed and self._time.frame > self._warn_frame:
            self._warn_frame = math.inf
            log.warning("this gateway is silent, since the air does not agree with its clock")
        if not (self._time.admits(message, vouches=is_unopposed) and self._time.is_sure):
            return
        is_held = isinstance(message, Feed) and not self._precedence.is_in_step
        if not is_held or (is_unopposed and self._precedence.may_lead(now_ns, reached)):
            super().hear(message)


class _Rooftop:
    def __init__(
        self, site: SiteFile, cluster: Cluster, interface: Interface, mark: ReplayMark, drift: float
    ) -> None:
        loop, config = asyncio.get_running_loop(), site.config
        poller = Poller(lambda line: loop.add_reader(line, self._shell.viewers.read), loop.remove_reader)
        dial_viewers = partial(connect_near, site.viewers, cluster.secret)
        self._shell: Shell = Shell(config, cluster.run_id, dial_viewers, poller)
        self._config, self._relay = config, self._shell.relay
        self._interface, self._mark, self._offered = interface, mark, 0
        self._time = OwnTime(config.radio, site.began_s) if config.gateway else None
        self._shift_ns, self._drift = (self._time.at(0), 0.0) if self._time else (0, drift)
        self._timeliness = Timeliness(config, self._relay.clock)
        self._challenges = Challenges(config, site.keys, self._relay.clock, secrets.token_bytes(8))
        self._left, self._keys = mark.read(), site.keys
        """The frame that its last process left, and the last time that either was sure of."""
        self._behind_ns: int | None = None
        """Since when it has heard only air from before that mark."""
        self._precedence = Precedence(config, site.peers, self._local(steady_ns()), self._left.frame)
        self._radio = self._new_radio(0 if config.gateway else self._left.frame)
        self._uplink = self._time and _WaryUplink(cluster, self._relay, self._time, self._precedence)
        self._lead_ns = config.radio.frame_ns // LEAD_SHARE
        self._lost_frames = config.radio.frames(lost_s(config))
        if config.gateway:
            self._precedence.is_in_step = self._left.vouches(steady_ns(), -self._shift_ns, STEP_NS)

    async def run(self) -> None:
        list(self._interface.arrivals())  # These are from before its boot.
        asyncio.get_running_loop().add_reader(self._interface.socket, self._listen)
        chores = [self._play(), self._tally(), self._mark.keep(self._mark_now)]
        await first_of(*chores, *([self._uplink.cables.run()] if self._uplink else []))

    async def _play(self) -> None:
        frame_ns = self._config.radio.frame_ns
        start_ns, order = self._local(steady_ns()), b""
        while True:
            earliest_ns = max(start_ns + frame_ns // 2, self._local(steady_ns()) - frame_ns)
            start_ns = earliest_ns + (self._timeliness.ahead_ns - earliest_ns) % frame_ns
            await self._until_before(start_ns)
            self._listen()
            radio = self._radio
            inbox, order = radio.begin_frame(start_ns, order), b""
            if inbox:
                radio.expect(order := self._shell.step(inbox))
                if self._challenges.is_sure:
                    self._shell.tend()
                if self._uplink:
                    self._uplink.report()
            await self._check(inbox)
            for slot in radio.slots():
                if abs(slot.start_ns - start_ns) < 2 * frame_ns:
                    await self._until_before(slot.start_ns)
                    if steady_ns() < (at_ns := self._steady(slot.start_ns)) and (packet := self._fill(slot)):
                        self._interface.send_at(at_ns, packet)
                        self._offered += 1

    def _fill(self, slot: Slot) -> bytes:
        radio, challenges = self._radio, self._challenges
        frame_ns = slot.start_ns - slot.slot * self._config.radio.frame_ns // self._config.radio.slots
        if radio.is_sure_of(slot) and not radio.is_spent:
            packet = challenges.packet_for(self._relay.clock.frame_at(frame_ns), slot.slot)
            if packet:
                return packet
        return radio.send(slot) if challenges.is_sure else b""

    def _new_radio(self, not_before_frame: int) -> OneRadio:
        return OneRadio(self._config, self._keys, secrets.randbits(8), not_before_frame)

    def _mark_now(self) -> Mark:
        frame, precedence = self._radio.not_before_frame, self._precedence
        if self._time:
            is_sure = precedence.is_in_step and not precedence.is_overtaken
            frame = frame if self._relay.epoch else self._left.frame
            return Mark(frame, steady_ns() * is_sure, -self._shift_ns)
        return self._left._replace(frame=frame)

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
        if self._time:
            self._time.check()
        elif inbox and self._relay.frame - pulse_of(INBOX.unpack_from(inbox)[3]) > self._lost_frames:
            raise StartAfresh("it has no word from any gateway")

    async def _tally(self) -> None:
        interface = self._interface
        while True:
            before, self._offered = interface.sent, 0
            chunks = self._relay.refused_chunks
            self._radio.dropped.clear()
            await asyncio.sleep(TALLY_S)
            interface.check()
            if self._offered and not self._challenges.is_sure:
                log.warning("no neighbour answers this relay, so what it hears may be a recording")
            dropped = self._radio.dropped
            if forged := self._relay.refused_chunks - chunks:
                log.warning("%d pieces of plans were forged: the network's key may be stolen", forged)
            late = max(0, self._offered - (interface.sent - before))
            level = (
                logging.WARNING if 10 * max(late, dropped.total()) > self._offered + 100 else logging.DEBUG
            )
            words = "in %d s, %d of %d packets were too late to send; refused: %s"
            log.log(level, words, TALLY_S, late, self._offered, dict(dropped) or "none")

    def _listen(self) -> None:
        for packet, at_ns in self._interface.arrivals():
            if not self._challenges.takes(packet, arrival_ns := self._local(at_ns)):
                witness = self._precedence.hear if self._time else self._doubt_mark
                self._radio.hear(packet, arrival_ns, self._believes, witness)

    def _believes(self, sender: int, nominal_ns: int, arrival_ns: int) -> bool:
        if not self._timeliness.believes(sender, nominal_ns, arrival_ns):
            return False
        at_ns, guard_ns = self._steady(arrival_ns), self._config.radio.guard_us * 1000
        self._challenges.is_sure |= self._left.vouches(at_ns, at_ns - nominal_ns, guard_ns)
        if self._challenges.is_sure:
            self._left = Mark(self._left.frame, at_ns, at_ns - nominal_ns)
        return True

    def _doubt_mark(self, nominal_ns: int, arrival_ns: int) -> None:
        """If all the air is from before the mark, a challenge can tell which is wrong. No old key returns."""
        frame, least = self._left.frame, key_frame(self._keys, self._left.frame)
        if least <= nominal_ns // self._config.radio.frame_ns < frame == self._radio.not_before_frame:
            self._behind_ns = arrival_ns if self._behind_ns is None else self._behind_ns
            if arrival_ns - self._behind_ns > listening_ns(self._config):
                log.warning(
                    "the air is earlier than %s says, so the relay asks its neighbours", self._mark.path
                )
                self._left, self._radio = Mark(least), self._new_radio(least)

    def _local(self, steady_ns: int) -> int:
        return steady_ns + round(steady_ns * self._drift) + self._shift_ns

    def _steady(self, local_ns: int) -> int:
        since_ns = local_ns - self._shift_ns
        return since_ns - round(since_ns * self._drift / (1 + self._drift))
