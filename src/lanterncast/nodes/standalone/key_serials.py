"""Which of two network keys was drawn later. A roof states its newest key's *serial*, which is no secret.

First frames cannot tell, since a key that replaces one still to come may begin before it. So a key that
replaces another opens with a mark and its serial, and site files need no new field. Its other 192 bits are
random. The serial of any other key is the Unix time at which it begins.

Invariant: in one folder each key has a higher serial than all before it.
"""

import secrets
import time
from collections.abc import Mapping
from pathlib import Path
from struct import Struct

from lanterncast.model.mesh import Radio
from lanterncast.nodes.standalone.network import KEYS_FILE, load

NEWER_KEY_FILE = "newer-key"
"""The serial that roofs stated when a page last found it to be above its folder's."""
LACKS_A_KEY = (
    f"some roofs have a newer key than this folder, so copy {KEYS_FILE} here from the folder in which the "
    "key was changed, and give no roof a file from this one until then"
)

_KEY, _MARK = Struct("<4sI24s"), b"lckS"


def newest_serial(keys: Mapping[int, bytes], began_s: int, radio: Radio) -> int:
    """`keys` are by their first frames. No key is kept that begins after a newer one."""
    mark, serial, _ = _KEY.unpack(keys[first := max(keys)])
    return int(serial if mark == _MARK else began_s + first * radio.frame_ms / 1000)


def noted_serial(folder: Path) -> int:
    return load(folder / NEWER_KEY_FILE, int) if (folder / NEWER_KEY_FILE).exists() else 0


def key_after(serial: int) -> bytes:
    """The clock orders those of different folders."""
    return _KEY.pack(_MARK, max(serial + 1, int(time.time())), secrets.token_bytes(24))
