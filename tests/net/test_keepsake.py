"""What a machine remembers of a show after a reboot (T100)."""

import pytest

from lanterncast.net.keepsake import Keepsake
from tests.cluster.rig import eventually


@pytest.mark.parametrize("content", [b"", b"\xc1", b"\xa3abc", b"\x92\x01"])
def test_a_damaged_file_counts_as_none_and_is_replaced(tmp_path, content):
    (file := tmp_path / "kept").write_bytes(content)
    keepsake = Keepsake(list[int], file)
    assert keepsake.load() is None
    keepsake.save([1, 2])
    eventually(lambda: Keepsake(list[int], file).load() == [1, 2], "the file")


def test_a_disk_that_refuses_leaves_the_memory_and_is_reported(tmp_path, caplog):
    (tmp_path / "no folder").touch()
    (keepsake := Keepsake(int, tmp_path / "no folder" / "kept")).save(7)
    eventually(lambda: "no folder" in caplog.text, "the warning")
    assert keepsake.load() == 7
