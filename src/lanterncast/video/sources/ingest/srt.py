"""SRT through the system's libsrt, since the FFmpeg in PyAV's wheel is built without it.

Invariant: nothing is read from a sender unless libsrt has unlocked its stream's key with the passphrase.
"""

import atexit
import ctypes
import ipaddress
import socket
import struct
import sys
import threading
import time
from functools import cache

from lanterncast.video.sources.ingest.door import Door, Sender
from lanterncast.video.sources.ingest.srt_settings import Settings

LIBRARIES = [
    f"libsrt{kind}.so.{version}" for version in ("1.5", "1.4") for kind in ("", "-gnutls", "-openssl")
]
MAX_PACKET_BYTES = 1500
BACKLOG = 16

_PASSPHRASE, _RECEIVE_KEY_STATE, _RECEIVE_LATENCY, _STREAM_ID = 26, 41, 43, 46  # SRT_SOCKOPT in srt.h
_ENFORCED_ENCRYPTION, _IPV6_ONLY = 53, 54
_UNSECURED, _SECURED, _BAD_SECRET = 0, 2, 4  # SRT_KM_STATE
_ADDRESS_BYTES = 128
_LOG_CRITICAL = 2


@cache
def library() -> ctypes.CDLL:
    for name in LIBRARIES:
        try:
            srt = ctypes.CDLL(name)
        except OSError:
            continue
        srt.srt_getlasterror_str.restype = srt.srt_rejectreason_str.restype = ctypes.c_char_p
        srt.srt_setloglevel(_LOG_CRITICAL)
        return srt
    raise OSError(0, "SRT needs the system's libsrt (on Debian, the package libsrt1.5-gnutls)")


class SrtSender(Sender):
    format = "mpegts"

    def __init__(self, handle: int) -> None:
        super().__init__()
        self._handle, self._packet = handle, ctypes.create_string_buffer(MAX_PACKET_BYTES)
        self.lag_s = _get(handle, _RECEIVE_LATENCY) / 1000

    def hang_up(self) -> None:
        library().srt_close(self._handle)

    def _receive(self) -> bytes:
        count = _checked(library().srt_recvmsg(self._handle, self._packet, MAX_PACKET_BYTES))
        return self._packet.raw[:count]


class SrtDoor(Door):
    """libsrt would refuse a wrong passphrase without a word. So it lets all in, and they are judged here."""

    def __init__(self, host: str, port: int, settings: Settings) -> None:
        super().__init__()
        address = _address(host, port)
        self._handle = _socket(settings)
        self._right_state = _SECURED if settings.passphrase else _UNSECURED
        try:
            library().srt_setsockflag(self._handle, _IPV6_ONLY, ctypes.byref(ctypes.c_int(0)), 4)
            _set(self._handle, _ENFORCED_ENCRYPTION, 0)
            _checked(library().srt_bind(self._handle, address, len(address)))
            _checked(library().srt_listen(self._handle, BACKLOG))
        except OSError:
            self.close()
            raise
        threading.Thread(target=self._accept, name="srt", daemon=True).start()

    def close(self) -> None:
        super().close()
        library().srt_close(self._handle)

    def _accept(self) -> None:
        peer = ctypes.create_string_buffer(_ADDRESS_BYTES)
        while not self._closed:
            handle = library().srt_accept(self._handle, peer, ctypes.byref(ctypes.c_int(len(peer))))
            if handle < 0:
                time.sleep(0.05)
            elif why := self._refusal(handle):
                library().srt_close(handle)
                self.warn(f"refused an SRT sender at {_host(peer.raw)}", why)

    def _refusal(self, handle: int) -> str | None:
        if (state := _get(handle, _RECEIVE_KEY_STATE)) == self._right_state:
            return None if self.admit(SrtSender(handle)) else "another sender is live"
        if self._right_state == _UNSECURED:
            return "it has a passphrase, and this source has none"
        return "the passphrase is wrong" if state == _BAD_SECRET else "it has no passphrase"


def call(host: str, port: int, settings: Settings) -> SrtSender:
    """Fetches from a sender that listens."""
    address, handle = _address(host, port), _socket(settings)
    try:
        _set(handle, _STREAM_ID, settings.stream_id)
        if library().srt_connect(handle, address, len(address)) < 0:
            why = library().srt_rejectreason_str(library().srt_getrejectreason(handle))
            raise OSError(0, why.decode(errors="replace"))
    except OSError:
        library().srt_close(handle)
        raise
    return SrtSender(handle)


@cache
def _start_up() -> None:
    """It starts a thread, so it must not come before the head-end's fork.

    Left running at exit, that thread races the library's destructors, and the process aborts or hangs.
    """
    library().srt_startup()
    atexit.register(library().srt_cleanup)


def _socket(settings: Settings) -> int:
    _start_up()
    handle = _checked(library().srt_create_socket())
    _set(handle, _PASSPHRASE, settings.passphrase)
    _set(handle, _RECEIVE_LATENCY, settings.latency_us // 1000)
    return handle


def _set(handle: int, option: int, value: str | int) -> None:
    if data := value.encode() if isinstance(value, str) else struct.pack("i", value):
        _checked(library().srt_setsockflag(handle, option, data, len(data)))


def _get(handle: int, option: int) -> int:
    """-1 for a socket that has gone."""
    value = ctypes.c_int(-1)
    library().srt_getsockflag(handle, option, ctypes.byref(value), ctypes.byref(ctypes.c_int(4)))
    return value.value


def _host(address: bytes) -> str:
    is_short = int.from_bytes(address[:2], sys.byteorder) == socket.AF_INET
    return str(ipaddress.ip_address(address[4:8] if is_short else address[8:24]))


def _address(host: str, port: int) -> bytes:
    """A `sockaddr_in` or `sockaddr_in6`."""
    family, _, _, _, address = socket.getaddrinfo(host, port, type=socket.SOCK_DGRAM)[0]
    head, packed = (
        family.to_bytes(2, sys.byteorder) + port.to_bytes(2),
        socket.inet_pton(family, str(address[0])),
    )
    if len(address) == 4:
        return head + bytes(4) + packed + struct.pack("=I", address[3])
    return head + packed + bytes(8)


def _checked(result: int) -> int:
    if result < 0:
        raise OSError(0, library().srt_getlasterror_str().decode(errors="replace"))
    return result
