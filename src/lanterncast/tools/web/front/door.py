"""The front port's socket: who is answered at once, who is handed to the HTTP server, and who is refused.

Invariant: the work for one connection is a few system calls, unless its kind of request is within its
quota. So a flood of one kind costs the others nothing but their place in the listen queue.
"""

import asyncio
import logging
import re
import socket
import ssl
import time
from collections import defaultdict, deque
from collections.abc import Callable
from contextlib import closing, suppress
from functools import lru_cache, partial

from aiohttp import web
from aiohttp.http import HttpProcessingError
from aiohttp.typedefs import Middleware

from lanterncast.system.hosts import host_name, is_loopback
from lanterncast.system.peer_users import is_own_users
from lanterncast.system.proxies import HOST_HEADERS, asked_host
from lanterncast.tools.web.front.answers import BUSY, MAX_QUICK_BYTES, close_afterwards
from lanterncast.tools.web.front.connection_limiter import ConnectionLimiter
from lanterncast.tools.web.front.entrance import Entrance
from lanterncast.tools.web.front.pending_connections import PendingConnections
from lanterncast.tools.web.front.quotas import Quota
from lanterncast.tools.web.front.snapshots import Snapshots
from lanterncast.tools.web.operator.guard import MAX_ACTION_BYTES, PROXY_HEADERS, add_headers, is_public

OWN_QUOTAS = ("/status", "/metrics", "/actions", "/source", "/captions", "/restore", "/page/state")
"""Each is a kind of request. So is TLS, and all the rest are one more. Past its quota a request gets a
snapshot if there is one, and otherwise 503."""
MAX_OPEN = 2000
"""A connection is cut once so many later ones have been handed to the HTTP server."""
MAX_HEAD_BYTES = 8 << 10
MAX_BODY_BYTES = 64 << 10
SILENT_S = 5
"""For so long the kernel keeps to itself a connection that has sent nothing."""

_ACCEPTS_AT_A_TIME = 200
_OUT_OF_FILES_S = 0.1
_STRANGERS_FAULTS = (HttpProcessingError, ConnectionError)
"""Logging them would let anyone fill the log with tracebacks."""
_TLS_HELLO = b"\x16"
_REQUEST = re.compile(r"([A-Z]+) (/[!-\"$->@-~]*)(?:\?([!-~]*))? HTTP/1\.[01]\r\n")
_READ = (*HOST_HEADERS, "x-forwarded-for", "accept-language")
_HEADERS = re.compile(rf"\r\n({'|'.join(_READ)}):([\t -~]*)(?=\r\n)", re.IGNORECASE)
_PROXIED = re.compile(rf" HTTP/1\.0\r\n|\n({'|'.join(PROXY_HEADERS)})\s*:", re.IGNORECASE)

_http_log = logging.getLogger(f"{__name__}.http")
_http_log.addFilter(
    lambda record: not (record.exc_info and isinstance(record.exc_info[1], _STRANGERS_FAULTS))
)


class Door:
    def __init__(
        self,
        entrance: Entrance,
        snapshots: Snapshots | None,
        guard: Middleware,
        tls: ssl.SSLContext | None,
        *,
        on_loopback: bool,
    ) -> None:
        """Without `snapshots` it is for viewers only. With `tls`, the same port speaks that too."""
        self._tls = tls
        self._entrance, self._snapshots, self._on_loopback = entrance, snapshots, on_loopback
        self._app = web.Application(middlewares=[close_afterwards, guard], client_max_size=MAX_BODY_BYTES)
        self._app.on_response_prepare.append(add_headers)
        self._app.add_routes(entrance.routes())
        self._app.router.add_route("*", r"/{rest:[\s\S]*}", self._pass_on)
        self._quotas: dict[str, Quota] = defaultdict(Quota)
        self._handed_over: deque[asyncio.Transport] = deque()

    async def serve(self, listener: socket.socket) -> None:
        """Until cancelled."""
        listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_DEFER_ACCEPT, SILENT_S)
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 2 * MAX_QUICK_BYTES)
        loop, knocked = asyncio.get_running_loop(), asyncio.Event()
        runner = web.AppRunner(self._app, access_log=None, logger=_http_log, shutdown_timeout=0.5)
        await runner.setup()
        http = runner.server
        assert http
        loop.add_reader(listener, knocked.set)
        connection_limiter = ConnectionLimiter(listener)

        def admit(peer: socket.socket, head: bytes) -> None:
            if not head:
                peer.close()
            elif not self._answer_at_once(peer, head):
                tls = self._tls if head.startswith(_TLS_HELLO) else None
                tasks.create_task(self._hand_over(peer, http, tls))

        try:
            async with asyncio.TaskGroup() as tasks:
                with closing(
                    PendingConnections(lambda peer: admit(peer, _peek(peer)))
                ) as pending_connections:
                    while await knocked.wait():
                        knocked.clear()
                        try:
                            for _ in range(_ACCEPTS_AT_A_TIME):
                                head = _peek(peer := listener.accept()[0])
                                connection_limiter.count()
                                if head:
                                    admit(peer, head)
                                else:
                                    pending_connections.add(peer)
                        except (BlockingIOError, ConnectionError):
                            pass
                        except OSError:
                            pending_connections.halve()
                            self._cut_all_but(len(self._handed_over) // 2)
                            await asyncio.sleep(_OUT_OF_FILES_S)
        finally:
            connection_limiter.close()
            loop.remove_reader(listener)
            await runner.cleanup()

    async def _pass_on(self, request: web.Request) -> web.Response:
        """What is not the viewers' is the operator's, or else a mistyped link."""
        if request.path == "/actions":
            request = request.clone(client_max_size=MAX_ACTION_BYTES)
        if self._snapshots and (answer := await self._snapshots.answer(request)).status != 404:
            return answer
        return await self._entrance.lost(request)

    def _answer_at_once(self, peer: socket.socket, head: bytes) -> bool:
        if (answer := self._quick_answer(head.decode("latin-1"), peer)) is None:
            return False
        with peer, suppress(OSError):
            peer.recv(MAX_HEAD_BYTES, socket.MSG_DONTWAIT)  # a request left unread would reset the answer
            if head.startswith(b"HEAD "):
                answer = answer[: answer.index(b"\r\n\r\n") + 4]
            peer.send(answer, socket.MSG_DONTWAIT | socket.MSG_MORE)  # in one packet with the close
        return True

    def _quick_answer(self, head: str, peer: socket.socket) -> bytes | None:
        """None for a request that the HTTP server should have."""
        request = _REQUEST.match(head)
        named = {name.lower(): value.strip() for name, value in reversed(_HEADERS.findall(head))}
        method, path, query = request.groups("") if request else ("", "", "")
        host = _host_if_allowed(named.get("host", ""), self._on_loopback)
        asked = host and _host_if_allowed(asked_host(named), on_loopback=False)
        plain = method in ("GET", "HEAD") and head.endswith("\r\n\r\n")
        address = partial(_address_of, peer)
        if plain and asked and (answer := self._entrance.quick_answer(path, query, asked, named, address)):
            return answer
        kind = "tls" if head.startswith(_TLS_HELLO.decode()) else path if path in OWN_QUOTAS else ""
        if self._quotas[kind].take(time.monotonic()):
            return None
        # A snapshot does not pass the guard, so a private one goes only to those whom that would not ask.
        snapshot = plain and host and self._snapshots and self._snapshots.recent(path, query)
        return snapshot if snapshot and (is_public(path) or self._is_own(head, peer)) else BUSY

    def _is_own(self, head: str, peer: socket.socket) -> bool:
        if not self._on_loopback or _PROXIED.search(head):
            return False
        try:
            return is_own_users(peer.getsockname()[:2], peer.getpeername()[:2])
        except OSError:
            return False

    async def _hand_over(
        self, peer: socket.socket, http: Callable[[], asyncio.Protocol], tls: ssl.SSLContext | None
    ) -> None:
        try:
            transport, _ = await asyncio.get_running_loop().connect_accepted_socket(
                http, peer, ssl=tls, ssl_handshake_timeout=SILENT_S if tls else None
            )
        except OSError:
            peer.close()
        else:
            self._handed_over.append(transport)
            self._cut_all_but(MAX_OPEN)

    def _cut_all_but(self, newest: int) -> None:
        while len(self._handed_over) > newest:
            self._handed_over.popleft().abort()


def _peek(peer: socket.socket) -> bytes:
    try:
        return peer.recv(MAX_HEAD_BYTES, socket.MSG_PEEK | socket.MSG_DONTWAIT)
    except OSError:
        return b""


def _address_of(peer: socket.socket) -> str:
    try:
        return str(peer.getpeername()[0])
    except OSError:
        return ""


@lru_cache(64)
def _host_if_allowed(authority: str, on_loopback: bool) -> str:
    """Refusing the others is left to the guard."""
    name = host_name(authority)
    return name if is_loopback(name) or not on_loopback else ""
