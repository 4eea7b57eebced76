import subprocess
import sys

from tests.video.test_ingest import needs_srt

SCRIPT = """
import atexit, pathlib
from lanterncast.video.ingest.srt import SrtDoor

def threads():
    return [path.read_text() for path in pathlib.Path("/proc/self/task").glob("*/comm")]

atexit.register(lambda: print(*threads()))
SrtDoor("127.0.0.1", 0, "").close()
assert "SRT:GC\\n" in threads()
"""


@needs_srt
def test_no_thread_of_libsrt_is_left_to_race_its_destructors_at_exit():
    """Z5: the process then aborted or hung, after all its work was done."""
    assert "SRT" not in subprocess.check_output([sys.executable, "-c", SCRIPT], text=True, timeout=60)
