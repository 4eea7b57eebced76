"""What is wrong with a cluster whose every node is live."""

import json
import resource
import shutil
import uuid
from contextlib import suppress
from functools import partial

import psutil
import pyarrow.parquet as pq
import pytest

from lanterncast.model.mesh_file import load_mesh
from lanterncast.model.resolving import resolve
from lanterncast.model.scenario import Event
from lanterncast.model.world import World
from lanterncast.nodes.hosting.roles import Role
from lanterncast.protocol.net.reporting import Cabled, HeadEndWaits, MemberState
from lanterncast.tools.web.operator.ailments import Ailments
from tests.cluster.rig import LEAN, QUICK, Command, eventually
from tests.cluster.test_machines import MACHINES, folder, start_air  # noqa: F401

HEAD_END, CONTROLLER = Role("head-end"), Role("controller", 0)


@pytest.fixture
def world(ladder):
    return World(load_mesh(ladder), controllers=1)


@pytest.fixture
def ailments(world):
    well = Ailments(world)
    well.hear(HEAD_END, Cabled(frozenset({"gateway 0", "controller 0"})))
    well.hear(CONTROLLER, Cabled(frozenset({"gateway 0", "head-end 0"})))
    well.hear(CONTROLLER, MemberState(None))
    return well


def names(ailments, *frames):
    return [[ailment.name for ailment in ailments.look(frame, store_waits=False)] for frame in frames]


def test_a_head_end_that_waits_is_listed_with_whom_it_needs(ailments):
    """Y6, F19."""
    ailments.hear(HEAD_END, HeadEndWaits("it does not hear gateway g"))
    assert names(ailments, 0) == [[]]
    (found,) = ailments.look(200, store_waits=True)
    assert (found.kind, found.name, found.why) == ("head-end", "0", "it does not hear gateway g")
    ailments.hear(HEAD_END, HeadEndWaits(None))
    assert names(ailments, 210) == [[]]


def test_a_cable_is_broken_only_once_it_has_had_time_to_be_dialled_and_both_ends_are_live(world, ailments):
    assert names(ailments, 0, 1000) == [[], []]
    ailments.hear(HEAD_END, Cabled(frozenset({"controller 0"})))
    assert names(ailments, 1010, 1200, 1210) == [[], [], ["head-end to gateway a0"]]
    world.apply(resolve(world, Event(0, "kill", relays=["a0"])))
    assert names(ailments, 1220) == [[]]


def test_w2740_a_gateway_that_the_other_head_end_reaches_is_not_called_unfed(ladder):
    ailments = Ailments(world := World(load_mesh(ladder), controllers=1, head_ends=2))

    def unfed(frame):
        ailments.look(frame, store_waits=True)
        found = ailments.look(frame + 300, store_waits=True)
        return [each.unfed_gateway for each in found if each.name == "head-end 0 to gateway a0"]

    ailments.hear(HEAD_END, Cabled(frozenset({"head-end 1", "controller 0"})))
    ailments.hear(Role("head-end", 1), Cabled(frozenset({"head-end 0", "controller 0", "gateway 0"})))
    assert unfed(0) == [None]
    world.apply(resolve(world, Event(0, "kill", head_ends=[1])))
    assert unfed(400) == [0]


def test_a_controller_that_keeps_restarting_does_not_hide_its_member(world, ailments):
    ailments.hear(CONTROLLER, MemberState("no space"))
    for life in range(3):
        assert names(ailments, 200 * life, 200 * life + 90)[-1] == ["0"] * (life == 2)
        world.apply(resolve(world, Event(0, "kill", controllers=[0])))
        assert names(ailments, 200 * life + 190) == [[]]
        world.apply(resolve(world, Event(0, "restart", controllers=[0])))
    ailments.hear(CONTROLLER, MemberState(None))
    assert names(ailments, 600) == [[]]


def test_a_member_that_fails_again_soon_after_each_return_is_not_forgiven(ailments):
    for frame, trouble, shown in [
        (0, "full", 0),
        (150, "full", 0),
        (160, None, 0),
        (220, "full", 1),
        (1300, None, 0),
        (1400, "full", 0),
    ]:
        ailments.hear(CONTROLLER, MemberState(trouble))
        assert names(ailments, frame) == [["0"] * shown]


@pytest.mark.parametrize(("verb", "undo"), [("kill", "restart"), ("pause", "resume"), ("isolate", "rejoin")])
def test_w82_a_member_is_not_blamed_for_the_loss_of_the_others_unless_it_stays_out(ladder, verb, undo):
    world = World(load_mesh(ladder), controllers=3)
    ailments = Ailments(world)

    def out(*frames):
        looks = (ailments.look(frame, store_waits=False) for frame in frames)
        return [found.name for look in looks for found in look if found.kind == "store member"]

    for number in range(3):
        ailments.hear(Role("controller", number), MemberState(None))
    world.apply(resolve(world, Event(0, verb, controllers=[0, 1])))
    ailments.hear(Role("controller", 2), MemberState("most members are gone"))
    assert out(0, 150) == []
    world.apply(resolve(world, Event(0, undo, controllers=[0, 1])))
    assert out(*range(160, 1100, 10)) == []
    assert out(1150, 1400) == ["2"]


def down(run, kind):
    return eventually(lambda: [d for d in run.status().get("down", ()) if d["kind"] == kind], kind)[0]


def test_members_that_cannot_write_are_named_and_leave_no_majority(start, ladder):
    run = start("run", ladder, *QUICK).until_ready()

    def fill_disk(number):
        controller = run.named(f"controller {number}")
        controller.rlimit(psutil.RLIMIT_FSIZE, (1 << 20, resource.RLIM_INFINITY))
        next(child for child in controller.children() if child.name() == "etcd").kill()

    fill_disk(1)
    eventually(lambda: "too large" in down(run, "store member")["why"], "the reason")
    assert run.status()["health"]["state"] != "live"
    fill_disk(2)
    eventually(lambda: not run.status()["majority"], "the majority to go")
    assert run.status()["leader"] is None


def test_a_gateway_that_cannot_reach_the_head_end_is_named(start, folder, tmp_path):  # noqa: F811
    astray = shutil.copytree(folder, tmp_path / "astray")
    cluster = json.loads((astray / "cluster.json").read_text())
    cluster["head_end"]["port"] -= 100
    (astray / "cluster.json").write_text(json.dumps(cluster))
    start("node", folder, *" ".join(MACHINES[:-2]).split(), "shard:0", "shard:1", kind=Command)
    relays = start("node", folder, "relays:0", "relays:1", kind=Command)
    air = start_air(start, folder).until_ready()

    relays.close()
    start("node", astray, "relays:0", "relays:1", kind=Command)

    eventually(lambda: air.status()["health"]["text"] == "A gateway gets no video", "the headline")
    assert "head-end to gateway a0" in down(air, "cable")["names"]


@pytest.mark.parametrize("relay", ["b1", "a0"], ids=["a relay", "the gateway"])
def test_a_misconfigured_relay_stays_silent_and_is_named_until_it_is_set_right(start, ladder, relay):
    run = start("run", ladder, *LEAN).until_ready()
    run.act(do="kill", relays=[relay])
    run.act(do="restart", relays=[relay], misconfigured=True)
    eventually(lambda: f"relay {relay} stays silent" in run.stderr, "the relay's own complaint")
    run.let_frames_pass(200)
    assert [(d["state"], d["names"]) for d in run.status()["down"]] == [("misconfigured", [relay])]

    run.act(do="kill", relays=[relay])
    run.act(do="restart", relays=[relay])
    eventually(lambda: not (seen := run.status())["down"] and not seen["dark_access_points"], "its return")
    run.let_viewers_see(150)

    assert run.stop()["ok"]
    wrong, right = (event["frame"] for event in run.events() if event["do"] == "restart")
    position = load_mesh(ladder).relay_index[relay]
    sent = pq.read_table(run.record / "sent", filters=[("relay", "=", position), ("frame", ">=", wrong)])
    assert min(sent["frame"].to_pylist()) >= right


def test_a_member_that_runs_but_cannot_write_is_listed_until_it_can(start, ladder, tmp_path):
    run = start("run", ladder, *QUICK, "--state", tmp_path / "state").until_ready()
    obstacle = tmp_path / "state/controller-1/salvage.tmp"
    while not obstacle.is_dir():
        with suppress(FileExistsError):  # a write is under way
            obstacle.mkdir()
    run.act(do="kill", relays=["busiest"])

    def why_out():
        return [down["why"] for down in run.status().get("down", ()) if down["kind"] == "store member"]

    eventually(lambda: any("salvage: Is a directory" in why for why in why_out()), "the member to be listed")
    obstacle.rmdir()
    eventually(lambda: not why_out(), "the member to be back")


def test_w57_a_record_that_is_not_being_saved_is_not_live(tmp_path, start, ladder):
    """The conductor writes `pictures`, and the recorder `sent`. A file in a folder's place stops either."""
    run = start("run", ladder, *LEAN).until_ready()

    def unsaved():
        return [entry["why"] for entry in run.status().get("down", ()) if entry["kind"] == "record"]

    def obstruct(table):
        with suppress(OSError):
            table.rename(tmp_path / uuid.uuid4().hex)
            table.touch()
        return table.is_file()

    for table in (run.record / "pictures", run.record / "sent"):
        eventually(partial(obstruct, table), "the folder to give way")
        eventually(lambda: {"File exists", "Not a directory"} & set(unsaved()), "the page to notice")
        assert run.status()["health"]["state"] != "live"
        table.unlink()
        table.mkdir(exist_ok=True)
        eventually(lambda: not unsaved(), "the saving to go on")
