"""F2800: a keeper's successor is as small as the first, and is the launcher's child all the same."""

import asyncio
import os
import signal

import psutil
import pytest

from lanterncast.emulator.machines import fork_server
from lanterncast.emulator.machines.supervisor import Supervisor
from lanterncast.protocol.net.processes import first_of
from tests.machines.test_keepers import city  # noqa: F401


@pytest.mark.parametrize("fault", [None, signal.SIGKILL, signal.SIGSTOP])
def test_f2800_a_successor_lacks_what_the_launcher_has_gained(city, tmp_path, monkeypatch, fault):  # noqa: F811
    """Unless the fork server has failed too. It then comes from the launcher, and only once."""
    monkeypatch.setattr(fork_server, "PATIENCE_S", 0.1 if fault else 60)
    before, lives, gained = set(psutil.Process().children()), tmp_path / "lives", []
    lives.touch()

    async def keeper():
        with lives.open("a") as file:
            file.write(f"{os.getpid()} {os.getppid()} {os.getpgid(0)} {len(gained)}\n")
        await asyncio.Event().wait()

    async def kill_three():
        for life in range(3):
            while len(lines := lives.read_text().splitlines()) <= life:
                await asyncio.sleep(0.01)
            os.kill(int(lines[life].split()[0]), signal.SIGKILL)

    (supervisor := Supervisor()).start("relays:0", keeper)
    try:
        supervisor.keep_small(["relays:0"])
        gained.append("the compiler")
        if fault:
            os.kill(server := supervisor._fork_server.pid, fault)
            os.waitid(os.P_PID, server, os.WEXITED | os.WSTOPPED | os.WNOWAIT)
        supervising = supervisor.run(city[0], lambda reason: False, near=True)
        asyncio.run(asyncio.wait_for(first_of(supervising, kill_three()), 60))
    finally:
        supervisor.close()
    pids, parents, groups, gains = zip(
        *(map(int, line.split()) for line in lives.read_text().splitlines()), strict=True
    )
    assert (set(parents), groups) == ({os.getpid()}, pids)
    assert gains[:3] == (0, bool(fault), bool(fault))
    assert set(psutil.Process().children()) <= before
