"""Little-endian fields in byte arrays, for the air's compiled loops."""

import numpy as np
from numpy.typing import NDArray

from lanterncast.model.native import native_borrowing

Octets = NDArray[np.uint8]
Field = tuple[np.int64, np.int64]
"""Offset and size. With plain ints, numba would compile a function again for each field."""


@native_borrowing
def read(data: Octets, record_at: int, field: Field) -> int:
    value = 0
    for k in range(field[1]):
        value |= int(data[record_at + field[0] + k]) << (8 * k)
    return value


@native_borrowing
def write(data: Octets, record_at: int, field: Field, value: int) -> None:
    for k in range(field[1]):
        data[record_at + field[0] + k] = (value >> (8 * k)) & 0xFF


@native_borrowing
def copy(target: Octets, to: int, source: Octets, at: int, size: int) -> None:
    into, out_of = target[to : to + size], source[at : at + size]
    for k in range(size):
        into[k] = out_of[k]


@native_borrowing
def same(left: Octets, right: Octets) -> bool:
    difference = 0
    for k in range(len(left)):
        difference |= left[k] ^ right[k]
    return difference == 0
