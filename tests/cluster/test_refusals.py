"""What cannot be run gets one line that names the cause."""

import json
import resource
import socket
from functools import partial
from unittest.mock import Mock

import pytest

from lanterncast.cli.main import main
from lanterncast.model.errors import UserError
from lanterncast.nodes.hosting.machine import check_memory
from tests.cluster.rig import LEAN, Command, write_scenario


def last_words(command) -> str:
    assert command.wait() == 2, command.stderr
    assert "Traceback" not in command.stderr
    (line,) = [line for line in command.stderr.splitlines() if line.startswith("lanterncast: ")]
    assert command.stderr.endswith(line + "\n")
    return line


def test_a_bad_mesh(start, tmp_path):
    (tmp_path / "city.json").write_text("{")
    assert "city.json" in last_words(start("run", tmp_path / "city.json"))


def test_a_bad_scenario(start, ladder, tmp_path):
    scenario = write_scenario(tmp_path, 5, {"at": 1, "do": "kill", "relays": ["nobody"]})
    assert "'nobody'" in last_words(start("run", ladder, "--scenario", scenario))


def test_a_file_that_is_no_video_and_the_record_is_not_begun(start, ladder):
    run = start("run", ladder, "--video", ladder)
    assert "ladder.json" in last_words(run)
    assert not run.record.exists()


def test_a_mesh_that_no_plan_fits_and_the_folder_can_be_used_again(start, ladder):
    ladder.write_text(json.dumps(json.loads(ladder.read_text()) | {"radio": {"slots": 1}}))
    run = start("run", ladder, *LEAN)
    assert "slot" in last_words(run)
    assert not any(run.record.iterdir())


def test_a_busy_port(start, ladder):
    with socket.create_server(("127.0.0.1", 0)) as taken:
        port = taken.getsockname()[1]
        assert f"{port}: Address already in use" in last_words(
            start("run", ladder, "--port", port, port=port)
        )


def test_too_few_file_descriptors(start, ladder):
    limit = partial(resource.setrlimit, resource.RLIMIT_NOFILE, (64, 64))
    assert "too few file descriptors" in last_words(start("run", ladder, preexec_fn=limit))


def test_more_relays_than_memory_holds():
    with pytest.raises(UserError, match="GB of memory"):
        check_memory(10**9)


def test_a_folder_that_holds_something_else_is_never_overwritten(start, ladder, tmp_path):
    (tmp_path / "old").mkdir()
    (tmp_path / "old" / "report.json").write_text("precious")
    run = start("run", ladder, "--port", 0, "--out", tmp_path / "old", kind=Command)
    assert "never overwritten" in last_words(run)
    assert [path.read_text() for path in (tmp_path / "old").iterdir()] == ["precious"]


def test_a_role_that_the_cluster_does_not_have(start, ladder, tmp_path):
    hosts = ("--air", "127.0.0.1", "--controllers", "127.0.0.1", "--relays", "127.0.0.1")
    assert start("setup", ladder, "--out", tmp_path / "cluster", *hosts, kind=Command).wait() == 0
    assert "no role 'relays:1'" in last_words(start("node", tmp_path / "cluster", "relays:1", kind=Command))


@pytest.mark.parametrize("megabytes", [100, 200, 450, 650])
def test_running_out_of_memory_is_not_a_broken_promise(start, ladder, tmp_path, megabytes):
    limit = partial(resource.setrlimit, resource.RLIMIT_AS, (megabytes * 10**6,) * 2)
    words = ("simulate", ladder, "--scenario", write_scenario(tmp_path, 1), "--out", tmp_path / "record")
    command = start(*words, kind=Command, preexec_fn=limit)
    assert command.wait() == 2, command.stderr
    assert f"allows {megabytes} MB of memory" in command.stderr.splitlines()[-1]


@pytest.mark.parametrize(("fault", "cause"), [(MemoryError, "out of memory"), (KeyError, "KeyError")])
def test_no_fault_of_the_programs_own_exits_as_a_broken_promise(fault, cause, monkeypatch, capsys):
    """W12."""
    monkeypatch.setattr("lanterncast.cli.audit_command.run", Mock(side_effect=fault))
    assert main(["audit", "record", "--json"]) == 2
    assert cause in json.loads(capsys.readouterr().out)["error"]
