"""A relay on a roof: `Relay` and `OneRadio`, on this machine's clock and a real interface.

It works a little ahead of the air, so that each packet waits in the transmitter when its slot comes.
"""

import asyncio
import logging
import math
import secrets
from functools import partial
from pathlib import Path

from lanterncast.field.interface import Interface
from lanterncast.field.keeping import keep, run_watched
from lanterncast.field.network import NOWHERE, SiteFile
from lanterncast.field.replay_mark import ReplayMark
from lanterncast.field.timeliness import Timeliness
from lanterncast.field.warming import warm_up
from lanterncast.mac.one_radio import OneRadio
from lanterncast.mac.radio import INBOX
from lanterncast.net.config import Cluster, new_secret
from lanterncast.net.connections import connect_near
from lanterncast.net.own_time import OwnTime, StartAfresh, steady_ns
from lanterncast.net.processes import first_of
from lanterncast.relay.relay import Relay
from lanterncast.relay.shell import Shell
from lanterncast.relay.uplink import Uplink
from lanterncast.relay.viewers.line import Poller
from lanterncast.relay.viewers.vault import Vault
from lanterncast.wire.cable import PROMISE_S, Message
from lanterncast.wire.stamps import pulse_of

LEAD_SHARE = 4
"""It works ahead by this part of a frame."""
TALLY_S = 10

log = logging.getLogger(__name__)


def run_rooftop(site: SiteFile, interface_name: str, state: Path, drift_ppm: float = 0) -> None:
    """Until SIGINT or SIGTERM."""
    config = site.config
    interface = Interface(interface_name, config.radio.slot_bytes, config.lateness_ns)
    cluster = site.cables or Cluster(NOWHERE, NOWHERE, NOWHERE, NOWHERE, (), (), secret=new_secret())
    vault = Vault()
    warm_up(config)

    async def relay() -> None:
        await _Rooftop(site, cluster, interface, ReplayMark(state, site), drift_ppm / 1e6).run()

    def viewers() -> None:
        from lanterncast.relay.viewers.process import Post, run_viewers

        run_watched(
            run_viewers([Post(site.viewers, site.access_points)], config.layers, cluster.secret, vault)
        )

    mains = {"lc transmitter": interface.transmit, f"relay {site.id}": lambda: run_watched(relay())}
    log.info("relay %s listens on %s", site.id, interface_name)
    if site.access_points:
        mains["lc viewers"] = viewers
        log.info("its viewers are served on %s", site.viewers)
    keep(mains, [interface.socket, *interface.queue, *vault.ends])


class _WaryUplink(Uplink):
    """It takes nothing from a head-end until both that and the air agree with this gateway's clock."""

    def __init__(self, cluster: Cluster, relay: Relay, own: OwnTime, timeliness: Timeliness) -> None:
        super().__init__(cluster, relay)
        self._time, self._timeliness = own, timeliness
        self._warn_frame: float = own.frame + relay.config.radio.frames(TALLY_S)

    def hear(self, message: Message) -> None:
        may_lead = self._timeliness.may_lead(self._time.at(steady_ns()))
        if not may_lead and self._time.frame > self._warn_frame:
            self._warn_frame = math.inf
            log.warning("this gateway is silent, since the air does not agree with its clock or its key")
        if self._time.admits(message, vouches=may_lead) and self._time.is_sure:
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
        self._timeliness = Timeliness(config, self._relay.clock, self._local(steady_ns()))
        self._radio = OneRadio(config, site.keys, secrets.randbits(8), mark.read())
        self._uplink = self._time and _WaryUplink(cluster, self._relay, self._time, self._timeliness)
        self._lead_ns = config.radio.frame_ns // LEAD_SHARE
        self._lost_frames = config.radio.frames(max(PROMISE_S, config.delay_s))
        """It then has no video left to lose, and forgets the time, since a gateway may bring another."""

    async def run(self) -> None:
        list(self._interface.arrivals())  # These are from before its boot.
        asyncio.get_running_loop().add_reader(self._interface.socket, self._listen)
        chores = [self._play(), self._tally(), self._mark.keep_ahead_of(self._radio)]
        await first_of(*chores, *([self._uplink.cables.run()] if self._uplink else []))

    async def _play(self) -> None:
        radio, frame_ns = self._radio, self._config.radio.frame_ns
        start_ns, order = self._local(steady_ns()), b""
        while True:
            earliest_ns = max(start_ns + frame_ns // 2, self._local(steady_ns()) - frame_ns)
            start_ns = earliest_ns + (self._timeliness.ahead_ns - earliest_ns) % frame_ns
            await self._until_before(start_ns)
            self._listen()
            inbox, order = radio.begin_frame(start_ns, order), b""
            if inbox:
                radio.expect(order := self._shell.step(inbox))
                self._shell.tend()
                if self._uplink:
                    self._uplink.report()
            await self._check(inbox)
            for slot in radio.slots():
                if abs(slot.start_ns - start_ns) < 2 * frame_ns:
                    await self._until_before(slot.start_ns)
                    if steady_ns() < (at_ns := self._steady(slot.start_ns)) and (packet := radio.send(slot)):
                        self._interface.send_at(at_ns, packet)
                        self._offered += 1

    async def _until_before(self, local_ns: int) -> None:
        """Slots that are close together share a wake."""
        wait_ns = self._steady(local_ns) - self._lead_ns - steady_ns()
        await asyncio.sleep(wait_ns / 1e9 if wait_ns > self._lead_ns // 2 else 0)

    async def _check(self, inbox: bytes | None) -> None:
        if self._relay.misconfigured:
            await asyncio.sleep(TALLY_S)
            raise StartAfresh("its site file is not for the mesh that is on the air, so it is silent")
        if self._radio.is_spent or self._timeliness.is_contradicted:
            raise StartAfresh("the air has changed to another time or a new key")
        if self._time:
            self._time.check()
        elif inbox and self._relay.frame - pulse_of(INBOX.unpack_from(inbox)[3]) > self._lost_frames:
            raise StartAfresh("it has no word from any gateway")

    async def _tally(self) -> None:
        interface, dropped = self._interface, self._radio.dropped
        while True:
            before, self._offered = interface.sent, 0
            dropped.clear()
            await asyncio.sleep(TALLY_S)
            interface.check()
            late = max(0, self._offered - (interface.sent - before))
            level = (
                logging.WARNING if 10 * max(late, dropped.total()) > self._offered + 100 else logging.DEBUG
            )
            words = "in %d s, %d of %d packets were too late to send; refused: %s"
            log.log(level, words, TALLY_S, late, self._offered, dict(dropped) or "none")

    def _listen(self) -> None:
        for packet, at_ns in self._interface.arrivals():
            self._timeliness.note_traffic(arrival_ns := self._local(at_ns))
            self._radio.hear(packet, arrival_ns, self._timeliness.believes)

    def _local(self, steady_ns: int) -> int:
        return steady_ns + round(steady_ns * self._drift) + self._shift_ns

    def _steady(self, local_ns: int) -> int:
        since_ns = local_ns - self._shift_ns
        return since_ns - round(since_ns * self._drift / (1 + self._drift))
