"""`setup` on a folder that is in use costs nothing that the folder holds."""

import errno
import json
from pathlib import Path

import pytest
from msgspec.structs import replace

from lanterncast.cli.main import main
from lanterncast.emulator.cluster.launcher import _side_front_hosts
from lanterncast.emulator.machines.keeper_messages import Welcome
from lanterncast.emulator.machines.role_keepers import _RelayKeeper
from lanterncast.model.errors import UserError
from lanterncast.model.mesh_file import load_mesh, mesh_json
from lanterncast.nodes.hosting.roles import Role
from lanterncast.protocol.net.config import load_cluster
from lanterncast.tools.maps.generate import generate_city


@pytest.fixture
def setup(ladder, tmp_path):
    def setup(controllers="abc", relays="pq", *more, code=0):
        words = ["--air", "hall", "--controllers", *controllers, "--relays", *relays, *more]
        assert main(["setup", str(ladder), "--out", str(tmp_path / "cluster"), *words]) == code
        return None if code else load_cluster(tmp_path / "cluster")

    return setup


def addresses(cluster):
    return {
        name: (cluster.groups[at.group].viewer_host, at.viewer_port) for name, at in cluster.relays.items()
    }


@pytest.mark.parametrize(("given", "in_store"), [("bcd", "dbc"), ("cba", "abc"), ("edcba", "abced")])
def test_a_controller_keeps_its_seat_and_so_its_store(setup, tmp_path, given, in_store):
    """D16."""
    setup("abc")
    assert "".join(place.host for place in setup(given).controllers) == in_store
    assert "controller:2" in (tmp_path / "cluster/systemd/lanterncast-c.service").read_text()


@pytest.mark.parametrize(
    "words", [("abc", "pq"), ("abc", "qp"), ("abcde", "pq"), ("abc", "pq", "--head-end", "x", "y")], ids=str
)
def test_viewers_keep_their_addresses(setup, tmp_path, caplog, words):
    """E13."""
    setup()
    edited = json.loads((path := tmp_path / "cluster/cluster.json").read_text())
    edited["groups"][0]["viewer_host"] = "watch.example"
    path.write_text(json.dumps(edited))
    before = addresses(load_cluster(path.parent))

    cluster = setup(*words)

    assert addresses(cluster) == before and "new addresses" not in caplog.text
    roles = [
        cluster.front,
        cluster.hub,
        cluster.conductor,
        *cluster.head_ends,
        *(g.shard for g in cluster.groups),
    ]
    roles += (at for place in cluster.controllers for at in (place.cable, place.store))
    ports = [at.port for at in roles] + [port for _, port in before.values()]
    assert len(set(ports)) == len(ports)


def test_the_front_port_stays_unless_another_is_asked_for(setup, caplog):
    """E42."""
    before = setup("abc", "pq", "--first-port", "7000")
    assert setup() == before and "links to" not in caplog.text
    assert setup("abc", "pq", "--first-port", "6000").front.port == 6000
    assert "links to hall:7000 must now lead to hall:6000" in caplog.text


def test_a_front_port_that_was_edited_does_not_draw_the_others_after_it(setup, tmp_path):
    """E63."""
    setup("abc", "pq")
    edited = json.loads((path := tmp_path / "cluster/cluster.json").read_text())
    edited["front"]["port"] = 80
    path.write_text(json.dumps(edited))
    assert load_cluster(path.parent) == setup("abc", "pq")


def test_a_low_viewer_port_and_each_groups_own_viewer_host_stay(setup, tmp_path):
    """E46."""
    setup("abc", "pp")
    edited = json.loads((path := tmp_path / "cluster/cluster.json").read_text())
    edited["groups"][0]["viewer_host"], edited["relays"]["a1"]["viewer_port"] = "watch.example", 8080
    path.write_text(json.dumps(edited))
    assert addresses(load_cluster(path.parent)) == addresses(setup("abc", "pp"))


def test_it_says_so_when_viewers_must_move(setup, caplog):
    """E13."""
    setup(), setup("abc", "pr")
    assert "viewers of 3 relays" in caplog.text


@pytest.mark.parametrize("again", [False, True], ids=["new", "again"])
@pytest.mark.parametrize("name", ["mesh.json", "cluster.json", "lanterncast-p.service"])
def test_a_full_disk_leaves_the_folder_as_it_was(setup, tmp_path, monkeypatch, name, again):
    """D18."""
    opened, folder = Path.open, tmp_path / "cluster"

    def open_with_no_room(path, mode="r", *args, **kwargs):
        file = opened(path, mode, *args, **kwargs)
        if path.name == name and "w" in mode:
            file.close()
            raise OSError(errno.ENOSPC, "No space left on device")
        return file

    first = setup() if again else None
    files = {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}
    with monkeypatch.context() as full:
        full.setattr(Path, "open", open_with_no_room)
        setup("abd", code=2)
    assert files == {path: path.read_bytes() for path in files}
    assert setup("abd").secret == (first or load_cluster(folder)).secret


def test_the_video_stays_unless_another_is_given(setup):
    """E13."""
    setup("abc", "pq", "--video", "/dev/video0")
    assert setup().settings.video == "/dev/video0"
    assert setup("abc", "pq", "--video", "/dev/video1").settings.video == "/dev/video1"


def test_a_relay_added_to_the_mesh_of_a_0_2_0_folder_moves_no_other(setup, ladder, tmp_path):
    """E13: that release placed relays by their position in the mesh."""
    setup()
    folder = tmp_path / "cluster"
    old = json.loads((folder / "cluster.json").read_text())
    old["relay_groups"] = [place["group"] for place in old.pop("relays").values()]
    for number, group in enumerate(old["groups"]):
        group["first_viewer_port"] = 9000 + 100 * number
    (folder / "cluster.json").write_text(json.dumps(old))
    before = addresses(load_cluster(folder).placed(load_mesh(ladder)))
    mesh = json.loads(ladder.read_text())
    mesh["relays"].append({"id": "new", "x": 900, "y": 0}), mesh["links"].append(["a2", "new"])
    ladder.write_text(json.dumps(mesh)), (folder / "mesh.json").write_text(json.dumps(mesh))

    assert before.items() < addresses(setup()).items()


def test_a_head_end_keeps_its_number(setup):
    """T39."""
    setup("abc", "pq", "--head-end", "x", "y")
    assert [place.host for place in setup("abc", "pq", "--head-end", "y", "x").head_ends] == ["x", "y"]


@pytest.mark.parametrize("viewer_host", ["0.0.0.0", "watch.example"])
def test_relays_on_the_airs_machine_leave_it_the_front_port(setup, viewer_host):
    """T38."""
    cluster = setup("abc", ["hall", "q"])
    groups = tuple(replace(group, viewer_host=viewer_host) for group in cluster.groups)
    hosts = [_side_front_hosts(replace(cluster, groups=groups), [Role("relays", n)]) for n in (0, 1)]
    assert hosts == [set(), {viewer_host}]


def test_e72_a_cluster_that_grows_leaves_its_source_its_port(tmp_path):
    places = "--air 127.0.0.1 --controllers 127.0.0.1 --relays 127.0.0.1 --first-port 9000"
    for relays in (6, 20):
        (mesh := tmp_path / "city.json").write_bytes(mesh_json(generate_city(relays, seed=1)))
        words = f"setup {mesh} --out {tmp_path}/cluster {places} --video listen:tcp://127.0.0.1:9020"
        assert main(words.split()) == 0
    assert 9020 not in load_cluster(tmp_path / "cluster").ports_on("127.0.0.1")


@pytest.mark.parametrize(
    ("scheme", "relays", "head_end", "moves"),
    [
        ("tcp", "hall", "hall", True),
        ("tcp", "p", "p", True),
        ("tcp", "p", "hall", False),
        ("udp", "hall", "hall", False),
    ],
)
def test_e75_a_relay_that_meets_the_source_on_its_port_gives_way(
    setup, caplog, scheme, relays, head_end, moves
):
    port = setup("a", "p").relays["a1"].viewer_port
    before = setup("a", "p", "--video", f"listen:{scheme}://127.0.0.1:{port}").relays

    after = setup("a", [relays], "--head-end", head_end).relays

    assert [name for name in before if after[name] != before[name]] == ["a1"] * moves
    assert (port in {place.viewer_port for place in after.values()}) != moves
    assert not moves or "need new addresses" in caplog.text


@pytest.mark.parametrize("viewer_host", [None, "0.0.0.0"])
def test_w73_a_machine_that_its_relays_have_left_cannot_keep_their_role(setup, ladder, viewer_host):
    mesh = load_mesh(ladder)

    def on(host):
        cluster = setup("abc", [host]).placed(mesh)
        return replace(cluster, groups=(replace(cluster.groups[0], viewer_host=viewer_host or host),))

    def join(own, air):
        welcome = Welcome("run", air.agreement(mesh), head_ends=air.head_ends, groups=air.groups)
        _RelayKeeper(own, mesh, Role("relays", 0), {})._join(welcome)

    join(on("localhost"), on("127.0.0.1"))
    with pytest.raises(UserError, match=r"the air has these relays on 127\.0\.0\.3"):
        join(on("127.0.0.2"), on("127.0.0.3"))
