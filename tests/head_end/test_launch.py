"""What a head-end needs in order to start, at a cluster's first start and at later ones."""

import shutil
import time
from contextlib import closing, nullcontext
from pathlib import Path
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from lanterncast.model.errors import UserError
from lanterncast.nodes.head_end.launch import _check_ports, prepare
from lanterncast.protocol.net.config import (
    LOOPBACK,
    Address,
    Cluster,
    ControllerPlace,
    GroupPlace,
    RelayPlace,
    Settings,
)
from lanterncast.record.shows import Shows
from lanterncast.video.encoding.clip import Clip
from lanterncast.video.encoding.studio import open_studio
from lanterncast.video.stream.slices import playable
from tests.encoding.clips import SLOW_RADIO, SMALL_LAYERS, decode, free_port, write_video

MESH = SimpleNamespace(radio=SLOW_RADIO, layers=SMALL_LAYERS[:1])


@pytest.fixture
def film(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    return Path(write_video(tmp_path / "film.mp4"))


def cluster_of(film, encoding):
    here = Address(LOOPBACK, 0)
    return Cluster(here, here, here, here, (), (), Settings(str(film), encoding), secret="secret")


def shown(film, clip, ticks=range(3)):
    """By one life of the head-end."""
    with closing(open_studio(MESH.radio, MESH.layers, str(film), clip or False)) as studio:
        shots = [studio.shoot(tick) for tick in ticks]
    assert len(decode([shot.layers for shot in shots])) == len(ticks)
    return {shot.shows for shot in shots}


def test_t9_t10_a_replay_restarts_without_its_file_or_its_cache_and_does_not_read_the_file_again(
    film, tmp_path
):
    clip = prepare(cluster_of(film, "replay"), MESH, 0, tmp_path / "state")
    film.unlink()
    shutil.rmtree(tmp_path / "cache")
    assert shown(film, clip) == {Shows.NEW}


@pytest.mark.parametrize("encoding", ["live", "replay"])
@pytest.mark.parametrize("damage", [Path.unlink, lambda film: film.write_bytes(b"half a copy")])
def test_t9_a_keeper_that_restarts_without_its_source_shows_the_slate(film, tmp_path, encoding, damage):
    cluster, state = cluster_of(film, encoding), tmp_path / "state"
    prepare(cluster, MESH, 0, state)
    damage(film)
    assert shown(film, prepare(cluster, MESH, 0, state)) == {Shows.SLATE}
    for another in (
        replace(cluster, secret="another run's"),
        cluster_of(tmp_path / "mistyped.mp4", encoding),
    ):
        with pytest.raises(UserError, match="cannot be read as video"):
            prepare(another, MESH, 0, state)


def test_t31_e14_a_keeper_restarts_without_a_backup_and_a_film_that_returns_is_heard(film, tmp_path):
    backup = Path(write_video(tmp_path / "backup.mp4"))
    cluster = replace(cluster_of(film, "live"), settings=Settings((str(film), str(backup)), "live"))
    prepare(cluster, MESH, 0, tmp_path)
    film.unlink()
    backup.unlink()
    assert prepare(cluster, MESH, 0, tmp_path) is None
    with closing(open_studio(MESH.radio, MESH.layers, cluster.settings.video, False)) as studio:
        assert studio.shoot(0).shows == Shows.SLATE
        write_video(tmp_path / "copy.mp4", sound_from_s=0)
        (tmp_path / "copy.mp4").rename(film)
        *_, last = (studio.shoot(tick) for tick in range(1, 40))
    assert last.shows == Shows.NEW and playable(last.layers).sound


def test_t26_a_cached_clip_with_a_block_of_zeros_is_made_again(film, tmp_path):
    whole = prepare(cluster_of(film, "replay"), MESH, 0, tmp_path / "state")
    ladder, group = (1,), SimpleNamespace(start=0, ticks=30)
    first, last = whole.stored(ladder, group), whole.picture(29)
    assert first
    for name, rows in (("master", whole._master), ("0+30", first)):
        path = next(path for path in tmp_path.rglob(name) if path.parent.name != "drafts")
        data, inside = path.read_bytes(), max((row[0] for row in rows[-1:]), key=len)
        path.write_bytes(data.replace(inside, bytes(len(inside))))
    again = Clip(MESH.radio, MESH.layers, str(film))
    assert not again.stored(ladder, group) and (again.picture(29) == last).all()


def test_e51_a_source_cannot_listen_on_the_pages_port(tmp_path):
    front = Address(LOOPBACK, free_port())
    cluster = replace(cluster_of(f"listen:tcp://{LOOPBACK}:{front.port}", "live"), front=front)
    with pytest.raises(UserError, match="the cluster itself uses port"):
        prepare(cluster, MESH, 0, tmp_path)


@pytest.mark.parametrize("is_beside", [True, False])
@pytest.mark.parametrize("which", range(5), ids=["cable", "store", "shard", "viewers", "standby"])
def test_e51_nor_on_any_other_of_the_clusters_on_its_machine(which, is_beside):
    host, video = LOOPBACK if is_beside else "elsewhere", f"listen:tcp://{LOOPBACK}:{7000 + which}"
    cluster = replace(
        cluster_of(video, "live"),
        controllers=(ControllerPlace(host, 7000, 7001),),
        groups=(GroupPlace(Address(host, 7002), host, host),),
        relays={"r0": RelayPlace(0, 7003)},
        standby=Address(host, 7004),
    )
    with pytest.raises(UserError, match="the cluster itself uses port") if is_beside else nullcontext():
        _check_ports(cluster, 0, [video])


def test_e75_nor_once_the_source_has_worked_and_the_cluster_has_changed(tmp_path, monkeypatch):
    monkeypatch.setattr("lanterncast.nodes.head_end.launch.prepare_studio", lambda *_: None)
    cluster = cluster_of(f"listen:tcp://{LOOPBACK}:7000", "live")
    prepare(cluster, MESH, 0, tmp_path)
    with pytest.raises(UserError, match="the cluster itself uses port"):
        prepare(replace(cluster, front=Address(LOOPBACK, 7000)), MESH, 0, tmp_path)


def test_f2230_a_first_start_is_remembered_though_its_folder_cannot_be_written(film, tmp_path):
    (state := tmp_path / "state").touch()
    prepare(cluster := cluster_of(film, "live"), MESH, 0, state)
    while not any(tmp_path.glob("cache/lanterncast/sources-*")):
        time.sleep(0.01)
    film.unlink()
    assert prepare(cluster, MESH, 0, state) is None
    state.unlink()
    while not (state / "head-end-0.sources").exists():
        time.sleep(0.01)
