"""S3: what a relay's command loads before it can listen."""

import subprocess
import sys
from pathlib import Path

from lanterncast.cli.main import main

UNTIL_ITS_PROCESSES_START = """
import subprocess, sys
from lanterncast.cli.main import main
from lanterncast.nodes.standalone import interface, keeping

interface.Interface.__init__, subprocess.run = lambda *_: None, None
interface.Interface.socket, interface.Interface.queue = None, ()
keeping.keep = lambda *_, **__: print(*sys.modules)
sys.exit(main())
"""


def test_s3_a_prepared_relay_starts_without_compiling_or_loading_a_compiler_or_the_planners_library(tmp_path):
    """Those two were half of the time for its imports. Unlike a time, this is the same on any machine."""
    assert main(["prepare", "--relay"]) == 0
    words = "relay", Path(__file__).with_name("site-0.3.0.json"), "--interface=none", f"--state={tmp_path}/s"
    loaded = subprocess.check_output(
        [sys.executable, "-c", UNTIL_ITS_PROCESSES_START, *words], text=True
    ).split()
    assert "lanterncast.protocol.mac.alone" in loaded and not {"numba", "scipy"}.intersection(loaded)
