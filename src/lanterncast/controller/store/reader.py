"""Every commit, in order, for the record: the reader, and the end of it in each controller."""

import asyncio
import contextlib
import logging
import socket
from collections.abc import AsyncGenerator

from lanterncast.controller.store.client import Client
from lanterncast.controller.store.keys import KEPT_EPOCHS, Entry
from lanterncast.controller.store.peers import READER
from lanterncast.net.config import Cluster
from lanterncast.net.connections import REDIAL_S, dial
from lanterncast.net.transport import Channel, receive
from lanterncast.wire.cable import Commit

log = logging.getLogger(__name__)


async def committed(cluster: Cluster) -> AsyncGenerator[Commit, None]:
    """This run's epochs, after the last of any earlier run, for as long as one controller can be reached.

    It listens to every member. If one of them contradicts an earlier commit, that epoch comes a second time,
    so that the record shows the broken promise.
    """
    arrivals: asyncio.Queue[Entry] = asyncio.Queue(KEPT_EPOCHS)
    seen: dict[int, Entry] = {}

    async def follow(seat: int) -> None:
        while True:
            connection = await dial(cluster.controllers[seat].store, cluster.secret, READER)
            with contextlib.suppress(OSError):
                reader, writer = await asyncio.open_connection(sock=connection)
                with contextlib.closing(writer):
                    while True:
                        await arrivals.put(await receive(reader, Entry))
            await asyncio.sleep(REDIAL_S)

    followers = [asyncio.create_task(follow(seat)) for seat in range(len(cluster.controllers))]
    newest = 0
    try:
        while True:
            entry = await arrivals.get()
            if entry.epoch > newest:
                newest = entry.epoch
            elif seen.get(entry.epoch, entry) != entry:
                log.error("the store has given two plans for epoch %d", entry.epoch)
            else:
                continue
            seen[entry.epoch] = entry
            if len(seen) > KEPT_EPOCHS:
                del seen[min(seen)]
            yield entry.commit()
    finally:
        for follower in followers:
            follower.cancel()


class Readers:
    """The readers connected to one controller. A new one is sent all of this run that the store has kept."""

    def __init__(self, run_id: str) -> None:
        self._run_id = run_id
        self._sent_epochs: dict[Channel[None], int] = {}

    async def serve(self, connection: socket.socket) -> None:
        channel = Channel[None](None, lambda _: None)
        await channel.open(connection)
        self._sent_epochs[channel] = 0
        try:
            await channel.until_closed()
        finally:
            del self._sent_epochs[channel]

    async def update(self, client: Client) -> None:
        if not (channels := list(self._sent_epochs)):
            return
        entries = await client.entries_after(min(self._sent_epochs.values()))
        inherited = max((entry.epoch for entry in entries if entry.run_id != self._run_id), default=0)
        for channel in self._sent_epochs.keys() & channels:
            for entry in entries:
                if entry.epoch >= inherited and entry.epoch > self._sent_epochs[channel]:
                    channel.send(entry)
                    self._sent_epochs[channel] = entry.epoch
