"""E8: where conda-forge has no etcd, as on Arm, the system's own package is unpacked."""

import pytest

from lanterncast.nodes.controller.store import fetching


@pytest.fixture
def tool(tmp_path, monkeypatch):
    async def no_build(prefix):
        raise RuntimeError("No candidates were found for etcd")

    def write(name, script):
        (tmp_path / name).write_text(f"#!/bin/sh\nPATH=/usr/bin:/bin\n{script}\n")
        (tmp_path / name).chmod(0o755)

    monkeypatch.setattr(fetching, "from_conda_forge", no_build)
    monkeypatch.setenv("PATH", str(tmp_path))
    return write


def test_the_systems_package_is_unpacked(tool, tmp_path):
    tool("apt-get", '[ "$*" = "download etcd-server" ] && echo the program > etcd-server_3.4.23_arm64.deb')
    tool("dpkg-deb", 'mkdir -p "$3/usr/bin" && cp "$2" "$3/usr/bin/etcd"')
    fetching.fetch(tmp_path / "prefix")
    assert (tmp_path / "prefix/bin/etcd").read_text() == "the program\n"


def test_if_that_fails_too_one_line_says_both(tool, tmp_path):
    tool("apt-get", "exit 100")
    with pytest.raises(SystemExit, match=r"No candidates .* apt-get cannot download"):
        fetching.fetch(tmp_path / "prefix")
