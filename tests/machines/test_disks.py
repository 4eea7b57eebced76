"""What a restart with an old or an empty disk may touch."""

from contextlib import closing

import pytest

from lanterncast.emulator.cluster.layout import on_this_machine
from lanterncast.emulator.machines.role_keepers import _ControllerKeeper
from lanterncast.model.mesh_file import load_mesh
from lanterncast.nodes.hosting.roles import Role
from lanterncast.protocol.net.config import LOOPBACK, Settings


@pytest.mark.parametrize("is_link", [False, True], ids=["folder", "link"])
@pytest.mark.parametrize(("disk", "left"), [("empty", {}), ("old", {"salvage": "old", "etcd/db": "old"})])
def test_only_the_stores_own_files_are_replaced(ladder, tmp_path, is_link, disk, left):
    """D34, and W55 for the link."""
    (state := tmp_path / "state").mkdir()
    (folder := tmp_path / "volume" if is_link else state / "controller-0").mkdir()
    if is_link:
        (state / "controller-0").symlink_to(folder)
    mine = [folder / "notes.txt", folder / "backup/salvage", state / "controller-0.old/salvage"]
    for path in (*mine, folder / "salvage", folder / "etcd/db"):
        path.parent.mkdir(exist_ok=True)
        path.write_text("mine" if path in mine else "old")
    with on_this_machine(mesh := load_mesh(ladder), 1, Settings(), LOOPBACK, 0) as cluster:
        keeper = _ControllerKeeper(cluster, mesh, Role("controller", 0), state)

    with closing(keeper.folder):
        keeper.save_disk()
        for name in (names := ("salvage", "mark", "etcd/db")):
            (folder / name).write_text("new")
        keeper.swap_disk(disk)

    assert {name: (folder / name).read_text() for name in names if (folder / name).exists()} == left
    assert [path.read_text() for path in mine] == ["mine"] * 3
