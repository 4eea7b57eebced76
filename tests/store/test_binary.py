import asyncio
import shutil

import pytest

from lanterncast.model.errors import Unavailable, UserError
from lanterncast.nodes.controller.store import binary
from lanterncast.nodes.controller.store.binary import find_etcd
from lanterncast.nodes.controller.store.disk import Disk


def find_afresh():
    return find_etcd.__wrapped__().path


def fake_etcd(folder, version):
    folder.mkdir(parents=True)
    path = folder / "etcd"
    path.write_text(f"#!/bin/sh\necho 'etcd Version: {version}'\n")
    path.chmod(0o755)
    return path


@pytest.fixture(autouse=True)
def empty_machine(tmp_path, monkeypatch):
    monkeypatch.setenv("PATH", str(tmp_path / "bin"))
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))


@pytest.mark.parametrize(
    ("version", "good_enough"),
    [
        ("3.4.23", True),
        ("3.10.0", True),
        ("3.4.9", False),
        ("3.5.0", False),
        ("3.5.2", False),
        ("3.6.0", False),
    ],
)
def test_the_etcd_on_path_comes_first_unless_it_is_too_old_or_known_to_fail(tmp_path, version, good_enough):
    """D7."""
    on_path = fake_etcd(tmp_path / "bin", version)
    cached = fake_etcd(tmp_path / "cache/lanterncast/etcd/bin", "3.4.16")
    assert find_afresh() == (on_path if good_enough else cached)


@pytest.mark.parametrize(
    ("version", "error", "is_used"),
    [
        ("3.4.28", "invalid (non-empty) authority: 127.0.0.1:0", False),
        ("3.7.1", "flag provided but not defined", False),
        ("3.5.16", "write wal: no space left on device", True),
    ],
)
def test_t1027_an_etcd_that_cannot_start_is_passed_over(tmp_path, version, error, is_used):
    on_path = fake_etcd(tmp_path / "bin", version)
    with on_path.open("a") as script:
        script.write(f"""[ "$1" = --version ] && exit\necho '{{"error":"{error}"}}' >&2\nexit 1\n""")
    cached = fake_etcd(tmp_path / "cache/lanterncast/etcd/bin", "3.4.16")
    assert find_afresh() == (on_path if is_used else cached)


@pytest.mark.parametrize(
    ("version", "doubt"),
    [
        ("3.6.1", "not been tested"),
        ("3.5.3", ""),
    ],
)
def test_a_doubtful_etcd_is_used_with_a_warning(tmp_path, caplog, version, doubt):
    on_path = fake_etcd(tmp_path / "bin", version)
    assert find_afresh() == on_path
    assert [doubt in line for line in caplog.messages] == [True] * bool(doubt)


def test_an_etcd_that_is_deleted_during_a_run_is_put_back_without_the_network(tmp_path, monkeypatch):
    """T21."""
    monkeypatch.delattr(binary, "_install")
    cached = fake_etcd(tmp_path / "cache/lanterncast/etcd/bin", "3.4.16")
    text, found = cached.read_text(), find_etcd.__wrapped__()
    shutil.rmtree(tmp_path / "cache")
    assert asyncio.run(found.program()).read_text() == text


def test_a_torn_etcd_is_installed_again_from_nothing_that_was_torn_with_it(tmp_path, monkeypatch):
    """T21. Like the real installer, this one trusts the packages that it finds beside its prefix."""
    whole, installer = fake_etcd(tmp_path / "channel", "3.4.16"), tmp_path / "installer"
    installer.write_text(
        '#!/bin/sh\nPATH=/usr/bin:/bin; pkgs="$(dirname "$3")/rattler/pkgs"; mkdir -p "$pkgs" "$3/bin"\n'
        f'[ -e "$pkgs/etcd" ] || cp {whole} "$pkgs"; ln "$pkgs/etcd" "$3/bin"\n'
    )
    installer.chmod(0o755)
    monkeypatch.setattr("sys.executable", str(installer))
    find_afresh().write_bytes(b"")
    assert find_afresh().read_text() == whole.read_text()


def test_a_cache_that_cannot_be_made_gives_one_line(tmp_path, monkeypatch):
    (tmp_path / "cache").write_text("a file")
    monkeypatch.setattr("tempfile.tempdir", str(tmp_path / "cache"))
    with pytest.raises(UserError, match="no folder for a cache; set XDG_CACHE_HOME"):
        find_afresh()


def test_a_cache_that_etcd_cannot_be_installed_into_gives_one_line(tmp_path):
    (tmp_path / "cache/lanterncast/etcd.lock").mkdir(parents=True)
    with pytest.raises(UserError, match=r"cannot install etcd into .*put one on PATH"):
        find_afresh()


def test_two_controllers_cannot_share_a_folder(tmp_path):
    first = Disk(tmp_path / "state")
    with pytest.raises(Unavailable, match="in use by another controller"):
        Disk(tmp_path / "state")
    first.close()
    Disk(tmp_path / "state").close()
