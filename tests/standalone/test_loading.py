"""S3: what a relay's command loads before it can listen."""

import socket
import subprocess
import sys
from contextlib import closing

from lanterncast.cli.main import main
from lanterncast.nodes.relay.viewers.socket_store import SocketStore
from lanterncast.protocol.net.config import LOOPBACK, Address
from tests.standalone.lone_site import site_file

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
    words = "relay", site_file(tmp_path), "--interface=none", f"--state={tmp_path}/s"
    loaded = subprocess.check_output(
        [sys.executable, "-c", UNTIL_ITS_PROCESSES_START, *words], text=True
    ).split()
    assert "lanterncast.protocol.mac.alone" in loaded and not {"numba", "scipy"}.intersection(loaded)


def test_a_viewer_who_comes_before_the_server_has_loaded_waits_and_is_not_refused():
    with closing(SocketStore()) as store:
        store.open(Address(LOOPBACK, 0))
        store.open(Address("192.0.2.1", 0))  # No machine has that address.
        [(port, listener)] = store.take_all().items()
        with listener, socket.create_connection((LOOPBACK, port)) as viewer:
            listener.setblocking(True)
            with listener.accept()[0] as taken:
                assert taken.getpeername() == viewer.getsockname()
