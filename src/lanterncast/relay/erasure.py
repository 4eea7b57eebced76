"""The erasure code: a coded packet is a random linear sum, over GF(256), of a span of consecutive packets.

It is a sliding-window code in the manner of RFC 8681. Spans may overlap in any way and come from any sender,
so one coded packet is worth one lost packet to everyone who lacks anything in its span. Intel's ISA-L, from
the wheel of `pyeclib`, does the arithmetic.

Invariant: a packet is decoded only from as many equations as there are unknowns in their spans, never by the
luck of a coefficient. So the record, which shows only spans, is enough to prove that a relay had it.
"""

import ctypes
import hashlib
import importlib.util
from collections.abc import Iterable, Mapping, Sequence
from functools import cache
from pathlib import Path

from lanterncast.model.errors import UserError

MAX_SPAN = 64
EXTRA_BYTES = 2
"""Beyond a payload's: a byte that chooses the coefficients, and one for the end mark."""
_END = b"\1"
"""Follows each payload, and zeros follow it, so that short payloads keep their length."""
_TABLE_BYTES = 32
_COEFFICIENTS = hashlib.shake_128(b"lanterncast").digest(256 * MAX_SPAN).replace(b"\0", b"\1")

_Equation = tuple[dict[int, int], bytes]
"""Coefficients by seq, in rising order, and their sum."""


def encode(payloads: Sequence[bytes], serial: int, payload_bytes: int) -> bytes:
    """Packets that are to be solved together need serial numbers that differ modulo 256."""
    serial &= 0xFF
    return bytes([serial]) + _field(payload_bytes).sum(_weights(serial, len(payloads)), payloads)


def warm_up(payload_bytes: int) -> None:
    """Builds the tables. Before a fork, that spares every relay from doing so at its first loss."""
    _field(payload_bytes)


def _weights(serial: int, count: int) -> bytes:
    return _COEFFICIENTS[serial * MAX_SPAN : serial * MAX_SPAN + count]


class Decoder:
    """Gaussian elimination over one layer's holes."""

    def __init__(self, payload_bytes: int) -> None:
        self.equations: dict[int, _Equation] = {}
        """By the first unknown of each. Only the other holes are worth asking for."""
        self._payload_bytes = payload_bytes

    def add(self, first: int, last: int, body: bytes, known: Mapping[int, bytes]) -> None:
        if len(body) == self._payload_bytes + EXTRA_BYTES and 0 <= last - first < MAX_SPAN:
            weights = dict(enumerate(_weights(body[0], last + 1 - first), first))
            self._place(self._without_known((weights, body[1:]), known), known)

    def solve(self, known: dict[int, bytes]) -> list[int]:
        """Adds each packet that can now be decoded to `known`, and returns their seqs in rising order."""
        equations, field, solved = self.equations, _field(self._payload_bytes), []
        for equation in [equations.pop(seq) for seq in [*equations] if seq in known]:
            self._place(self._without_known(equation, known), known)
        for seq in sorted(equations, reverse=True):
            if all(other in known or other == seq for other in equations[seq][0]):
                weights, total = self._without_known(equations.pop(seq), known)
                symbol = field.sum(bytes([field.divide(1, weights[seq])]), (), total).rstrip(b"\0")
                if len(symbol) > 1 and symbol.endswith(_END):
                    known[seq] = symbol[:-1]
                    solved.append(seq)
        return solved[::-1]

    def _without_known(self, equation: _Equation, known: Mapping[int, bytes]) -> _Equation:
        weights, total = equation
        unknown = {seq: weights.pop(seq) for seq in sorted([seq for seq in weights if seq not in known])}
        if weights and unknown:
            payloads = [*map(known.__getitem__, weights)]
            total = _field(self._payload_bytes).sum(bytes([*weights.values(), 1]), payloads, total)
        return unknown, total

    def _place(self, equation: _Equation, known: Mapping[int, bytes]) -> None:
        """Of two equations that begin at one hole, the shorter stays and the longer moves on to the next."""
        field = _field(self._payload_bytes)
        while equation[0] and equation[0][seq := next(iter(equation[0]))]:
            staying = self.equations.setdefault(seq, equation)
            if staying is equation:
                return
            if max(equation[0]) < max(staying[0]):
                self.equations[seq], staying, equation = equation, equation, staying
            factor, weights = field.divide(equation[0][seq], staying[0][seq]), dict(equation[0])
            for other, weight in zip(staying[0], field.scale(factor, staying[0].values()), strict=True):
                weights[other] = weights.get(other, 0) ^ weight
            del weights[seq]
            total = field.sum(bytes([1, factor]), (), equation[1] + staying[1])
            equation = self._without_known((weights, total), known)


class _Field:
    """ISA-L, with the buffers that it works in. Only one thread may use it."""

    def __init__(self, payload_bytes: int) -> None:
        self._library = library = _load_library()
        self._products = [bytes(library.gf_mul(a, b) for b in range(256)) for a in range(256)]
        self._size, self._most = payload_bytes + 1, MAX_SPAN + 1
        self._terms = ctypes.create_string_buffer(self._most * self._size)
        self._total = ctypes.create_string_buffer(self._size)
        self._tables = ctypes.create_string_buffer(self._most * _TABLE_BYTES)
        starts = range(ctypes.addressof(self._terms), ctypes.addressof(self._terms) + len(self._terms))
        self._term_starts = (ctypes.c_void_p * self._most)(*starts[:: self._size])
        self._total_start = (ctypes.c_void_p * 1)(ctypes.addressof(self._total))

    def scale(self, factor: int, weights: Iterable[int]) -> bytes:
        return bytes(weights).translate(self._products[factor])

    def divide(self, a: int, b: int) -> int:
        return self._products[b].index(a)

    def sum(self, weights: bytes, payloads: Sequence[bytes], symbols: bytes = b"") -> bytes:
        """Of the payloads, and then of symbols that lie end to end."""
        size, count = self._size, len(weights)
        terms = _END.join([*payloads, symbols])
        if len(terms) != count * size:
            terms = b"".join([*((payload + _END).ljust(size, b"\0") for payload in payloads), symbols])
        self._terms.raw = terms
        self._library.ec_init_tables(count, 1, weights, self._tables)
        self._library.ec_encode_data(size, count, 1, self._tables, self._term_starts, self._total_start)
        return self._total.raw


_field = cache(_Field)


def _load_library() -> ctypes.CDLL:
    spec = importlib.util.find_spec("pyeclib")
    package = Path(spec.origin if spec and spec.origin else "").parent
    bundled = [*package.parent.glob("pyeclib.libs/libisal*"), *package.glob(".dylibs/libisal*")]
    if not bundled:
        raise UserError("ISA-L was not found: install the `pyeclib` package from its wheel")
    library = ctypes.PyDLL(str(bundled[0]))
    library.gf_mul.restype = ctypes.c_ubyte
    return library
