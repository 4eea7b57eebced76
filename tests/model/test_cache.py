import os
import subprocess
import sys
import tempfile

import pytest

from lanterncast.model.cache import cache_folder
from lanterncast.model.errors import UserError

LOOP = """
from lanterncast.model.native import native

print(native(lambda x: 2 * x)(21))
"""


@pytest.fixture
def homeless(tmp_path, monkeypatch):
    """A file in a folder's place stops even root from writing there."""
    (tmp_path / "home").touch()
    (tmp_path / "__pycache__").touch()
    monkeypatch.setenv("HOME", str(tmp_path / "home"))
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
    for name in ("XDG_CACHE_HOME", "NUMBA_CACHE_DIR"):
        monkeypatch.delenv(name, raising=False)
    return tmp_path / f"lanterncast-cache-{os.getuid()}"


@pytest.mark.parametrize("can_keep", [True, False])
def test_a_read_only_install_with_no_home_still_compiles(homeless, tmp_path, can_keep):
    if not can_keep:
        homeless.touch()
    (tmp_path / "loop.py").write_text(LOOP)
    run = subprocess.run([sys.executable, tmp_path / "loop.py"], capture_output=True, text=True)
    assert (run.stdout, run.stderr) == ("42\n", "")
    assert bool(list(tmp_path.rglob("*.nbi"))) == can_keep


def test_a_folder_that_others_can_write_is_not_trusted(homeless):
    assert cache_folder() == homeless
    homeless.chmod(0o777)
    with pytest.raises(UserError, match="set XDG_CACHE_HOME"):
        cache_folder()
