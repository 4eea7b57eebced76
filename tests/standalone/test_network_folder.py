"""`setup --interface`, and what `relay` and `node` make of its files."""

import json
import shutil
import subprocess
import time
from base64 import b64encode
from dataclasses import replace
from datetime import UTC, datetime
from unittest.mock import Mock

import pytest
from msgspec import structs

from lanterncast.cli import prepare_command
from lanterncast.cli.main import main
from lanterncast.emulator.trial.builtin_mesh import RADIO, village
from lanterncast.model.mesh_file import load_mesh, mesh_json
from lanterncast.nodes.controller.installation import install
from lanterncast.nodes.standalone.cabled import CabledNodes
from lanterncast.nodes.standalone.network import Keys, load, load_site
from lanterncast.protocol.messages.signing import public_key, signing_key
from lanterncast.tools.web.front.entrance import Ways
from lanterncast.video.encoding import clip

PLACES = ["--interface", "radio0", "--head-end", "studio", "--controllers", "a", "b", "c"]


@pytest.fixture
def folder(tmp_path):
    return tmp_path / "network"


def set_up(folder, *options, mesh=None):
    (path := folder.with_name("mesh.json")).write_bytes(mesh_json(mesh or village()))
    return main(["setup", str(path), "--out", str(folder), *PLACES, *options])


def contents(folder):
    return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}


def test_each_roof_gets_its_own_part_and_no_key_that_it_does_not_need(folder):
    assert set_up(folder, "--video", "listen:rtmp://127.0.0.1:26001/live/PASSWORD") == 0
    mesh, keys = load_mesh(folder / "mesh.json"), load(folder / "keys.json", Keys)
    for relay, place in enumerate(mesh.relays):
        site, text = load_site(path := folder / f"sites/{place.id}.json"), path.read_text()
        assert (site.config.site, site.access_points) == (install(mesh).site(relay), (f"ap{relay}",))
        assert b64encode(keys.plans).decode() not in text and "PASSWORD" not in text
        assert site.config.plan_key == public_key(signing_key(keys.plans, mesh))
        assert (keys.secret in text) == place.gateway
        if site.cables:
            cluster = CabledNodes(folder, mesh).cluster
            assert site.cables.run_id == cluster.run_id and site.cables.store_secret != cluster.store_secret
    assert not any(path.stat().st_mode & 0o077 for path in (folder, *folder.rglob("*")))


def test_a_second_setup_keeps_keys_seats_and_edited_viewers(folder):
    set_up(folder)
    assert not Ways.planned(CabledNodes(folder, village()).cluster, village()).addresses
    network = json.loads((folder / "network.json").read_text())
    network["viewers"]["r3"] = {"host": "roof", "port": 80}
    (folder / "network.json").write_text(json.dumps(network))
    before = contents(folder)
    assert set_up(folder, "--controllers", "c", "a", "b") == 0
    assert {path.name for path, _ in contents(folder).items() ^ before.items()} == {"network.json", "r3.json"}
    assert str(load_site(folder / "sites/r3.json").viewers) == "roof:80"
    assert Ways.planned(CabledNodes(folder, village()).cluster, village()).addresses == {3: ("roof", 80)}


def test_a_new_key_begins_at_its_time_and_the_running_one_stays_until_then(folder):
    set_up(folder)
    old, at_s = load_site(folder / "sites/r0.json"), int(time.time()) + 3600
    for each_s in (at_s + 60, at_s):
        assert set_up(folder, "--new-key-at", datetime.fromtimestamp(each_s, UTC).isoformat()) == 0
    keys, first = load_site(folder / "sites/r0.json").keys, RADIO.frames(at_s - old.began_s)
    assert [*keys] == [0, first] and keys[0] == old.keys[0] != keys[first]


@pytest.mark.parametrize(
    ("options", "radio", "cause"),
    [
        (["--new-key-at", "2020-01-01T00:00Z"], {}, "must lie ahead"),
        (["--new-key-at", "9999-01-01T00:00Z"], {}, "frame numbers run out"),
        (["--new-key-at", "9999-01-01T00:00Z", "--delay", "1"], {}, "also change delay_s from 2.5 to 1"),
        (["--new-key-at", "9999-01-01T00:00Z"], {"guard_us": 800}, "also change mesh"),
        (["--air", "a"], {}, "takes no --air"),
        (["--first-port", "65530"], {}, "too few ports"),
        ([], {"guard_us": 8}, "a guard_us of at least"),
        ([], {"frame_ms": 20, "slots": 20}, "frames of another length"),
    ],
)
def test_bad_input_is_refused_and_changes_nothing(folder, options, radio, cause, capsys):
    set_up(folder)
    before = contents(folder)
    assert set_up(folder, *options, mesh=replace(village(), radio=structs.replace(RADIO, **radio))) == 2
    assert cause in capsys.readouterr().err and contents(folder) == before


def test_neither_a_strangers_folder_nor_lost_keys_are_written_over(folder):
    set_up(folder)
    for lost in ("keys.json", "network.json"):
        (folder / lost).unlink()
        before = contents(folder)
        assert set_up(folder) == 2 and contents(folder) == before


@pytest.mark.skipif(not shutil.which("systemd-analyze"), reason="needs systemd-analyze")
def test_any_ids_give_each_relay_a_file_and_a_unit_that_systemd_takes(folder):
    mesh, ids = village(), ["../up", "A", "a", "a b", "a_b", "$x%i\n", "屋" * 200]
    odd = (structs.replace(site, id=name) for site, name in zip(mesh.relays, ids, strict=False))
    assert set_up(folder, mesh=replace(mesh, relays=(*odd, *mesh.relays[len(ids) :]))) == 0
    assert {load_site(path).id for path in folder.glob("sites/*")} >= set(ids)
    units = list(folder.glob("systemd/*"))
    verdict = subprocess.run(["systemd-analyze", "verify", *units], capture_output=True, text=True)
    assert len(units) == 16 and verdict.returncode == 0 and "lanterncast" not in verdict.stderr


def test_a_relay_refuses_a_changed_site_file_or_a_missing_interface_in_one_line(folder, capsys):
    set_up(folder)
    command = ["relay", str(path := folder / "sites/r0.json"), "--interface", "no-such-thing"]
    assert main(command) == 2
    assert capsys.readouterr().err == "lanterncast: this machine has no interface 'no-such-thing'\n"
    site = json.loads(path.read_text())
    site["config"]["radio"]["guard_us"] += 1
    path.write_text(json.dumps(site))
    assert main(command) == 2 and "has been changed or damaged" in capsys.readouterr().err


def test_a_network_has_none_of_the_emulators_roles(folder, capsys):
    set_up(folder)
    assert main(["node", str(folder), "air"]) == main(["node", str(folder), "shard:0"]) == 2
    assert "only head-end, controller:0, controller:1, controller:2\n" in capsys.readouterr().err


def test_w1588_prepare_encodes_the_clip_that_a_head_end_will_replay(folder, tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    monkeypatch.setattr(clip, "CLIP_SECONDS", 1)
    for slow in ("load_code", "_prepare_the_rest", "compileall"):
        monkeypatch.setattr(prepare_command, slow, Mock())
    assert set_up(folder, "--encoding=replay", mesh=village(layers=1)) == main(["prepare", str(folder)]) == 0
    mesh = load_mesh(folder / "mesh.json")
    monkeypatch.setattr(clip, "_make_master", Mock(side_effect=AssertionError("it was not prepared")))
    assert clip.Clip(mesh.radio, mesh.layers, None).stored(mesh.whole_ladder, clip.Group(0, clip.LONG_TICKS))
