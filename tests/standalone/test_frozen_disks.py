"""A disk that does not answer holds up nothing but its own writes."""

import asyncio
import os
import socket
import threading
from contextlib import closing, suppress

import pytest

from lanterncast.cli import page_command
from lanterncast.cli.main import main
from lanterncast.model.mesh_file import load_mesh
from lanterncast.nodes.controller import process as controller
from lanterncast.nodes.hosting import controller_folder, log_pipe
from lanterncast.nodes.hosting.roles import cabled_roles
from lanterncast.nodes.standalone import cabled, keeping, rooftop
from lanterncast.nodes.standalone.cabled import CabledNodes
from lanterncast.protocol.net import names, restart_memory
from lanterncast.system import cache, disk_threads
from tests.faults.test_order_client import story
from tests.standalone.test_apply import Roofs, no_wall_clock_or_thread  # noqa: F401


@pytest.mark.parametrize("command", ["relay", "node", "page"])
def test_f2220_no_command_on_a_real_roof_waits_for_its_log(tmp_path, monkeypatch, command):
    def log_a_line(*_):
        assert not os.get_blocking(2), "it would wait"
        written.append(os.write(2, b"a line\n"))

    async def serve(*_):
        log_a_line()

    folder, written = Roofs(tmp_path).folder, []
    monkeypatch.setattr(rooftop, "run_rooftop", log_a_line)
    monkeypatch.setattr("lanterncast.nodes.relay.viewers.socket_store.SocketStore.open", lambda *_: None)
    monkeypatch.setattr(CabledNodes, "run", log_a_line)
    monkeypatch.setattr(page_command.Page, "serve", serve)
    monkeypatch.setattr(names, "learn", lambda _: None)
    monkeypatch.setattr(log_pipe, "_copy", lambda *_: thaw.wait())
    words = {
        "relay": [f"{folder}/sites/a.json"],
        "node": [str(folder), "head-end"],
        "page": [str(folder), "--port=0"],
    }
    thaw = threading.Event()
    try:
        assert main([command, *words[command]]) == 0 and written == [7]
    finally:
        thaw.set()


@pytest.mark.parametrize("writer", ["cache", "memory"])
def test_f2225_a_thread_that_is_stuck_in_a_write_holds_no_port(tmp_path, monkeypatch, writer):
    def write(*_):
        with suppress(OSError):
            held.append(os.fstat(listener.fileno()))
        done.set()

    held, done = [], threading.Event()
    with closing(socket.create_server(("127.0.0.1", 0))) as listener:
        monkeypatch.setattr(restart_memory, "write_durably", write)
        cache.keep(write) if writer == "cache" else restart_memory.RestartMemory(int, tmp_path / "n").save(1)
        assert done.wait(30) and not held and listener.getsockname()


def test_f2226_a_controller_waits_for_its_disk_and_the_head_end_does_not(tmp_path, monkeypatch):
    async def keep_one(name, *_, **__):
        begun.append(name)
        if name == "head-end":
            while not timed_out.is_set():
                await asyncio.sleep(0)
            thaw.set()
        if not name.startswith("controller"):
            await asyncio.Event().wait()

    def in_time(action, *_):
        timed_out.set()
        return thaw.is_set()

    folder, begun, timed_out, thaw = Roofs(tmp_path).folder, [], threading.Event(), threading.Event()
    monkeypatch.setattr(keeping, "_keep", keep_one)
    monkeypatch.setattr(keeping, "SPARE_WAIT_S", 0)
    monkeypatch.setattr(controller_folder, "in_time", in_time)
    monkeypatch.setattr(controller, "preload", lambda _: None)
    monkeypatch.setattr(cabled.names, "learn", lambda _: None)
    monkeypatch.setattr(CabledNodes, "_head_end", lambda *_: None)
    nodes = CabledNodes(folder, load_mesh(folder / "mesh.json"))
    nodes.run([role for role in cabled_roles(nodes.cluster) if not role.number], tmp_path / "state")
    assert begun[1:] == ["head-end", "controller:0"]


@story
async def test_t2229_the_page_says_that_its_disk_does_not_answer_and_writes_once_it_does(
    tmp_path, monkeypatch
):
    def frozen(*arguments):
        thaw.wait(30)
        return issue(*arguments)

    def note(why):
        note_trouble(why)
        said.append(roofs.issuing.status()["trouble"])
        thaw.set()

    roofs, thaw, said = Roofs(tmp_path), threading.Event(), []
    issue, note_trouble = roofs.issuing.folder.issue, roofs.issuing._note_trouble
    monkeypatch.setattr(disk_threads, "STALL_S", 0.01)
    monkeypatch.setattr(roofs.issuing.folder, "issue", frozen)
    monkeypatch.setattr(roofs.issuing, "_note_trouble", note)
    await roofs.due_at(roofs.issuing)
    assert said[0] == "the site files cannot be written: their disk does not answer"
    assert roofs.issuing.status()["files_written"] and not roofs.issuing.status()["trouble"]
