"""Every commit, in order, for the record: the reader, and the end of it in each controller.

Invariant: a commit is dated by when a member of the store was seen to hold it, however long the news takes
to reach the reader. A majority have dated it before it is settled, and a controller tells the reader before
it acts on it, so a date is not late even if the writer dies.
"""

import asyncio
import contextlib
import logging
import socket
import sys
from collections.abc import AsyncGenerator, AsyncIterator, Callable, Iterator, Mapping

import msgspec
from msgspec import Struct

from lanterncast.nodes.controller.store.client import Client
from lanterncast.nodes.controller.store.keys import EPOCHS, KEPT_EPOCHS, Contents, Entry
from lanterncast.nodes.controller.store.peers import READER
from lanterncast.protocol.messages.cable import Commit
from lanterncast.protocol.net.config import Address, Cluster
from lanterncast.protocol.net.connections import REDIAL_S, dial
from lanterncast.protocol.net.hub_voting import hub_addresses
from lanterncast.protocol.net.transport import Channel, receive

WRITER_S = 1
"""How long other members' word of a commit waits for that of the one that wrote it, which may have died."""

log = logging.getLogger(__name__)


class Sighting(Struct, frozen=True, array_like=True):
    entry: Entry
    frame: int | None
    """In which this member first saw it in the store; None if it did not know the time."""
    proposed: int | None = None
    """From its writer alone: the frame in which it asked to commit. An earlier date is a stale clock's."""
    generation: int = 0
    newest: int = 0
    """The store's generation and its newest epoch, unless that member's release does not say."""


class History:
    """Tells a store that has gone on from what was read of it, from one that has gone back."""

    def __init__(self, seen: Mapping[int, Entry]) -> None:
        """`seen` is kept up to date with the newest that have been read, by epoch."""
        self._seen, self._generation = seen, 0
        self._inherited: Mapping[int, Entry] = {}

    def is_given_up_by(self, sighting: Sighting) -> bool:
        if sighting.generation > self._generation:
            self._generation, self._inherited = sighting.generation, dict(self._seen)
            if sighting.newest < max(self._inherited, default=0):
                return True
        return self._inherited.get(sighting.entry.epoch, sighting.entry) != sighting.entry


async def committed(
    cluster: Cluster, joined_run: str = "", on_restore: Callable[[], object] = lambda: None
) -> AsyncGenerator[tuple[Commit, int | None], None]:
    """What `sightings` gives, unpacked."""
    async with contextlib.aclosing(sightings(cluster, joined_run, on_restore)) as seen:
        async for sighting in seen:
            yield sighting.entry.commit(), sighting.frame


async def sightings(
    cluster: Cluster, joined_run: str = "", on_restore: Callable[[], object] = lambda: None
) -> AsyncGenerator[Sighting, None]:
    """This run's epochs, after the last of any earlier run, for as long as one controller can be reached.

    Each comes with the frame in which it was seen. It listens to every member. If one of them contradicts an
    earlier commit, that epoch comes a second time, so that the record shows the broken promise.

    For a `joined_run` the deputies also tell what they have read, since the store may have no majority.

    It calls `on_restore` if the store has been founded anew without what has been read, as from a backup.
    """
    arrivals: asyncio.Queue[Sighting] = asyncio.Queue(KEPT_EPOCHS)
    seen: dict[int, Entry] = {}
    history = History(seen)

    async def follow(address: Address, secret: str, only_run: str = "") -> None:
        while True:
            connection = await dial(address, secret, READER)
            with contextlib.suppress(OSError):
                reader, writer = await asyncio.open_connection(sock=connection)
                with contextlib.closing(writer):
                    while True:
                        sighting = await receive(reader, Sighting)
                        if history.is_given_up_by(sighting):
                            on_restore()
                        if only_run in ("", sighting.entry.run_id):
                            await arrivals.put(sighting)
            await asyncio.sleep(REDIAL_S)

    sources = [follow(place.store, cluster.store_secret) for place in cluster.controllers]
    sources += (
        follow(member_index, cluster.secret, joined_run)
        for member_index in hub_addresses(cluster)[1:]
        if joined_run
    )
    followers = [asyncio.create_task(source) for source in sources]
    newest = 0
    try:
        async for entry, frame in earliest_dates(arrivals):
            if entry.epoch > newest:
                newest = entry.epoch
            elif seen.get(entry.epoch, entry) != entry:
                log.error("the store has given two plans for epoch %d", entry.epoch)
            else:
                continue
            seen[entry.epoch] = entry
            if len(seen) > KEPT_EPOCHS:
                del seen[min(seen)]
            yield Sighting(entry, frame)
    finally:
        for follower in followers:
            follower.cancel()


async def earliest_dates(arrivals: asyncio.Queue[Sighting]) -> AsyncIterator[tuple[Entry, int | None]]:
    """In the order of their first coming. An entry that has been given once is given again without a wait."""
    held: dict[Entry, Sighting] = {}
    loop, newest, give_up_s = asyncio.get_running_loop(), 0, None
    while True:
        try:
            async with asyncio.timeout_at(give_up_s):
                sighting = await arrivals.get()
        except TimeoutError:
            settled = list(held)
        else:
            entry, before = sighting.entry, held.get(sighting.entry)
            if before is None or not (sighting.proposed or 0) <= (before.frame or 0) <= (sighting.frame or 0):
                held[entry] = sighting
            is_final = sighting.proposed is not None or not sighting.frame or entry.epoch <= newest
            settled = [other for other in held if other.epoch <= entry.epoch] if is_final else []
        for entry in settled:
            newest = max(newest, entry.epoch)
            yield entry, held.pop(entry).frame
        give_up_s = (give_up_s or loop.time() + WRITER_S) if held else None


class Readers:
    """The readers connected to one controller. A new one is sent all of this run that the store has kept."""

    def __init__(self, run_id: str) -> None:
        self.frame: int | None = None
        """Air time, as this controller knows it."""
        self.generation = 0
        self._run_id = run_id
        self._dates: dict[Entry, int | None] = {}
        self._proposals: dict[int, int | None] = {}
        """The epoch that this controller is trying to commit, and since when."""
        self._sent_epochs: dict[Channel[None], int] = {}

    async def serve(self, connection: socket.socket) -> None:
        channel = Channel[None](None, lambda _: None)
        await channel.open(connection)
        self._sent_epochs[channel] = 0
        try:
            await channel.until_closed()
        finally:
            del self._sent_epochs[channel]

    @contextlib.contextmanager
    def proposing(self, commit: Commit | None) -> Iterator[None]:
        """Its writer dates a commit only once it is settled."""
        self._proposals = {commit.plan.epoch: self.frame} if commit else {}
        try:
            yield
        finally:
            self._proposals = {}

    def learn(self, changes: Contents) -> None:
        """Of what this controller's member holds, whether or not it is settled yet."""
        for key in sorted(key for key in changes if key.startswith(EPOCHS)):
            if (entry := msgspec.msgpack.decode(changes[key], type=Entry)).epoch not in self._proposals:
                self._dates.setdefault(entry, self.frame)
        for entry in list(self._dates)[: -2 * KEPT_EPOCHS]:
            del self._dates[entry]

    async def update(self, client: Client) -> None:
        channels = list(self._sent_epochs)
        unsent = [*self._sent_epochs.values(), *(epoch - 1 for epoch in self._proposals)]
        entries = await client.entries_after(min(unsent, default=sys.maxsize))
        sightings = [
            Sighting(
                entry,
                self._dates.setdefault(entry, self.frame),
                self._proposals.pop(entry.epoch, None),
                self.generation,
                entries[-1].epoch,
            )
            for entry in entries
        ]
        inherited = max((entry.epoch for entry in entries if entry.run_id != self._run_id), default=0)
        for channel in self._sent_epochs.keys() & channels:
            for sighting in sightings:
                if sighting.entry.epoch >= max(inherited, self._sent_epochs[channel] + 1):
                    channel.send(sighting)
                    self._sent_epochs[channel] = sighting.entry.epoch
