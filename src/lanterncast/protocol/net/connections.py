"""Connections between processes, and who may make one.

No caller is handed a connection until it is known to stay within the cluster. Over the network that is TLS
with the cluster's certificate at both ends. On one machine it is a Unix socket whose name depends on the
secret, and whose two ends the kernel shows to belong to the same user. The two then compare releases.
"""

import asyncio
import functools
import hmac
import logging
import os
import socket
import ssl
import struct
import time
from collections.abc import Awaitable, Callable, Coroutine, Sequence
from contextlib import ExitStack, suppress
from typing import Any
from weakref import WeakKeyDictionary

from lanterncast.model.errors import Unavailable, UserError
from lanterncast.protocol.net import names, tls
from lanterncast.protocol.net.config import LOOPBACK, Address
from lanterncast.protocol.net.releases import (
    GREETING_BYTES,
    Release,
    WrongRelease,
    check_release,
    opens_a_greeting,
    own_release,
    release_in,
)
from lanterncast.system.hosts import is_loopback

MAX_HANDSHAKES = 1024
MAX_QUEUED = 16_384
"""Connections that wait to be accepted. The system may allow fewer."""
CONNECT_S = 0.5
"""From one try at a connection to the next. The kernel would repeat its first packet only after 1 s."""
HANDSHAKE_S = 10
FIRST_HANDSHAKE_S = 0.5
"""A connection made as its listener dies may never hear of that. The wait doubles, for one that is slow."""
HANDSHAKE_TRIPS = 3
"""It takes two round trips, which are allowed for besides."""
REDIAL_S = 0.05
REFUSED_S = 1
"""From a refusal to the next try. The other end may have been set up again, or upgraded, by then."""
DEAD_PEER_S = 2
RESEND_AFTER_US = 20_000
"""Beyond the round trip, for a packet that has not been acknowledged."""

_TCP_RTO_MIN_US, _TCP_DELACK_MAX_US = 45, 46
_DEBIAN_OWN_NAME = "127.0.1.1"
_NAME_BYTES = 64
_PEER_CREDENTIALS = struct.Struct("iII")

log = logging.getLogger(__name__)
_greeted = WeakKeyDictionary[socket.socket, Release]()


def bind(address: Address) -> socket.socket:
    """Holds the port. Until it listens, this cluster's own processes may bind the same port again."""
    try:
        family, place = _listening_place(address)
        bound = socket.socket(family)
    except (OSError, UnicodeError) as error:
        raise Unavailable(f"cannot listen on {address}: {error}") from error
    try:
        bound.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        if place[0] == "::":
            bound.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, 0)
        bound.bind(place)
    except OSError as error:
        bound.close()
        raise Unavailable(f"cannot listen on {address}: {error.strerror}") from error
    return bound


def _listening_place(address: Address) -> tuple[socket.AddressFamily, Any]:
    """Many systems list a machine's own name as loopback. The others know it by some other address."""
    family, place = names.places_blocking(address)[0]
    if is_loopback(str(place[0])) and not is_loopback(address.host):
        own_name = address.host.lower().partition(".")[0] == socket.gethostname().lower().partition(".")[0]
        if own_name or place[0] == _DEBIAN_OWN_NAME:
            return socket.AF_INET, ("0.0.0.0", address.port)
    return family, place


def listen(address: Address) -> socket.socket:
    listener = bind(address)
    try:
        listener.listen(MAX_QUEUED)
    except OSError as error:
        listener.close()
        raise Unavailable(f"cannot listen on {address}: {error.strerror}") from error
    listener.setblocking(False)
    return listener


def claim(address: Address, secret: str, role: str) -> socket.socket:
    """For a role whose own children listen on `address`. A second copy is refused until this is closed."""
    bind(Address(address.host, 0)).close()
    held = socket.socket(socket.AF_UNIX)
    try:
        held.bind(_near_name((role, address.port), secret))
    except OSError as error:
        held.close()
        raise UserError(f"cannot listen on {address}: {role} is already running on this machine") from error
    return held


def listens_at(own: Address, dialled: Address) -> bool:
    """Whether a listener on `own` may be what others reach as `dialled`."""

    def resolved(address: Address) -> set[object]:
        try:
            return {place[0] for _, place in names.places_blocking(address)}
        except (OSError, UnicodeError):
            return {address.host}

    return own == dialled or (
        own.port == dialled.port and not resolved(own).isdisjoint({"0.0.0.0", "::", *resolved(dialled)})
    )


async def accept(listener: socket.socket) -> socket.socket:
    """The loop's own `sock_accept` raises in a callback if it is cancelled just as a caller arrives."""
    while True:
        with suppress(BlockingIOError):
            connection, _ = listener.accept()
            connection.setblocking(False)
            return connection
        await _until_readable(listener)


def serve(
    listener: socket.socket,
    secret: str,
    on_peer: Callable[[str, socket.socket], Awaitable[None]],
    on_wrong_release: Callable[[WrongRelease], None] = lambda refusal: None,
) -> Coroutine[Any, Any, None]:
    """Runs `on_peer(name, connection)` for each peer that is admitted, near or far, until cancelled.

    The near door opens with this call. A neighbour that found only the port open would pay for TLS for good.
    """
    peers = asyncio.TaskGroup()

    async def greet(connection: socket.socket, room: asyncio.Semaphore) -> None:
        try:
            async with asyncio.timeout(HANDSHAKE_S):
                name, connection = await _admit(connection, secret)
        except WrongRelease as refusal:
            _warn_once(str(refusal))
            on_wrong_release(refusal)
            return
        except OSError as error:
            log.debug("refused a connection: %r", error)
            return
        finally:
            room.release()
        try:
            await on_peer(name, connection)
        except* OSError as errors:  # One peer's trouble must not end the others' connections.
            log.warning("dropped %s: %s", name.partition("@")[0], errors.exceptions[0])
            connection.close()

    async def keep_accepting(door: socket.socket) -> None:
        room = asyncio.Semaphore(MAX_HANDSHAKES)
        while True:
            await room.acquire()
            try:
                connection = await accept(door)
            except OSError:
                room.release()
                await asyncio.sleep(REDIAL_S)
            else:
                peers.create_task(greet(connection, room))

    async def keep_serving() -> None:
        with listener, near:
            async with peers:
                for door in doors:
                    peers.create_task(keep_accepting(door))

    doors, near = [listener], socket.socket(socket.AF_UNIX)
    near.setblocking(False)
    with suppress(OSError):  # If the name is taken, diallers fall back on the network.
        near.bind(_near_name(listener.getsockname(), secret))
        near.listen(MAX_HANDSHAKES)
        doors.append(near)
    return keep_serving()


async def serve_near(
    address: Address, secret: str, on_peer: Callable[[socket.socket], Awaitable[None]]
) -> None:
    """As `serve`, for `connect_near` only. `address` is no more than a name."""

    async def greet(connection: socket.socket) -> None:
        try:
            _check_user(connection)
        except OSError:
            connection.close()
        else:
            await on_peer(connection)

    with socket.socket(socket.AF_UNIX) as near:
        near.setblocking(False)
        near.bind(_near_name((address.host, address.port), secret))
        near.listen()
        async with asyncio.TaskGroup() as peers:
            while True:
                try:
                    peers.create_task(greet(await accept(near)))
                except OSError:
                    await asyncio.sleep(REDIAL_S)


def prepare_near(address: Address, secret: str) -> None:
    """Call before forking a process that will connect there. Hashing the name would cost it 0.4 MB."""
    _near_name((address.host, address.port), secret)


def connect_near(address: Address, secret: str) -> socket.socket | None:
    """Does not wait."""
    if connection := _connect_near((address.host, address.port), secret):
        _tune(connection)
    return connection


async def dial(
    address: Address,
    secret: str,
    name: str,
    *,
    near: bool = False,
    on_wrong_release: Callable[[WrongRelease], None] = lambda refusal: None,
    pause: Callable[[], Awaitable[None]] = lambda: asyncio.sleep(REDIAL_S),
) -> socket.socket:
    """Tries until the listener at `address` has admitted this process. `near`: it is on this machine."""
    warned, handshake_s = False, FIRST_HANDSHAKE_S
    while True:
        try:
            return await dial_once(address, secret, name, handshake_s, near=near, patient=True)
        except PermissionError:
            if not warned:
                log.warning("%s: %s does not hold this cluster's secret", name, address)
            warned = True
            await asyncio.sleep(REFUSED_S)
        except WrongRelease as refusal:
            _warn_once(str(refusal))
            on_wrong_release(refusal)
            await asyncio.sleep(REFUSED_S)
        except OSError as error:
            silent = isinstance(error, TimeoutError)
            handshake_s = min(2 * handshake_s, HANDSHAKE_S) if silent else FIRST_HANDSHAKE_S
            await pause()


async def dial_once(
    address: Address,
    secret: str,
    name: str,
    handshake_s: float = HANDSHAKE_S,
    *,
    near: bool = False,
    patient: bool = False,
) -> socket.socket:
    """`patient`: it tries again for as long as the machine is silent."""
    loop = asyncio.get_running_loop()
    found = await names.places(address)
    with ExitStack() as on_failure:
        may_be_near = near or address.host == LOOPBACK
        beside = _connect_beside(found[0][1], secret) if may_be_near else None
        connection, round_trip_s = (beside, 0.0) if beside else await _connect_far(address, found, patient)
        if may_be_near and not beside and (beside := _connect_beside(found[0][1], secret)):
            connection.close()  # Both doors have opened meanwhile, and TLS would cost both ends for good.
            connection = beside
        on_failure.enter_context(connection)
        # Giving up on a slow peer here could follow its admission, and it would take that for our death.
        async with asyncio.timeout(None if near else handshake_s + HANDSHAKE_TRIPS * round_trip_s):
            connection = await _secure(connection, secret, on_failure, server=False)
            await loop.sock_sendall(connection, _opening(name))
            if opens_a_greeting(answer := await _receive(connection, 1)):
                answer += await _receive(connection, GREETING_BYTES - 1)
        check_release(str(address), release_in(answer))
        _greeted[connection] = release_in(answer)
        on_failure.pop_all()
    return connection


async def _connect_far(
    address: Address, found: Sequence[names.Place], patient: bool
) -> tuple[socket.socket, float]:
    """To the first of a name's addresses that answers, and how long that took. The tries overlap."""
    tries: set[asyncio.Task[tuple[socket.socket, float] | None]] = set()
    try:
        while True:
            for place in found:
                tries.add(asyncio.create_task(_try_to_connect(place)))
                ended, _ = await asyncio.wait(tries, timeout=CONNECT_S, return_when=asyncio.FIRST_COMPLETED)
                for each in ended:
                    tries.remove(each)
                    if made := each.result():
                        return made
            while tries and not patient:
                if made := await tries.pop():
                    return made
            if not tries:
                raise ConnectionError("unreachable")  # which is not the same as slow
            await asyncio.sleep(REDIAL_S if ended else 0)
            found = await names.places(address)
    finally:
        for each in tries:
            if not (each.cancel() or each.cancelled()) and (spare := each.result()):
                spare[0].close()


async def _try_to_connect(place: names.Place) -> tuple[socket.socket, float] | None:
    began_s = time.monotonic()
    with suppress(OSError), ExitStack() as on_failure:
        connection = on_failure.enter_context(socket.socket(place[0]))
        connection.setblocking(False)
        async with asyncio.timeout(DEAD_PEER_S):
            await asyncio.get_running_loop().sock_connect(connection, place[1])
        on_failure.pop_all()
        return connection, time.monotonic() - began_s
    return None


def _connect_far_blocking(found: Sequence[names.Place]) -> socket.socket:
    for _, place in found:
        with suppress(OSError):
            return socket.create_connection(place[:2], CONNECT_S)
    raise ConnectionError("unreachable")


def dial_blocking(address: Address, secret: str, name: str, *, near: bool) -> socket.socket:
    """As `dial`, for a relay. An event loop would add a fifth to its memory, and an `ExitStack` 0.1 MB."""
    while True:
        connection, wait_s = None, REDIAL_S
        try:
            found = names.places_blocking(address)
            if near and (connection := _connect_beside(found[0][1], secret)):
                _tune(connection)
            else:
                _tune(connection := _connect_far_blocking(found))
                connection.settimeout(HANDSHAKE_S)
                connection = tls.context(secret, server=False).wrap_socket(connection)
                connection = tls.as_plain_socket(connection)
            connection.setblocking(True)
            connection.sendall(_opening(name))
            answer = b""
            while part := connection.recv(GREETING_BYTES - len(answer)):
                if len(answer := answer + part) == GREETING_BYTES or not opens_a_greeting(answer):
                    if answer != own_release().greeting:
                        check_release(str(address), release_in(answer))
                    return connection
        except WrongRelease as refusal:
            _warn_once(str(refusal))
            wait_s = REFUSED_S
        except OSError:
            pass
        if connection:
            connection.close()
        time.sleep(wait_s)


async def _admit(connection: socket.socket, secret: str) -> tuple[str, socket.socket]:
    with ExitStack() as on_failure:
        on_failure.enter_context(connection)
        if connection.family == socket.AF_UNIX:
            _check_user(connection)
        connection = await _secure(connection, secret, on_failure, server=True)
        greeting = padded = await _receive(connection, GREETING_BYTES)
        if opens_a_greeting(greeting):  # An earlier release would take any answer for its admission.
            padded = await _receive(connection, _NAME_BYTES)
            await asyncio.get_running_loop().sock_sendall(connection, own_release().greeting)
        name = padded.decode(errors="replace").rstrip()
        check_release(name.partition("@")[0], release_in(greeting))
        _greeted[connection] = release_in(greeting)
        on_failure.pop_all()
    return name, connection


def release_at(connection: socket.socket) -> Release | None:
    """Returns what the other end greeted with, if this process has dialled or admitted it."""
    return _greeted.get(connection)


def _opening(name: str) -> bytes:
    return own_release().greeting + name.encode().ljust(_NAME_BYTES)


@functools.lru_cache(MAX_HANDSHAKES)
def _warn_once(words: str) -> None:
    log.warning("%s", words)


@functools.cache
def _near_name(place: Any, secret: str) -> str:
    return "\0lanterncast-" + hmac.digest(secret.encode(), f"near {place[:2]}".encode(), "sha256")[:16].hex()


def _connect_beside(place: Any, secret: str) -> socket.socket | None:
    return _connect_near(place, secret) or _connect_near(("0.0.0.0", place[1]), secret)


def _connect_near(place: Any, secret: str) -> socket.socket | None:
    connection = socket.socket(socket.AF_UNIX)
    try:
        connection.setblocking(False)
        connection.connect(_near_name(place, secret))
        _check_user(connection)
    except OSError:
        connection.close()
        return None
    return connection


def _check_user(connection: socket.socket) -> None:
    peer = connection.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, _PEER_CREDENTIALS.size)
    if _PEER_CREDENTIALS.unpack(peer)[1] != os.geteuid():
        raise PermissionError("the other end belongs to another user")


async def _secure(
    connection: socket.socket, secret: str, opened: ExitStack, *, server: bool
) -> socket.socket:
    _tune(connection)
    if connection.family == socket.AF_UNIX:
        return connection
    context = tls.context(secret, server=server)
    secured = opened.enter_context(context.wrap_socket(connection, server, do_handshake_on_connect=False))
    while True:
        try:
            secured.do_handshake()
        except ssl.SSLWantReadError:
            await _until_readable(secured)
        except ssl.SSLCertVerificationError as error:
            raise PermissionError("wrong secret") from error
        else:
            return tls.as_plain_socket(secured)


async def _until_readable(connection: socket.socket) -> None:
    loop, readable = asyncio.get_running_loop(), asyncio.Event()
    loop.add_reader(connection.fileno(), readable.set)
    try:
        await readable.wait()
    finally:
        loop.remove_reader(connection.fileno())


async def _receive(connection: socket.socket, count: int) -> bytes:
    data = b""
    while len(data) < count:
        try:
            part = connection.recv(count - len(data))
        except BlockingIOError:
            await _until_readable(connection)
            continue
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
    with suppress(OSError):  # Before Linux 6.15 a lost packet with none behind it costs 0.2 s.
        for option in (_TCP_RTO_MIN_US, _TCP_DELACK_MAX_US):
            connection.setsockopt(socket.IPPROTO_TCP, option, RESEND_AFTER_US)
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    for option, value in (
        (socket.TCP_KEEPIDLE, 1),
        (socket.TCP_KEEPINTVL, 1),
        (socket.TCP_USER_TIMEOUT, DEAD_PEER_S * 1000),
    ):
        connection.setsockopt(socket.IPPROTO_TCP, option, value)
