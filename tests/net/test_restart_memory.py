"""What a machine remembers of a show after a reboot (T100)."""

import pytest

from lanterncast.protocol.net.restart_memory import RestartMemory
from tests.cluster.rig import eventually


@pytest.mark.parametrize("content", [b"", b"\xc1", b"\xa3abc", b"\x92\x01"])
def test_a_damaged_file_counts_as_none_and_is_replaced(tmp_path, content):
    (file := tmp_path / "kept").write_bytes(content)
    restart_memory = RestartMemory(list[int], file)
    assert restart_memory.load() is None
    restart_memory.save([1, 2])
    eventually(lambda: RestartMemory(list[int], file).load() == [1, 2], "the file")


def test_a_disk_that_refuses_leaves_the_memory_and_is_reported(tmp_path, caplog):
    (tmp_path / "no folder").touch()
    (restart_memory := RestartMemory(int, tmp_path / "no folder" / "kept")).save(7)
    eventually(lambda: "no folder" in caplog.text, "the warning")
    assert restart_memory.load() == 7
