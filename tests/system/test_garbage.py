"""F1023: a relay's inboxes must not wander over the holes in its keeper's heap."""

import platform
import subprocess
import sys

import pytest

SCRIPT = """
import sys
from lanterncast.system.garbage import fill_heap_holes

blocks = [bytes(20_000 + 400 * place) for place in range(200)]
holes = [range(id(block), id(block) + len(block)) for block in blocks[::2]]
del blocks[::2]
if sys.argv[1] == "filled":
    fill_heap_holes()
places = [id(bytes(size)) for size in range(20_000, 100_000, 800)]
print(sum(any(place in hole for place in places) for hole in holes))
"""


def holes_used(heap):
    return int(subprocess.run([sys.executable, "-c", SCRIPT, heap], capture_output=True, check=True).stdout)


@pytest.mark.skipif(platform.libc_ver()[0] != "glibc", reason="no other heap is filled")
def test_blocks_of_many_sizes_use_no_hole_once_the_holes_are_filled():
    assert holes_used("as it is") > 50 and holes_used("filled") == 0
