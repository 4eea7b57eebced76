"""How an etcd is started, and whether a given one can be."""

import http.client
import os
import re
import socket
import subprocess
import tempfile
import time
from collections.abc import Sequence
from contextlib import closing, suppress
from pathlib import Path

from lanterncast.nodes.controller.store.keys import MAX_REQUEST_BYTES
from lanterncast.protocol.net.processes import die_with_parent

HEARTBEAT_MS = 40
ELECTION_HEARTBEATS = 5
CLIENT_SOCKET = "127.0.0.1:0"
"""etcd wants the name of a Unix socket to look like a host and a port."""
TRIAL_S = 5

_FLAGS = (
    "--pre-vote=true",
    # The strict check refuses any change of members for 5 s after a peer has connected.
    "--strict-reconfig-check=false",
    "--enable-grpc-gateway=true",
    f"--max-request-bytes={MAX_REQUEST_BYTES}",
    "--snapshot-count=1000",
    "--max-wals=2",
    "--logger=zap",
    "--log-level=error",
)
_DISK_ERRORS = ("no space left", "quota exceeded", "file too large", "read-only file", "input/output error")


def peer_socket(member_index: int) -> str:
    return f"127.0.0.1:{member_index + 1}"


def peer_url(member_index: int) -> str:
    return f"unix://{peer_socket(member_index)}"


def etcd_arguments(
    data: Path, member_index: int, member_indices: Sequence[int], stretch: float = 1
) -> list[str]:
    """Its sockets are made in its working folder."""
    return [
        f"--name=controller{member_index}",
        f"--data-dir={data}",
        f"--listen-client-urls=unix://{CLIENT_SOCKET}",
        f"--advertise-client-urls=unix://{CLIENT_SOCKET}",
        f"--listen-peer-urls={peer_url(member_index)}",
        f"--initial-advertise-peer-urls={peer_url(member_index)}",
        "--initial-cluster=" + ",".join(f"controller{other}={peer_url(other)}" for other in member_indices),
        f"--heartbeat-interval={HEARTBEAT_MS}",
        f"--election-timeout={round(ELECTION_HEARTBEATS * stretch) * HEARTBEAT_MS}",
        *_FLAGS,
    ]


def etcd_environment() -> dict[str, str]:
    """None of the user's: etcd would obey ETCD_* and proxy variables."""
    environment = {"GOMAXPROCS": "2"}
    if os.uname().machine == "aarch64":
        environment["ETCD_UNSUPPORTED_ARCH"] = "arm64"
    return environment


def blames_the_disk(complaint: str) -> bool:
    return any(words in complaint for words in _DISK_ERRORS)


def fault_at_start(binary: Path) -> str | None:
    """Starts it alone in a temporary folder, and returns its last words if it fails before it answers.

    A slow or full disk says nothing about the program, so it then gets the benefit of the doubt.
    """
    with suppress(OSError), tempfile.TemporaryDirectory() as folder, tempfile.TemporaryFile() as said:
        command = [str(binary), *etcd_arguments(Path(folder, "data"), 0, [0]), "--unsafe-no-fsync"]
        with subprocess.Popen(
            command,
            cwd=folder,
            env=etcd_environment(),
            stdin=subprocess.DEVNULL,
            stdout=said,
            stderr=said,
            preexec_fn=die_with_parent,
        ) as etcd:
            deadline_s = time.monotonic() + TRIAL_S
            while etcd.poll() is None and time.monotonic() < deadline_s and not _answers(Path(folder)):
                time.sleep(0.01)
            has_failed = bool(etcd.poll())
            etcd.kill()
        said.seek(0)
        words = said.read().decode(errors="replace").strip()
        if has_failed and not blames_the_disk(words):
            errors = re.findall(r'"error":"([^"]*)"', words) or words.splitlines()[:1]
            return errors[-1][:200] if errors else f"exit status {etcd.returncode}"
    return None


def _answers(folder: Path) -> bool:
    """Whether the JSON gateway of the etcd in this folder does."""
    with (
        suppress(OSError, http.client.HTTPException),
        closing(http.client.HTTPConnection("etcd")) as connection,
    ):
        connection.sock = socket.socket(socket.AF_UNIX)
        connection.sock.settimeout(TRIAL_S)
        folder_fd = os.open(folder, os.O_PATH)  # The path itself may be too long for a socket's address.
        try:
            connection.sock.connect(f"/proc/self/fd/{folder_fd}/{CLIENT_SOCKET}")
        finally:
            os.close(folder_fd)
        connection.request("POST", "/v3/maintenance/status", b"{}")
        return connection.getresponse().status == http.HTTPStatus.OK
    return False
