"""Which releases of lanterncast can work together.

Each end of a connection opens with a greeting: its release, and the range of formats that it speaks
(`messages.formats`). They go on only if the ranges overlap. Releases up to 0.4.0 send no greeting, and count
as speaking format 0.

The greeting's layout must never change.
"""

import functools
import re
import struct
from typing import NamedTuple

from msgspec import Struct

from lanterncast.protocol.messages.formats import FIRST, SPOKEN

STATED_EVERY_S = 0.5

_MARK = b"\0lc"
_GREETING = struct.Struct("!3sHH57s")
"""It is as long as the name with which earlier releases opened, and begins as no name or answer of theirs."""
GREETING_BYTES = _GREETING.size


class Release(NamedTuple):
    version: str
    oldest_format: int
    newest_format: int

    def speaks(self, format_number: int) -> bool:
        return self.oldest_format <= format_number <= self.newest_format

    @property
    def has_old_site_file(self) -> bool:
        """From 0.6.0 on, only a relay that can check no signature keeps to the first format."""
        return self.newest_format == FIRST and [*map(int, re.findall(r"\d+", self.version))] >= [0, 6]

    @property
    def greeting(self) -> bytes:
        return _GREETING.pack(_MARK, self.oldest_format, self.newest_format, self.version.encode())


class Statement(Struct, frozen=True, tag=True):
    """From each head-end and controller to every controller, every `STATED_EVERY_S`."""

    release: Release


BEFORE_GREETINGS = Release("0.4.0 or earlier", 0, 0)
REFUSED = "refused, because"
OLD_SITE_FILE = "a site file from before 0.4.0"
_only_format = 0


class WrongRelease(ConnectionError):
    """The other end holds the cluster's secret, but the two cannot understand each other."""

    def __init__(self, peer: str, theirs: Release) -> None:
        self.peer, self.release = peer, theirs
        self.why = f"{REFUSED} it runs {theirs.version}, which cannot work with {own_release().version}"
        super().__init__(f"{peer} is {self.why}")


@functools.cache
def own_release() -> Release:
    """Call it before forking, so that an upgrade on the disk does not rename the code that is running."""
    from importlib.metadata import version

    return Release(version("lanterncast"), _only_format or SPOKEN[0], _only_format or SPOKEN[-1])


def keep_to_newest_format() -> None:
    """For a machine of an emulated cluster, which uses no other. It then refuses an earlier release."""
    keep_to_format(SPOKEN[-1])


def keep_to_format(number: int) -> None:
    """From now on this process, and those that it forks, state that they speak no other."""
    global _only_format
    _only_format = number
    own_release.cache_clear()
    own_release()


def opens_a_greeting(first_bytes: bytes) -> bool:
    return first_bytes[:1] == _MARK[:1]


def release_in(greeting: bytes) -> Release:
    if len(greeting) != GREETING_BYTES or not greeting.startswith(_MARK):
        return BEFORE_GREETINGS
    _, oldest, newest, version = _GREETING.unpack(greeting)
    return Release(version.rstrip(b"\0").decode(errors="replace"), oldest, newest)


def check_release(peer: str, theirs: Release) -> None:
    """Raises `WrongRelease` unless this release and `theirs` speak some format in common."""
    ours = own_release()
    if max(ours.oldest_format, theirs.oldest_format) > min(ours.newest_format, theirs.newest_format):
        raise WrongRelease(peer, theirs)
