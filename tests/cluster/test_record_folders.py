"""What `--out` may move, and what it takes for a record."""

import itertools
import os
import shutil

import pytest

from lanterncast.emulator.cluster import folders
from lanterncast.emulator.cluster.folders import make_way_for_record
from lanterncast.model.errors import UserError
from lanterncast.model.mesh_file import load_mesh
from lanterncast.record.record import RecordWriter, check_unused
from tests.cluster.record_rig import RELEASED, begin_record


@pytest.mark.parametrize("files", [["epochs/good.json"], ["epochs/1.json", "mesh.json"], ["commits.jsonl"]])
def test_a_folder_that_only_resembles_a_record_is_not_moved(tmp_path, files):
    """D13."""
    for path in (paths := [tmp_path / "harbor" / name for name in files]):
        path.parent.mkdir(parents=True, exist_ok=True)
        path.touch()
    make_way_for_record(tmp_path / "harbor")
    assert all(path.exists() for path in paths)


@pytest.mark.parametrize("release", ["0.1.0", "0.2.0", "0.3.0"])
def test_a_released_record_makes_way(tmp_path, release):
    out = shutil.copytree(RELEASED / release / "record", tmp_path / "record")
    assert not make_way_for_record(out).exists()


def test_a_power_cut_at_any_point_of_discarding_a_record_does_not_block_the_next(
    tmp_path, ladder, monkeypatch
):
    """T28."""
    out, cuts = tmp_path / "record", []
    begin_record(out, ladder)
    (out / "epochs/1.json").touch()

    def cutting(remove):
        def remove_and_cut(*args, **kwargs):
            remove(*args, **kwargs)
            cuts.append(shutil.copytree(out, tmp_path / f"cut{len(cuts)}"))

        return remove_and_cut

    with monkeypatch.context() as patch:
        patch.setattr(os, "unlink", cutting(os.unlink)), patch.setattr(os, "rmdir", cutting(os.rmdir))
        folders.empty_record(out)
    assert len(cuts) > 10 and not any(out.iterdir())
    for left in cuts:
        begin_record(left, ladder)


def test_a_record_that_has_lost_its_plans_makes_way(tmp_path, ladder):
    """T28."""
    begin_record(out := tmp_path / "record", ladder)
    (out / "epochs").rmdir()
    begin_record(out, ladder)
    assert (tmp_path / "record.1/pictures").exists()


def test_a_link_to_a_record_survives_a_start_that_got_no_further_than_making_way(tmp_path, ladder):
    """T20."""
    (target := tmp_path / "big disk/record").mkdir(parents=True)
    (link := tmp_path / "record").symlink_to(target)
    begin_record(link, ladder)
    make_way_for_record(link)
    begin_record(link, ladder)
    assert (link / "run.json").exists() and (tmp_path / "big disk/record.1/run.json").exists()


def test_what_a_run_wrote_after_its_record_was_deleted_makes_way_too(ladder, tmp_path):
    """T40."""
    with RecordWriter(out := tmp_path / "record", load_mesh(ladder), mode="run") as record:
        record._saver.save()
        shutil.rmtree(out)
        record.start_counting(7)
    begin_record(out, ladder)
    assert (tmp_path / "record.1/pictures").exists()


def test_no_part_of_a_record_blocks_the_next_start(tmp_path, ladder):
    """T44. By themselves, `mesh.json` and `run.json` are likelier to be the user's."""
    begin_record(whole := tmp_path / "whole", ladder)
    (whole / folders.OPEN_ENDED).touch()
    names = [path.name for path in whole.iterdir() if path.suffix != ".json"]
    for number, kept in enumerate(itertools.combinations_with_replacement(names, 2)):
        (out := tmp_path / f"left{number}").mkdir()
        for name in set(kept):
            (out / name).mkdir() if (whole / name).is_dir() else shutil.copy(whole / name, out)
        check_unused(make_way_for_record(out))


@pytest.mark.parametrize("left", ["a record", "an empty folder"])
def test_a_folder_that_holds_only_later_records_takes_one_more(tmp_path, ladder, left):
    """T46."""
    (later := tmp_path / "volume/later.1").mkdir(parents=True)
    if left == "a record":
        begin_record(later, ladder)
    assert make_way_for_record(later.parent) == later.with_name("later.2")


@pytest.mark.parametrize("name", ["events.jsonl", "viewers.jsonl", "sources.jsonl"])
def test_a_folder_that_holds_only_a_scenario_with_a_logs_name_is_refused(tmp_path, name):
    """D33."""
    (out := tmp_path / "festival").mkdir()
    (out / name).write_text('{"seconds": 5}\n')
    with pytest.raises(UserError, match="not empty"):
        check_unused(make_way_for_record(out))
