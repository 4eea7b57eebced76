"""How batches, borders and snapshots are made small between machines.

It is zstd. It takes a quarter of zlib's time for batches and borders, and a thirteenth for snapshots.
"""

import struct

import pyarrow as pa

_SIZES = struct.Struct("!II")
"""Packed, and unpacked."""


def pack(data: bytes | memoryview) -> bytes:
    body: bytes = pa.compress(data, "zstd", asbytes=True)
    return _SIZES.pack(len(body), len(data)) + body


def unpack(data: bytes) -> bytes:
    """It may have been joined from several that were packed, so the hub need not look inside."""
    parts, at = [], 0
    while at < len(data):
        length, size = _SIZES.unpack_from(data, at)
        at += _SIZES.size + length
        parts.append(pa.decompress(data[at - length : at], size, "zstd", asbytes=True))
    return b"".join(parts)
