"""A file that lives only in memory."""

import ctypes
import os


def memory_file() -> int:
    """Returns its descriptor. conda's Python lacks this call in `os`."""
    if (file := ctypes.CDLL(None, use_errno=True).memfd_create(b"lanterncast", 0)) < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return int(file)
