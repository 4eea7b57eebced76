import subprocess
import sys

from tests.sources.test_ingest import needs_srt

SCRIPT = """
import atexit, time, psutil
from lanterncast.video.sources.ingest.srt import SrtDoor
from lanterncast.video.sources.ingest.srt_settings import Settings

def wait_for_its_threads():
    # A thread that has been joined is listed for a moment more.
    while psutil.Process().num_threads() > before:
        time.sleep(0.01)
    print("gone")

before = psutil.Process().num_threads()
atexit.register(wait_for_its_threads)
SrtDoor("127.0.0.1", 0, Settings()).close()
assert psutil.Process().num_threads() > before
"""


@needs_srt
def test_no_thread_of_libsrt_is_left_to_race_its_destructors_at_exit():
    """Z5: the process then aborted or hung, after all its work was done."""
    assert subprocess.check_output([sys.executable, "-c", SCRIPT], text=True, timeout=30) == "gone\n"
