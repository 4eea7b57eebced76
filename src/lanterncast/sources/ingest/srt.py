"""SRT through the system's libsrt, since the FFmpeg in PyAV's wheel is built without it.

libsrt checks the passphrase in its handshake, and encrypts the stream with it.
"""

import atexit
import ctypes
import logging
import socket
import struct
import sys
import threading
import time
from functools import cache

from lanterncast.sources.ingest.door import Door, Sender

LIBRARIES = [
    f"libsrt{kind}.so.{version}" for version in ("1.5", "1.4") for kind in ("", "-gnutls", "-openssl")
]
PASSPHRASE_BYTES = (10, 79)
"""The least and the most."""
MAX_PACKET_BYTES = 1500

_PASSPHRASE, _STREAM_ID, _IPV6_ONLY = 26, 46, 54  # SRT_SOCKOPT in srt.h
_LOG_CRITICAL = 2

log = logging.getLogger(__name__)


@cache
def library() -> ctypes.CDLL:
    for name in LIBRARIES:
        try:
            srt = ctypes.CDLL(name)
        except OSError:
            continue
        srt.srt_getlasterror_str.restype = ctypes.c_char_p
        srt.srt_setloglevel(_LOG_CRITICAL)
        return srt
    raise OSError(0, "SRT needs the system's libsrt (on Debian, the package libsrt1.5-gnutls)")


class SrtSender(Sender):
    format = "mpegts"

    def __init__(self, handle: int) -> None:
        super().__init__()
        self._handle, self._packet = handle, ctypes.create_string_buffer(MAX_PACKET_BYTES)

    def hang_up(self) -> None:
        library().srt_close(self._handle)

    def _receive(self) -> bytes:
        count = _checked(library().srt_recvmsg(self._handle, self._packet, MAX_PACKET_BYTES))
        return self._packet.raw[:count]


class SrtDoor(Door):
    def __init__(self, host: str, port: int, passphrase: str) -> None:
        super().__init__()
        address = _address(host, port)
        self._handle = _socket(passphrase)
        try:
            library().srt_setsockflag(self._handle, _IPV6_ONLY, ctypes.byref(ctypes.c_int(0)), 4)
            _checked(library().srt_bind(self._handle, address, len(address)))
            _checked(library().srt_listen(self._handle, 4))
        except OSError:
            self.close()
            raise
        threading.Thread(target=self._accept, name="srt", daemon=True).start()

    def close(self) -> None:
        super().close()
        library().srt_close(self._handle)

    def _accept(self) -> None:
        while not self._closed:
            if (handle := library().srt_accept(self._handle, None, None)) < 0:
                time.sleep(0.05)
            elif not self.admit(sender := SrtSender(handle)):
                sender.hang_up()
                log.warning("refused an SRT sender: another sender is live")


def call(host: str, port: int, passphrase: str, stream_id: str) -> SrtSender:
    """Fetches from a sender that listens."""
    address, handle = _address(host, port), _socket(passphrase)
    try:
        _set(handle, _STREAM_ID, stream_id)
        _checked(library().srt_connect(handle, address, len(address)))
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


def _socket(passphrase: str) -> int:
    _start_up()
    handle = _checked(library().srt_create_socket())
    _set(handle, _PASSPHRASE, passphrase)
    return handle


def _set(handle: int, option: int, text: str) -> None:
    if text:
        _checked(library().srt_setsockflag(handle, option, text.encode(), len(text.encode())))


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
