"""Machines on a virtual clock and a virtual network, for the production code's coroutines to run on.

Each process is an event loop that is stepped by hand. A frozen one is not stepped.
"""

import asyncio
import importlib
import select
import socket
from contextlib import suppress
from types import SimpleNamespace

from lanterncast.protocol.net.connections import CONNECT_S, DEAD_PEER_S, REDIAL_S

STEP_S = 0.025
MODULES = [f"emulator.{name}" for name in ("air.hub", "air.deputy", "air.shard", "machines.heartbeat")]
MODULES += ["protocol.net.hub_voting", "protocol.net.inquiries"]


class Process(asyncio.SelectorEventLoop):
    def __init__(self, machines, host, name):
        super().__init__()
        self.host, self.name, self.is_stopped, self.time = host, name, False, lambda: machines.now
        self.set_exception_handler(lambda _, context: machines.errors.append(context))

    def turn(self):
        self.call_soon(self.stop)
        self.run_forever()

    @property
    def has_work(self):
        is_due = self._scheduled and self._scheduled[0].when() < self.time() + 1e-10
        return not self.is_stopped and bool(self._ready or is_due or self._selector.select(0))


class End:
    """One end of a connection: `socket` is the process's, and `wire` the network's."""

    def __init__(self, process):
        self.process, self.cut_s = process, 0.0
        self.socket, self.wire = socket.socketpair(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK)


class Machines:
    def __init__(self, monkeypatch):
        self.now, self.errors, self.processes = 1000.0, [], {}
        self.cuts = set()
        """Each is a set of two hosts."""
        self._listeners, self._others, self._dead = {}, {}, []
        stand_ins = {"dial": self.dial, "dial_once": self.dial_once, "serve": self.serve}
        stand_ins |= {"listen": lambda address: address, "time": SimpleNamespace(monotonic=lambda: self.now)}
        monkeypatch.setattr("lanterncast.emulator.air.takeover._LOOK_S", STEP_S)
        for module in (importlib.import_module(f"lanterncast.{name}") for name in MODULES):
            for name in stand_ins.keys() & vars(module):
                monkeypatch.setattr(module, name, stand_ins[name])

    def start(self, host, name, main):
        self.kill(name)
        process = self.processes[name] = Process(self, host, name)
        process.main = process.create_task(main)

    def kill(self, name):
        self._dead += filter(None, [self.processes.pop(name, None)])

    def _bury(self):
        """Between turns, since loops cannot nest. Its lines go first, so it has no last words."""
        while self._dead:
            process = self._dead.pop()
            ends = [end for end in self._others if end.process is process]
            for end in ends:
                with suppress(OSError):
                    end.socket.shutdown(socket.SHUT_RDWR)
            process.set_exception_handler(lambda *_: None)
            process.turn()
            while tasks := asyncio.all_tasks(process):
                for task in tasks:
                    task.cancel()
                process.turn()
            process.turn()
            process.close()
            for end in ends:
                end.socket.close()

    def close(self):
        for name in list(self.processes):
            self.kill(name)
        self._bury()
        for end in self._others:
            end.wire.close(), end.socket.close()

    def wait(self, seconds):
        for _ in range(round(seconds / STEP_S)):
            self.now += STEP_S
            self._bury()
            for end, other in list(self._others.items()):
                end.cut_s = 0 if self._reaches(end.process.host, other.process.host) else end.cut_s + STEP_S
                if end.cut_s >= DEAD_PEER_S:
                    self._hang_up(end)
            while self._carry() | bool(busy := [each for each in self.processes.values() if each.has_work]):
                for process in busy:
                    self._bury()
                    if not process.is_closed():
                        process.turn()
                        if process.main.done() and self.processes.get(process.name) is process:
                            process.main.result()
                            self.kill(process.name)
            assert not self.errors

    def _reaches(self, host, other):
        return frozenset((host, other)) not in self.cuts

    def _carry(self):
        ends, poll, has_carried = {end.wire.fileno(): end for end in self._others}, select.poll(), False
        for descriptor, end in ends.items():
            if not end.cut_s:
                poll.register(descriptor, select.POLLIN)
        for end in (ends[descriptor] for descriptor, _ in poll.poll(0)):
            try:
                if not (data := end.wire.recv(1 << 16, socket.MSG_PEEK)):
                    raise ConnectionResetError
                end.wire.recv(self._others[end].wire.send(data))
            except BlockingIOError:
                continue
            except OSError:
                self._hang_up(end)
            has_carried = True
        return has_carried

    def _hang_up(self, end):
        if other := self._others.pop(end, None):
            del self._others[other]
            end.wire.close(), other.wire.close()

    async def serve(self, address, secret, on_peer):
        async with asyncio.TaskGroup() as peers:
            self._listeners[address] = asyncio.get_running_loop(), peers, on_peer
            try:
                await asyncio.Event().wait()
            finally:
                del self._listeners[address]

    async def dial_once(self, address, secret, name, *_, **__):
        process = asyncio.get_running_loop()
        if not self._reaches(process.host, address.host):
            await asyncio.sleep(CONNECT_S)
            raise ConnectionError("unreachable")
        if address not in self._listeners or process not in self.processes.values():
            raise ConnectionRefusedError
        listener, peers, on_peer = self._listeners[address]
        ours, theirs = End(process), End(listener)
        self._others |= {ours: theirs, theirs: ours}
        peers.create_task(on_peer(name, theirs.socket))
        return ours.socket

    async def dial(self, address, secret, name, **_):
        while True:
            with suppress(OSError):
                return await self.dial_once(address, secret, name)
            await asyncio.sleep(REDIAL_S)
