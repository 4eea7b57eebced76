"""What a run needs to be left alone for a weekend."""

import argparse
import http.client
import json
import os
import resource
import shlex
import urllib.request
from pathlib import Path

import pytest

from lanterncast.cli import cluster_options
from lanterncast.cli.main import main
from lanterncast.emulator.cluster.folders import (
    AUDITED,
    OPEN_ENDED,
    cap_earlier_records,
    make_way_for_record,
    restarts_before,
)
from lanterncast.emulator.cluster.layout import on_machines
from lanterncast.emulator.cluster.units import unit_text
from lanterncast.model.errors import UserError
from lanterncast.model.mesh_file import load_mesh
from lanterncast.protocol.net.config import Settings, load_cluster
from lanterncast.system.scratch import held, scratch_folder
from lanterncast.tools.maps.generate import generate_city
from tests.cluster.rig import LEAN, PATIENCE_S, eventually, still_running, write_scenario


def viewer_address(run) -> str:
    connection = http.client.HTTPConnection(run.url.removeprefix("http://"), timeout=PATIENCE_S)
    connection.request("GET", "/watch/at-b2")
    return connection.getresponse().headers["Location"]


def test_the_same_command_runs_again_after_a_crash_and_viewers_keep_their_address(start, ladder):
    first = start("run", ladder, *LEAN).until_ready()
    address, family = viewer_address(first), first.family()
    first.process.kill()
    eventually(lambda: not still_running(family), "the first run to end")
    files = {path.relative_to(first.record): path.read_bytes() for path in first.record.rglob("*.*")}

    port = int(first.url.rpartition(":")[2])
    second = start("run", ladder, *LEAN, "--port", port, port=port, record=first.record).until_ready()

    assert viewer_address(second) == address
    assert second.status()["recent_restarts"] == 1
    assert second.stop()["ok"]
    assert files and all(Path(f"{first.record}.1", name).read_bytes() == data for name, data in files.items())


def test_a_record_that_can_no_longer_be_written_does_not_cost_the_broadcast(start, ladder):
    run = start("run", ladder, *LEAN).until_ready()
    run.let_frames_pass(200)

    for pid in (run.process.pid, run.named("lc recorder").pid):
        resource.prlimit(pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    run.let_frames_pass(600)

    assert run.act(do="kill", relays=["b1"])["relays"] == ["b1"]
    with urllib.request.urlopen(f"{run.url}/watch/at-b2", timeout=PATIENCE_S) as stream:
        assert len(stream.read(100_000)) == 100_000


def test_earlier_records_are_numbered_and_one_in_use_is_left_alone(tmp_path):
    out = tmp_path / "record"
    for number in (1, 2, 3):
        (make_way_for_record(out) / "epochs" / str(number)).mkdir(parents=True)
        (out / "commits.jsonl").touch()
    with held(out), pytest.raises(UserError, match="another run"):
        make_way_for_record(out)
    assert sorted(str(path.relative_to(tmp_path)) for path in tmp_path.glob("*/epochs/*")) == [
        "record.1/epochs/1", "record.2/epochs/2", "record/epochs/3",
    ]  # fmt: skip


def test_restarts_leave_only_the_newest_records_that_fit_and_never_delete_a_scenarios(tmp_path):
    """T22."""
    out = tmp_path / "record"
    for number in range(1, 9):
        make_way_for_record(out)
        cap_earlier_records(out, 250_000)
        (out / "epochs").mkdir(parents=True)
        (out / "commits.jsonl").touch()
        (out / "epochs" / "1.json").write_bytes(bytes(100_000))
        if number != 2:
            (out / OPEN_ENDED).touch(), (out / AUDITED).touch()
    assert {path.name for path in tmp_path.iterdir()} == {"record.2", "record.6", "record.7", "record"}
    assert len(restarts_before(out)) == 2  # though they ended before their first save
    cap_earlier_records(out, 1)
    assert {path.name for path in tmp_path.iterdir()} == {"record.2", "record.7", "record"}


def test_scratch_left_by_a_power_cut_is_removed_but_not_another_runs(tmp_path, monkeypatch):
    monkeypatch.setattr("tempfile.tempdir", str(tmp_path))
    with scratch_folder() as in_use:
        (abandoned := Path(f"{in_use}-old")).mkdir()
        for folder in (in_use, abandoned):
            os.utime(folder, (0, 0))
        with scratch_folder() as new:
            assert set(tmp_path.iterdir()) == {in_use, new}


def test_a_record_is_bounded_unless_a_scenario_bounds_it(ladder, tmp_path):
    parser = argparse.ArgumentParser()
    cluster_options.add_job(parser, required=False)

    def cap_bytes(*words):
        return cluster_options.job_from(parser.parse_args(words), load_mesh(ladder), None).cap_bytes

    assert (cap_bytes(), cap_bytes("--cap-mb", "5")) == (10**9, 5 * 10**6)
    assert cap_bytes("--scenario", str(write_scenario(tmp_path, 5))) is None


def test_setup_writes_a_unit_for_each_machine_and_warns_of_a_lone_gateway_machine(ladder, tmp_path, caplog):
    folder = tmp_path / "the cluster"
    hosts = ["--air", "hall", "--controllers", "hall", "mill", "barn", "--relays", "mill", "barn"]
    assert main(["setup", str(ladder), "--out", str(folder), "--whole-layers", *hosts]) == 0

    assert "every gateway is on mill" in caplog.text
    assert load_cluster(folder).settings.whole_layers
    assert len(list((folder / "systemd").iterdir())) == 3
    unit = (folder / "systemd" / "lanterncast-mill.service").read_text().splitlines()
    [command] = [shlex.split(line) for line in unit if line.startswith("ExecStart=")]
    assert command[3:] == ["node", str(folder), "controller:1", "shard:0", "relays:0"]
    assert "Restart=always" in unit


def test_setup_does_not_warn_when_the_gateways_are_apart(ladder, tmp_path, caplog):
    mesh = json.loads(ladder.read_text())
    mesh["relays"][-1]["gateway"] = True
    ladder.write_text(json.dumps(mesh))
    hosts = ["--air", "hall", "--controllers", "hall", "--relays", "mill", "barn"]
    assert main(["setup", str(ladder), "--out", str(tmp_path / "cluster"), *hosts]) == 0
    assert "gateway" not in caplog.text


@pytest.mark.parametrize("video", ["clips/show.mp4", "/dev/video0", "listen:rtmp://127.0.0.1:1935/live"])
def test_setup_names_the_video_so_that_a_unit_finds_it_from_any_folder(ladder, tmp_path, monkeypatch, video):
    """T20."""
    monkeypatch.chdir(tmp_path)
    hosts = ["--air", "hall", "--controllers", "hall", "--relays", "hall"]
    assert main(["setup", str(ladder), "--out", "cluster", "--video", video, *hosts]) == 0
    named = load_cluster(tmp_path / "cluster").settings.video
    assert named == (str(tmp_path / video) if video.endswith(".mp4") else video)


def test_a_path_stays_one_word_of_text_in_a_unit():
    text = unit_text("hall", ["/bin/x", '/a "b" $HOME 5%\nUser=root'])
    assert 'ExecStart=/bin/x "/a \\x22b\\x22 $$HOME 5%%\\x0aUser=root"\n' in text


def test_a_machine_holds_a_district_so_its_loss_cuts_few_other_links():
    mesh = generate_city(400)
    places = {"air": "a", "head_ends": ["a"], "controllers": "a", "groups": "bcde", "first_port": 9000}
    groups = on_machines(mesh, Settings(), **places).relay_groups

    assert [groups.count(group) for group in range(4)] == [100] * 4
    assert sum(groups[a] != groups[b] for a, b in mesh.links) < len(mesh.links) / 4
