"""The production hubs, deputies, shards and voters of a cluster, on virtual machines.

Relays and head-ends only check the time that they are given. The air's command has a deputy's steward for its
conductor, and a deputy's copy for its recorder.
"""

import asyncio
import dataclasses
from contextlib import suppress
from itertools import combinations, count

from msgspec.structs import replace

from lanterncast.emulator.air import air_messages as air
from lanterncast.emulator.air.deputy import Deputy, _Copy, _Steward, run_copy
from lanterncast.emulator.air.hub import run_hub
from lanterncast.emulator.air.loading import warm_up
from lanterncast.emulator.air.relay_history import RelayHistory
from lanterncast.emulator.air.shard import run_shard
from lanterncast.emulator.cluster.launcher import _TERMS_AHEAD
from lanterncast.emulator.cluster.layout import on_machines
from lanterncast.model.districts import district_count
from lanterncast.nodes.relay.shell import POWER_CUT, WOKEN
from lanterncast.protocol.mac.inboxes import CLOCK_GRAIN_NS
from lanterncast.protocol.mac.radio import INBOX
from lanterncast.protocol.net.config import Settings
from lanterncast.protocol.net.connections import REDIAL_S
from lanterncast.protocol.net.inquiries import running_show
from lanterncast.protocol.net.processes import first_of
from lanterncast.protocol.net.ticks import LastTick, ticks
from lanterncast.protocol.net.transport import Deframer, framed
from tests.air.virtual_machines import Machines
from tests.cluster.rig import eventually

RUN, OFFSET_MS, DRIFT_PPM = "run", 20, 100
CONTROLLERS = "c0", "c1", "c2"


class ClockStep(Exception):
    pass


class Conductor(_Steward):
    async def conduct(self, connection, joins):
        self.joined = set()
        await self._line.open(connection)
        self._line.send(air.Recall() if joins else air.Release())
        await first_of(self._line.until_closed(), self._watch())

    def _hear(self, message):
        super()._hear(message)
        if isinstance(message, air.Began):
            self._line.send(air.Allow(message.frame + 10))
        elif isinstance(message, air.ShardNews):
            (self.joined.add if message.news == "joined" else self.joined.discard)(message.shard)
        elif isinstance(message, air.Deposed):
            self._line.send(air.Halt())
        elif isinstance(message, air.Halt):
            self._line.close()


class City(Machines):
    def __init__(self, monkeypatch, mesh, folder, groups=2):
        super().__init__(monkeypatch)
        monkeypatch.setattr("lanterncast.emulator.air.hub.is_busy", lambda pid: False)
        monkeypatch.setattr("lanterncast.protocol.net.restart_memory.DISK_S", 60)
        self.mesh = mesh = dataclasses.replace(mesh, radio=replace(mesh.radio, frame_ms=50))
        self.groups, self._folder = [f"g{n}" for n in range(groups)], folder
        self.hosts = ["air", "he", *CONTROLLERS, *self.groups]
        places = {"air": "air", "head_ends": ["he"], "controllers": CONTROLLERS, "groups": self.groups}
        self._idle = on_machines(mesh, Settings(), **places, first_port=9000)
        self.cluster, self._lives = replace(self._idle, run_id=RUN), count(1)
        self.seen, self.mains, self._has_launched = {}, {}, False
        """By node: when it was last given a frame, and which."""
        self.meeting_s = 0
        """From the start of the air's hub until its conductor dials it."""
        warm_up(mesh)
        for host in self.hosts:
            self.boot(host)
        self.wait(1)
        eventually(lambda: all((folder / host).exists() for host in self.groups), "the disk")

    def boot(self, host):
        cluster, mesh, name = self.cluster, self.mesh, "head-end 0"
        if host == "air":
            mains = {"command": self._command}
        elif host == "he":
            last = LastTick()
            mains = {name: lambda: self._follow(name, last)}
        elif host in CONTROLLERS:
            mains = {(name := f"controller {host[1]}"): lambda: self._follow(name, None)}
        else:
            group, past = int(host[1]), RelayHistory(self._folder / host)
            mains = {f"shard {group}": lambda: run_shard(self._idle, mesh, group, past)}
            mains[f"deputy {group}"] = lambda: Deputy(self._idle, mesh, group + 1, None).run()
            if district_count(mesh) > 1:
                mains[f"copy {group}"] = lambda: run_copy(self._idle, mesh, group + 1)
            for relay in cluster.relays_of(group, len(mesh.relays)):
                mains[f"relay {relay}"] = lambda relay=relay: self._relay(relay, next(self._lives))
        self.power_off(host)
        for each, main in mains.items():
            self.mains[each] = host, main
            self.seen.pop(each, None)
            self.restart(each)

    def restart(self, name):
        host, main = self.mains[name]
        self.start(host, name, main())

    def power_off(self, host):
        for process in self.on(host):
            self.kill(process.name)

    def freeze(self, host, is_frozen=True):
        for process in self.on(host):
            process.is_stopped = is_frozen

    def on(self, host):
        return [process for process in self.processes.values() if process.host == host]

    def split(self, *islands):
        """A host that is in none is alone."""
        pairs = map(frozenset, combinations(self.hosts, 2))
        self.cuts = {pair for pair in pairs if not any(pair <= set(island) for island in islands)}

    def cut_off(self, host):
        self.cuts |= {frozenset((host, other)) for other in self.hosts if other != host}

    def left_out(self):
        """The nodes that are not being given the furthest air's frames."""
        nodes = [name for name in self.processes if name.startswith(("relay", "head-end", "controller"))]
        seen = {name: self.seen.get(name, (0, 0)) for name in nodes}
        furthest = max(frame for _, frame in seen.values())
        return [name for name, (at, frame) in seen.items() if at < self.now - 0.2 or frame < furthest - 4]

    @property
    def has_all_shards(self):
        """By what the conductor has heard."""
        return len(self.conductor.joined) == len(self.groups)

    def hears(self, shard):
        """As the conductor does, by its launcher's beats."""
        process = self.processes.get(shard)
        return process and not process.is_stopped and self._reaches("air", process.host)

    async def _command(self):
        cluster, mesh = self.cluster, self.mesh
        while True:
            show = None
            while self._has_launched and not (show := await running_show(cluster, mesh)):
                await asyncio.sleep(0.5)
            self._has_launched, term = True, show.hub_term.succeeded_by(0, _TERMS_AHEAD).term if show else 0
            physics = air.Physics(RUN, mesh.digest, 1, OFFSET_MS, DRIFT_PPM, cluster.settings.delay_s)
            self.start("air", "hub", run_hub(cluster, mesh, physics, term))
            self.start("air", "recorder", self.record())
            await asyncio.sleep(self.meeting_s)
            line = await self.dial(cluster.hub, "", air.CONDUCTOR_AGAIN if show else air.CONDUCTOR)
            self.conductor = Conductor(cluster, mesh, self)
            await self.conductor.conduct(line, show)
            await asyncio.sleep(0.1)

    async def record(self):
        recorder = _Copy(self.mesh, [])
        while True:
            await recorder.follow(self.cluster, self.cluster.caller_name(air.RECORDER), "air")
            await asyncio.sleep(REDIAL_S)

    async def _follow(self, name, last):
        if not last:
            self.seen.pop(name, None)
        async for tick in ticks(self.cluster, name, last_tick=last):
            self._see(name, tick.frame)

    async def _relay(self, relay, life):
        loop, frame_ns, last = asyncio.get_running_loop(), self.mesh.radio.frame_ns, None
        self.seen.pop(name := f"relay {relay}", None)
        shard = self.cluster.groups[self.cluster.group_of(relay)].shard
        while True:
            caller = f"{name} {life}{WOKEN * bool(last)}@{RUN}"
            with await self.dial(shard, "", caller) as radio, suppress(OSError):
                deframer = Deframer()
                while data := await loop.sock_recv(radio, 1 << 16):
                    for inbox in deframer.feed(data):
                        if inbox == POWER_CUT:
                            return self.restart(name)
                        frame = round((local_ns := INBOX.unpack_from(inbox)[0]) / frame_ns)
                        self._see(name, frame)
                        if last:
                            true_ns = (frame - last[0]) * frame_ns
                            step_ns = abs(local_ns - last[1] - true_ns) - true_ns * DRIFT_PPM / 1e6
                            assert step_ns <= OFFSET_MS * 1e6
                            if step_ns > CLOCK_GRAIN_NS:
                                raise ClockStep(f"{name}, by {step_ns} ns in frame {frame}")
                        last = frame, local_ns
                        radio.send(framed(b"no order"))
            await asyncio.sleep(REDIAL_S)

    def _see(self, name, frame):
        if (back := self.seen.get(name, (0, 0))[1] - frame) > 0:
            assert back < self.mesh.radio.frames(1), f"the time of {name} has gone far back"
            raise ClockStep(f"{name}, back by {back} frames")
        self.seen[name] = self.now, frame
