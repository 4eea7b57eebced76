"""TLS 1.3 between machines, from the cluster's secret alone.

Every holder of the secret derives the same key and the same self-signed certificate, presents it, and trusts
no other. So a finished handshake proves that both ends hold the secret, and there is nothing else to copy.
"""

import functools
import hmac
import os
import socket
import ssl
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from datetime import datetime
from typing import Any, Self, cast

_NOT_YET = (ssl.SSLWantReadError, ssl.SSLWantWriteError)
_NONCE_BYTES = 12
RECORD_BYTES = 16 << 10


@functools.cache
def context(secret: str, *, server: bool) -> ssl.SSLContext:
    key, certificate = _credentials(secret)
    made = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if server else ssl.PROTOCOL_TLS_CLIENT)
    made.minimum_version = ssl.TLSVersion.TLSv1_3
    made.check_hostname = False
    made.verify_mode = ssl.CERT_REQUIRED
    made.load_verify_locations(cadata=certificate.decode())
    if server:
        made.num_tickets = 0
    present(made, key, certificate)
    return made


def present(made: ssl.SSLContext, key: bytes, certificate: bytes) -> None:
    """`ssl` takes a key only from a path. A pipe has one, and keeps the key off the disk."""
    with _piped(certificate) as certificate_path, _piped(key) as key_path:
        made.load_cert_chain(certificate_path, key_path)


@contextmanager
def _piped(content: bytes) -> Iterator[str]:
    reading, writing = os.pipe()
    with open(reading, "rb"):
        with open(writing, "wb") as pipe:
            pipe.write(content)
        yield f"/proc/self/fd/{reading}"


def _credentials(secret: str) -> tuple[bytes, bytes]:
    """The certificate is valid at any date, since a machine may come back from a power cut with any."""
    from cryptography import x509
    from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
    from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

    key = Ed25519PrivateKey.from_private_bytes(hmac.digest(secret.encode(), b"lanterncast tls key", "sha256"))
    name = x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, "lanterncast cluster")])
    dates = datetime(1950, 1, 1), datetime(9999, 12, 31)
    certificate = x509.CertificateBuilder(name, name, key.public_key(), 1, *dates).sign(key, None)
    return (
        key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption()),
        certificate.public_bytes(Encoding.PEM),
    )


class Seal:
    """AES-GCM, for messages that go beside a connection. No number may be used twice with one key."""

    KEY_BYTES = TAG_BYTES = 16

    def __init__(self, key: bytes) -> None:
        from cryptography.exceptions import InvalidTag
        from cryptography.hazmat.primitives.ciphers.aead import AESGCM

        self._cipher, self._forged = AESGCM(key), InvalidTag

    def close(self, number: int, message: bytes) -> bytes:
        return self._cipher.encrypt(number.to_bytes(_NONCE_BYTES), message, None)

    def open(self, number: int, sealed: bytes) -> bytes:
        """Raises ValueError unless it was closed with this key and number."""
        try:
            return self._cipher.decrypt(number.to_bytes(_NONCE_BYTES), sealed, None)
        except self._forged as error:
            raise ValueError("a broken seal") from error


def as_plain_socket(connection: ssl.SSLSocket) -> socket.socket:
    """For asyncio's transports and bare `epoll` loops. Each read must have room for `RECORD_BYTES`."""
    return cast(socket.socket, _Plain(connection))


class _Plain:
    """Says "not yet" as a plain socket does, and moves as many records in one call as it can."""

    def __init__(self, connection: ssl.SSLSocket) -> None:
        self._connection = connection

    def __getattr__(self, name: str) -> Any:
        return getattr(self._connection, name)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._connection.close()

    def recv(self, size: int) -> bytes:
        try:
            return self._connection.recv(size)
        except _NOT_YET:
            raise BlockingIOError from None
        except ssl.SSLError as error:
            raise ConnectionResetError(str(error)) from error

    def recv_into(self, buffer: memoryview) -> int:
        count = 0
        while True:
            try:
                part = self.recv(min(len(buffer) - count, RECORD_BYTES))
            except OSError:
                if count:
                    return count
                raise
            buffer[count : count + len(part)] = part
            count += len(part)
            more_follows = len(part) == RECORD_BYTES and not self._connection.getblocking()
            if not more_follows or len(buffer) - count < RECORD_BYTES:
                return count

    def send(self, data: bytes | bytearray | memoryview) -> int:
        count = 0
        try:
            with suppress(*_NOT_YET):
                while count < len(data):
                    count += self._connection.send(data[count:] if count else data)
        except ssl.SSLError as error:
            raise ConnectionResetError(str(error)) from error
        if len(data) and not count:
            raise BlockingIOError
        return count

    def sendmsg(self, buffers: Iterable[bytes | memoryview]) -> int:
        return self.send(next(iter(buffers)))
