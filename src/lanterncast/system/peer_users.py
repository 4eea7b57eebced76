"""Which user's program is at the other end of a TCP connection within this machine (sock_diag(7))."""

import errno
import os
import socket
from struct import Struct

End = tuple[str, int]

_NETLINK_SOCK_DIAG, _BY_FAMILY, _IS_REQUEST, _ANY = 4, 20, 1, 0xFFFFFFFF
_UNSUPPORTED = errno.EAFNOSUPPORT, errno.EPROTONOSUPPORT, errno.EPERM, errno.EACCES
_HEADER = Struct("=IHHII")
_QUESTION = Struct("=BBxxI36sIII")
"""The family, the protocol, the states, the two ends, an interface and a cookie."""
_ENDS = Struct("!HH16s16s")
_ANSWER = Struct("=64xII")
"""The user, and the inode. A socket that has been closed has neither."""


def is_own_users(here: End, there: End) -> bool:
    """Whether the far end is this user's or root's, who could both read this process's secrets anyway.

    A kernel that cannot even tell of the near end tells no users apart, so all count as this one.
    """
    try:
        if (user := _user_at(there, here)) is None:
            return _user_at(here, there) is None
    except OSError as error:
        return error.errno in _UNSUPPORTED
    return user in (0, os.geteuid())


def _user_at(own: End, other: End) -> int | None:
    family = socket.AF_INET6 if ":" in own[0] else socket.AF_INET
    ends = _ENDS.pack(own[1], other[1], *(socket.inet_pton(family, end[0]) for end in (own, other)))
    question = _QUESTION.pack(family, socket.IPPROTO_TCP, _ANY, ends, 0, _ANY, _ANY)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, _NETLINK_SOCK_DIAG) as kernel:
        kernel.send(_HEADER.pack(_HEADER.size + _QUESTION.size, _BY_FAMILY, _IS_REQUEST, 0, 0) + question)
        answer = kernel.recv(4096, socket.MSG_DONTWAIT)
    if _HEADER.unpack_from(answer)[1] != _BY_FAMILY:
        return None
    user, inode = _ANSWER.unpack_from(answer, _HEADER.size)
    return user if inode else None
