"""A process that serves the viewers of some relays, as their access points would.

It gives way to every node, and no relay waits for it. So a crowd that is too large for the machine costs
its own pictures, and never the air.
"""

import asyncio
import errno
import logging
import signal
import socket
from collections.abc import Awaitable, Callable, Sequence
from contextlib import closing
from functools import partial
from typing import NamedTuple

from lanterncast.model.errors import Unavailable
from lanterncast.model.mesh import Layer
from lanterncast.model.signage import Signage
from lanterncast.nodes.relay.hls.transcoder import Transcoders
from lanterncast.nodes.relay.viewers.door import Door
from lanterncast.nodes.relay.viewers.news import Service
from lanterncast.nodes.relay.viewers.poster import Poster
from lanterncast.nodes.relay.viewers.relay_lines import RelayLines
from lanterncast.nodes.relay.viewers.routes import Routes
from lanterncast.nodes.relay.viewers.server import Shared, ViewerServer
from lanterncast.nodes.relay.viewers.showing import Muxer
from lanterncast.nodes.relay.viewers.socket_store import Memory, SocketStore, claim_port, listen_for_viewers
from lanterncast.protocol.net.config import Address
from lanterncast.protocol.net.connections import serve_near
from lanterncast.protocol.net.processes import die_if_stuck, first_of, give_way
from lanterncast.system.garbage import collect_in_short_pauses

REBIND_S = 1

log = logging.getLogger(__name__)


class Post(NamedTuple):
    """Where one relay's viewers are served."""

    address: Address
    access_points: Sequence[str]
    front: Address | None = None
    """Where a viewer who asks for another access point is sent."""
    on_full: Callable[[], None] = lambda: None
    """Called when there is no place for a newcomer, but that of another viewer."""


async def run_viewers(
    posts: Sequence[Post],
    layers: Sequence[Layer],
    secret: str,
    video_key: bytes | None,
    socket_store: SocketStore | None = None,
    signage: Signage | None = None,
) -> None:
    """`video_key` is the public half of the key with which the head-ends sign."""
    claims = [claim_port(post.address) for post in posts]
    left = socket_store.take_all() if socket_store else {}
    listeners = [left.get(post.address.port) or _listen_unless_taken(post.address) for post in posts]
    give_way()
    die_if_stuck()
    collect_in_short_pauses()
    try:
        await serve_viewers(
            posts,
            listeners,
            layers,
            secret,
            video_key,
            socket_store,
            partial(_until_the_end, socket_store),
            signage,
        )
    finally:
        for each in claims:
            each.close()


async def _until_the_end(socket_store: SocketStore | None) -> None:
    """Of the show. Any other SIGTERM kills it with no word to its viewers, since another may follow."""
    if socket_store is None:
        return await _never()
    told = asyncio.Event()
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, told.set)
    await told.wait()
    if not socket_store.show_has_ended:
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
        signal.raise_signal(signal.SIGTERM)
    return None


async def _never() -> None:
    await asyncio.Event().wait()


async def serve_viewers(
    posts: Sequence[Post],
    listeners: Sequence[socket.socket | None],
    layers: Sequence[Layer],
    secret: str,
    video_key: bytes | None,
    socket_store: SocketStore | None = None,
    until_the_end: Callable[[], Awaitable[object]] = _never,
    signage: Signage | None = None,
) -> None:
    """Until viewers have been told of the show's end, or until cancelled, which only cuts them off.

    A post with no listener waits for its port. Its relay finds no server meanwhile, and reports that.
    """
    door, lines, transcoders = Door(len(posts)), RelayLines(video_key), Transcoders()
    servers: dict[int, ViewerServer] = {}

    def services() -> dict[int, Service]:
        return {port: server.service() for port, server in servers.items()}

    poster = Poster(signage or Signage())
    shared = Shared(layers, video_key, Muxer(layers), transcoders, poster, door.connections, services)

    async def serve(post: Post, listener: socket.socket | None) -> None:
        if not listener:
            log.warning("another program has %s, so that relay's viewers wait until it is free", post.address)
        while not listener:
            await asyncio.sleep(REBIND_S)
            listener = _listen_unless_taken(post.address)
        if socket_store:
            socket_store.keep(listener)
        memory = Memory(socket_store, post.address.port) if socket_store else None
        server = ViewerServer(post.access_points, shared, memory)
        servers[post.address.port] = server
        relay = serve_near(post.address, secret, partial(server.follow, lines))
        chores = server.keep_telling(), server.hls.keep_tending()
        routes = Routes(server, shared, post.front)
        await first_of(door.admit(listener, routes.http, post.on_full), relay, *chores)

    async def serve_all() -> None:
        async with asyncio.TaskGroup() as tasks:
            for post, listener in zip(posts, listeners, strict=True):
                tasks.create_task(serve(post, listener))

    async def end_show() -> None:
        await until_the_end()
        await asyncio.gather(*(server.end_show() for server in servers.values()))

    with door, closing(lines), closing(transcoders):
        await first_of(serve_all(), end_show())


def _listen_unless_taken(address: Address) -> socket.socket | None:
    """Any other trouble, such as a wrong address, is raised."""
    try:
        return listen_for_viewers(address)
    except Unavailable as error:
        if getattr(error.__cause__, "errno", None) != errno.EADDRINUSE:
            raise
        return None
