"""Connections between processes, and who may make one.

No caller is handed a connection until both ends have proved that they hold the cluster's secret. What
crosses it afterwards is not encrypted.
"""

import asyncio
import hmac
import logging
import os
import socket
import time
from collections.abc import Awaitable, Callable
from contextlib import ExitStack, suppress
from typing import Any

from lanterncast.model.errors import UserError
from lanterncast.model.hosts import is_loopback
from lanterncast.net.config import Address

MAX_HANDSHAKES = 1024
CONNECT_S = 0.5
HANDSHAKE_S = 10
FIRST_CHALLENGE_S = 0.5
"""A connection made as its listener dies may never hear of that. The wait doubles, for one that is slow."""
REDIAL_S = 0.05
DEAD_PEER_S = 2

_NONCE_BYTES = 16
_NAME_BYTES = 32
_PROOF_BYTES = 32

log = logging.getLogger(__name__)


def bind(address: Address) -> socket.socket:
    """Holds the port. Until it listens, this cluster's own processes may bind the same port again."""
    try:
        family, kind, _, _, place = socket.getaddrinfo(address.host, address.port, type=socket.SOCK_STREAM)[0]
        bound = socket.socket(family, kind)
    except (OSError, UnicodeError) as error:
        raise UserError(f"cannot listen on {address}: {error}") from error
    try:
        bound.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        bound.bind(place)
    except OSError as error:
        bound.close()
        raise UserError(f"cannot listen on {address}: {error.strerror}") from error
    return bound


def listen(address: Address | str) -> socket.socket:
    """A string names a socket that only this machine can reach."""
    if isinstance(address, str):
        listener = socket.socket(socket.AF_UNIX)
        try:
            listener.bind("\0" + address)
        except OSError as error:
            listener.close()
            raise UserError(f"cannot listen on {address}: {error.strerror}") from error
    else:
        listener = bind(address)
    listener.listen(MAX_HANDSHAKES)
    listener.setblocking(False)
    return listener


async def serve(
    listener: socket.socket, secret: str, on_peer: Callable[[str, socket.socket], Awaitable[None]]
) -> None:
    """Runs `on_peer(name, connection)` for each peer that proves itself, until cancelled."""
    loop = asyncio.get_running_loop()
    room = asyncio.Semaphore(MAX_HANDSHAKES)

    async def greet(connection: socket.socket) -> None:
        try:
            async with asyncio.timeout(HANDSHAKE_S):
                name = await _admit(connection, secret)
        except OSError as error:
            log.debug("refused a connection: %r", error)
            connection.close()
            return
        finally:
            room.release()
        await on_peer(name, connection)

    with listener:
        async with asyncio.TaskGroup() as peers:
            while True:
                await room.acquire()
                try:
                    connection, _ = await loop.sock_accept(listener)
                except OSError:
                    room.release()
                    await asyncio.sleep(REDIAL_S)
                else:
                    peers.create_task(greet(connection))


async def serve_near_and_far(
    address: Address, secret: str, on_peer: Callable[[str, socket.socket], Awaitable[None]]
) -> None:
    """As `serve`, for peers that dial `address.seen_from(their_host)`."""
    listeners = listen(address), listen(address.local_name)
    await asyncio.gather(*(serve(listener, secret, on_peer) for listener in listeners))


async def dial(address: Address | str, secret: str, name: str) -> socket.socket:
    """Tries until a listener at `address` and this process have proved themselves to each other."""
    warned, challenge_s = False, FIRST_CHALLENGE_S
    while True:
        try:
            return await dial_once(address, secret, name, challenge_s)
        except PermissionError:
            if not warned:
                log.warning("%s: %s does not hold this cluster's secret", name, address)
            warned = True
            await asyncio.sleep(1)
        except OSError as error:
            silent = isinstance(error, TimeoutError)
            challenge_s = min(2 * challenge_s, HANDSHAKE_S) if silent else FIRST_CHALLENGE_S
            await asyncio.sleep(REDIAL_S)


async def dial_once(
    address: Address | str, secret: str, name: str, challenge_s: float = HANDSHAKE_S
) -> socket.socket:
    loop = asyncio.get_running_loop()
    place: Any
    if isinstance(address, str):
        family, place = socket.AF_UNIX, "\0" + address
    else:
        try:
            found = socket.getaddrinfo(
                address.host, address.port, 0, socket.SOCK_STREAM, 0, socket.AI_NUMERICHOST
            )
        except socket.gaierror:
            found = await loop.getaddrinfo(address.host, address.port, type=socket.SOCK_STREAM)
        family, place = found[0][0], found[0][4]
    connection = socket.socket(family)
    try:
        connection.setblocking(False)
        try:
            await asyncio.wait_for(loop.sock_connect(connection, place), CONNECT_S)
        except TimeoutError as error:
            raise ConnectionError("unreachable") from error  # which is not the same as slow
        _tune(connection)
        async with asyncio.timeout(challenge_s):
            challenge = await _receive(connection, _NONCE_BYTES)
        async with asyncio.timeout(HANDSHAKE_S):
            hello, expected = _hello(secret, name, challenge)
            await loop.sock_sendall(connection, hello)
            answer = await _receive(connection, _PROOF_BYTES)
        if not hmac.compare_digest(answer, expected):
            raise PermissionError
    except BaseException:
        connection.close()
        raise
    return connection


def dial_blocking(address: Address | str, secret: str, name: str) -> socket.socket:
    """As `dial`, for a relay: starting an event loop would add a fifth to its memory."""
    while True:
        with suppress(OSError), ExitStack() as on_failure:
            if isinstance(address, str):
                connection = on_failure.enter_context(socket.socket(socket.AF_UNIX))
                connection.connect("\0" + address)
            else:
                place = address.host, address.port
                connection = on_failure.enter_context(socket.create_connection(place, CONNECT_S))
            _tune(connection)
            connection.setblocking(True)
            hello, expected = _hello(secret, name, connection.recv(_NONCE_BYTES, socket.MSG_WAITALL))
            connection.sendall(hello)
            if hmac.compare_digest(connection.recv(_PROOF_BYTES, socket.MSG_WAITALL), expected):
                on_failure.pop_all()
                return connection
        time.sleep(REDIAL_S)


def _hello(secret: str, name: str, challenge: bytes) -> tuple[bytes, bytes]:
    """The dialler's answer to a challenge, and the proof that a true listener then gives."""
    hello = os.urandom(_NONCE_BYTES) + name.encode().ljust(_NAME_BYTES)
    return hello + _proof(secret, b"dial", challenge + hello), _proof(secret, b"admit", challenge + hello)


async def _admit(connection: socket.socket, secret: str) -> str:
    loop = asyncio.get_running_loop()
    _tune(connection)
    challenge = os.urandom(_NONCE_BYTES)
    await loop.sock_sendall(connection, challenge)
    hello = await _receive(connection, _NONCE_BYTES + _NAME_BYTES)
    proof = await _receive(connection, _PROOF_BYTES)
    if not hmac.compare_digest(proof, _proof(secret, b"dial", challenge + hello)):
        await loop.sock_sendall(connection, bytes(_PROOF_BYTES))
        raise PermissionError("wrong secret")
    await loop.sock_sendall(connection, _proof(secret, b"admit", challenge + hello))
    return hello[_NONCE_BYTES:].decode(errors="replace").rstrip()


def _proof(secret: str, side: bytes, transcript: bytes) -> bytes:
    return hmac.digest(secret.encode(), side + transcript, "sha256")


async def _receive(connection: socket.socket, count: int) -> bytes:
    data = b""
    while len(data) < count:
        part = await asyncio.get_running_loop().sock_recv(connection, count - len(data))
        if not part:
            raise ConnectionResetError
        data += part
    return data


def _tune(connection: socket.socket) -> None:
    """No delay, and an end to a connection whose peer has lost power or been partitioned away."""
    connection.setblocking(False)
    if connection.family == socket.AF_UNIX:
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 20)
        return
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    if is_loopback(connection.getsockname()[0]):
        return  # The kernel reports such a peer's death itself, so a timeout could only be a false alarm.
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    for option, value in (
        (socket.TCP_KEEPIDLE, 1),
        (socket.TCP_KEEPINTVL, 1),
        (socket.TCP_USER_TIMEOUT, DEAD_PEER_S * 1000),
    ):
        connection.setsockopt(socket.IPPROTO_TCP, option, value)
