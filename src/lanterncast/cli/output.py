"""Standard output and error that cannot change a command's verdict by having nobody to read them."""

import errno
import io
import os
import sys
from typing import Any

_NO_READER = (errno.EPIPE, errno.EIO)
"""Of a pipe, and of a terminal that has been hung up."""


class _Output(io.FileIO):
    """A log drops whatever cannot be written. A result that is lost for another reason is an error, once."""

    is_log = False

    def write(self, data: Any, /) -> int:
        rest = memoryview(data)
        try:
            while rest:
                rest = rest[os.write(self.fileno(), rest) :]
        except OSError as error:
            if not self.is_log and error.errno not in _NO_READER:
                self.is_log = True
                raise
        return len(data)


def outlive_readers() -> None:
    """Streams that a caller has put in place are left alone."""
    for name in ("stdout", "stderr"):
        stream = getattr(sys, name)
        if stream is getattr(sys, f"__{name}__") and isinstance(stream, io.TextIOWrapper):
            stream.flush()
            output = _Output(stream.fileno(), "w", closefd=False)
            output.is_log = name == "stderr"
            text = io.TextIOWrapper(
                output,
                stream.encoding,
                "backslashreplace",
                line_buffering=stream.line_buffering,
                write_through=stream.write_through,
            )
            setattr(sys, name, text)
