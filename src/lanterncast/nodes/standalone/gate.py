"""The Ethernet frame round a packet, and the kernel's refusal of one that is late.

A process can lose its core between reading the clock and sending. So each frame names its own deadline, and
a small eBPF program on the interface drops it if that has passed. Nothing preempts the kernel from there on.
"""

import ctypes
import os
import platform
import socket
from contextlib import suppress
from functools import cache
from pathlib import Path
from struct import Struct, pack

ETHER_TYPE = 0x88B5
"""Set aside by the IEEE for local experiments."""
ETHERNET_BYTES = 14
HEAD = Struct("<QH")
"""The deadline by the sender's kernel, and the packet's length, since Ethernet pads short frames."""
TAIL = Struct("<H")
"""The microseconds that it was allowed, if those are fewer than the site file's. Release 0.5.0 ignores it."""
MOST_US, _TO_THE_END = 0x7FFF, 0x8000
"""A frame with no room for that adds them to the second, as its length. It has no padding to cut off."""
INGRESS, EGRESS = 46, 47
"""Where a gate stands, as Linux has numbered it since 6.6."""

_BPF_CALLS = {"x86_64": 321, "aarch64": 280, "riscv64": 280, "armv7l": 386}
_LOAD_PROGRAM, _CREATE_LINK, _CLASSIFIER = 5, 28, 3


def _program(margin_ns: int) -> tuple[tuple[int, int, int, int, int], ...]:
    return (
        # Code, target register, source register, offset, constant.
        (0x7A, 10, 0, -8, 0),  # room on the stack
        (0x61, 2, 1, 16, 0),  # r2 = the frame's type
        (0x55, 2, 0, 10, socket.htons(ETHER_TYPE)),  # if it is another's, pass
        (0xB7, 2, 0, 0, ETHERNET_BYTES),
        (0xBF, 3, 10, 0, 0),
        (0x07, 3, 0, 0, -8),
        (0xB7, 4, 0, 0, 8),
        (0x85, 0, 0, 0, 26),  # bpf_skb_load_bytes: the deadline, onto the stack
        (0x55, 0, 0, 6, 0),  # if it has none, drop
        (0x85, 0, 0, 0, 125),  # r0 = bpf_ktime_get_boot_ns
        (0x07, 0, 0, 0, margin_ns),  # r0 += the margin
        (0x79, 1, 10, -8, 0),  # r1 = the deadline
        (0x2D, 0, 1, 2, 0),  # if r0 > r1, drop
        (0xB7, 0, 0, 0, -1),  # pass
        (0x95, 0, 0, 0, 0),
        (0xB7, 0, 0, 0, 2),  # drop
        (0x95, 0, 0, 0, 0),
    )


def wrapped(packet: bytes, deadline_ns: int) -> bytes:
    """The deadline is by `steady_ns`."""
    return HEAD.pack(max(0, deadline_ns - shift_ns()), len(packet)) + packet


def unwrapped(data: bytes) -> bytes:
    return data[HEAD.size :][: HEAD.unpack_from(data)[1]] if len(data) >= HEAD.size else b""


def stating(data: bytes, us: int, mtu: int) -> bytes:
    """Returns a frame that says how late it may leave, unless that is 0."""
    if not us or len(data) + TAIL.size <= mtu:
        return data + TAIL.pack(us) * (us > 0)
    return HEAD.pack(HEAD.unpack_from(data)[0], _TO_THE_END + us) + data[HEAD.size :]


def allowed_ns(data: bytes) -> int:
    """Returns what it states, or 0."""
    if len(data) >= HEAD.size and (length := int(HEAD.unpack_from(data)[1])) > _TO_THE_END:
        return 1000 * (length - _TO_THE_END)
    tail = data[HEAD.size + len(unwrapped(data)) :]
    return 1000 * int(TAIL.unpack(tail)[0]) if len(tail) == TAIL.size else 0


def open_gate(interface: str, side: int = EGRESS, margin_ns: int = 0) -> int:
    """It shuts on each frame `margin_ns` before its deadline, and stands until the descriptor is closed."""
    steps = _program(margin_ns)
    code = b"".join(pack("<BBhi", op, to | source << 4, *rest) for op, to, source, *rest in steps)
    buffers = ctypes.create_string_buffer(code), ctypes.create_string_buffer(b"MIT")
    program = _bpf(_LOAD_PROGRAM, pack("<IIQQ", _CLASSIFIER, len(steps), *map(ctypes.addressof, buffers)))
    try:
        return _bpf(_CREATE_LINK, pack("<III", program, socket.if_nametoindex(interface), side))
    finally:
        os.close(program)


def _bpf(command: int, attributes: bytes) -> int:
    call = _BPF_CALLS.get(platform.machine(), -1)
    result: int = ctypes.CDLL(None, use_errno=True).syscall(call, command, attributes, len(attributes))
    if result < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return result


@cache
def shift_ns() -> int:
    """Of this process's clock from the kernel's, in a time namespace."""
    with suppress(FileNotFoundError):
        *_, seconds, nanoseconds = Path("/proc/self/timens_offsets").read_text().split()
        return int(seconds) * 10**9 + int(nanoseconds)
    return 0
