"""A relay's real process, with the test standing in for its shard."""

import os
import signal
import socket

import pytest

from lanterncast.emulator.cluster.layout import on_this_machine
from lanterncast.model.mesh_file import load_mesh
from lanterncast.nodes.controller.installation import install
from lanterncast.nodes.relay import process
from lanterncast.nodes.relay.config import RelayConfig
from lanterncast.nodes.relay.shell import POWER_CUT, Shell
from lanterncast.protocol.net.config import LOOPBACK, Address, Settings
from lanterncast.protocol.net.processes import fork
from lanterncast.protocol.net.transport import framed


class Thoughtless(Shell):
    def step(self, inbox):
        return b"no order"

    def tend(self):
        pass


@pytest.mark.parametrize("relay", [0, 1], ids=["gateway", "roof"])
def test_d223_it_tells_the_next_shard_that_it_has_a_clock_and_ends_if_that_is_lost(
    ladder, tmp_path, monkeypatch, relay
):
    mesh, said, held = load_mesh(ladder), [b"", framed(b"an inbox"), framed(POWER_CUT)], []

    def dial(address, secret, name, near):
        with (tmp_path / "names").open("a") as names:
            print(name.partition("@")[0], file=names)
        radio, shard = socket.socketpair()
        shard.sendall(said.pop(0)) if said else os._exit(1)
        shard.shutdown(socket.SHUT_WR)
        held.append(shard)
        return radio

    monkeypatch.setattr(process, "dial_blocking", dial)
    config = RelayConfig.of(mesh, install(mesh).site(relay))
    ours, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
    with ours, theirs, on_this_machine(mesh, 1, Settings(), LOOPBACK, 0) as cluster:
        places = cluster.groups[0], Address(LOOPBACK, cluster.relays[mesh.relays[relay].id].viewer_port)
        pid = fork(
            "relay",
            lambda: process.RelayProcess(cluster, config, 7, *places, Thoughtless).run(theirs),
            theirs,
        )
        assert os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]) == -signal.SIGKILL
    name = f"relay {relay} 7"
    assert (tmp_path / "names").read_text().splitlines() == [name, name, f"{name} woken"]
