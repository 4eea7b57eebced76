"""D1: whichever bit of a folder's files changes, it is found out or changes nothing that matters."""

import shutil
from pathlib import Path

import msgspec
import pytest

from benchmarks.store_rig import commit_of
from lanterncast.model.errors import UserError
from lanterncast.nodes.controller.store import files
from lanterncast.nodes.controller.store.files import Damage, newest_of, read_mark, read_salvage
from lanterncast.nodes.controller.store.keys import EPOCHS, HEAD, REVISION, Entry, Version, epoch_key
from lanterncast.protocol.messages.store import Level

RELEASED = Path(__file__).with_name("released.salvage")


def unnoticed_flips(path, read):
    written = path.read_bytes()
    with path.open("r+b", buffering=0) as file:
        for bit in range(8 * len(written)):
            file.seek(0)
            file.write((int.from_bytes(written) ^ 1 << bit).to_bytes(len(written)))
            try:
                yield read(path.parent)
            except Damage:
                continue


def test_no_changed_bit_of_a_salvage_goes_unnoticed(tmp_path):
    shutil.copy(RELEASED, tmp_path / "salvage")
    contents = read_salvage(tmp_path)
    (tmp_path / "salvage").write_bytes(files.packed_salvage(contents))
    assert read_salvage(tmp_path) == contents
    assert all(found == contents for found in unnoticed_flips(tmp_path / "salvage", read_salvage))


@pytest.mark.parametrize("head_ends", [1, 2])
def test_no_changed_bit_of_a_mark_goes_unnoticed(tmp_path, head_ends):
    (tmp_path / "mark").write_bytes(files.packed_mark(Level(5 << 32 | 9, 5), 3, head_ends))
    mark = read_mark(tmp_path)
    assert (mark.level, mark.member_count) == (Level(5 << 32 | 9, 5), 3)
    assert all(found == mark for found in unnoticed_flips(tmp_path / "mark", read_mark))


def test_no_changed_bit_of_a_released_salvage_changes_a_plan_or_a_number(tmp_path):
    def what_matters(contents):
        version = msgspec.msgpack.decode(contents[HEAD], type=Version)
        entries = [msgspec.msgpack.decode(v, type=Entry) for k, v in contents.items() if k.startswith(EPOCHS)]
        return contents.keys(), contents[REVISION], version.head.epoch, [entry.commit() for entry in entries]

    shutil.copy(RELEASED, tmp_path / "salvage")
    meant = what_matters(read_salvage(tmp_path))
    assert all(what_matters(found) == meant for found in unnoticed_flips(tmp_path / "salvage", read_salvage))


def copy(revision, mark):
    entry = Entry.of(commit_of(3, mark), "run")
    return {REVISION: b"%d" % revision, epoch_key(3): msgspec.msgpack.encode(entry)}


def test_copies_of_one_revision_are_put_to_a_vote():
    assert newest_of([copy(7, 1), copy(7, 2), {}, copy(7, 2), copy(6, 1)]) == copy(7, 2)
    with pytest.raises(UserError, match="different plans under one revision"):
        newest_of([copy(7, 1), copy(7, 2), copy(6, 1)])
