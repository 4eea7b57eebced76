"""`--record` on a running cluster."""

import json

import av
import pytest

from lanterncast.cli.main import main
from tests.cluster.rig import LEAN, eventually, still_running
from tests.cluster.test_setup_again import setup  # noqa: F401
from tests.cluster.test_standby import settled


def test_each_time_on_the_air_has_its_file_and_a_stuck_writer_stops_nothing_else(start, ladder, tmp_path):
    (tmp_path / "show.webm").write_bytes(b"last week")
    run = start("run", ladder, *LEAN, "--head-ends", 2, "--record", "show.webm", cwd=tmp_path).until_ready()

    def parts():
        return {part for part in tmp_path.glob("show.*.webm") if part.stat().st_size > 200_000}

    def is_reported():
        for writer in (process for process in run.family() if process.name() == "lc recording"):
            writer.suspend()
        return any(d["kind"] == "recording" and "not answer" in d["why"] for d in run.status()["down"])

    before = eventually(parts, "a recording")
    [lost] = run.act(do="kill", head_end=True)["head_ends"]
    eventually(lambda: parts() - before, "the standby's recording")
    eventually(is_reported, "news of the stuck writer")
    settled(run, avoiding=lost)
    before, family = parts(), run.family()
    run.act(do="kill", head_end=True)
    run.act(do="restart", head_ends=[lost])
    eventually(lambda: parts() - before, "the restarted head-end's recording")

    family += run.family()
    run.close()
    eventually(lambda: not still_running(family), "every process to end")
    assert (tmp_path / "show.webm").read_bytes() == b"last week" and len(parts()) >= 3
    for part in parts():
        with av.open(part) as file:
            assert sum(1 for _ in file.decode(video=0)) == pytest.approx(file.duration * 30e-6, abs=3)


def test_a_name_that_cannot_work_is_refused_before_the_run(ladder, tmp_path, capsys):
    words = ["run", str(ladder), "--out", str(tmp_path / "out"), "--record"]
    assert main([*words, str(tmp_path / "nowhere/show.webm")]) == 2
    assert "nowhere is not a folder" in capsys.readouterr().err
    with pytest.raises(SystemExit, match="2"):
        main([*words, "show.mp4"])
    assert "must end in .webm" in capsys.readouterr().err and not (tmp_path / "out").exists()


def test_setup_keeps_the_recording_until_told_otherwise(setup, tmp_path):  # noqa: F811
    assert setup("abc", "pq", "--record", "/srv/show.webm").settings.record == "/srv/show.webm"
    assert setup().settings.record == "/srv/show.webm"
    setup("abc", "pq", "--no-record")
    assert json.loads((tmp_path / "cluster/cluster.json").read_text())["settings"]["record"] is None
