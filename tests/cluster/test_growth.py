"""Roofs, links and gateways that are added to a real cluster."""

import json
import threading
import urllib.request
from contextlib import contextmanager

from lanterncast.protocol.net.config import load_cluster
from tests.cluster.rig import LEAN, Command, eventually, still_running
from tests.cluster.test_machines import folder, start_air, start_all  # noqa: F401
from tests.cluster.test_maintenance import watch


def grown(run, *roofs, links=(), gateway=False):
    """The mesh in force with these roofs, each with an access point, and these links."""
    with urllib.request.urlopen(f"{run.url}/mesh", timeout=30) as answer:
        mesh = json.load(answer)
    mesh["relays"] += [{"id": name, "x": 900, "y": 100, "gateway": gateway} for name in roofs]
    mesh["links"] += links
    mesh["access_points"] += [{"id": f"at-{name}", "relay": name, "asks": 2} for name in roofs]
    return mesh


def order(start, run, *words):
    command = start(*words, "--url", run.url, kind=Command)
    assert command.wait() == 0, command.stderr


def address_with_video(run, name):
    with watch(run, name) as stream:
        assert len(stream.read(20_000)) == 20_000
        return stream.url


@contextmanager
def never_disconnected(run, name):
    def read():
        while not over.is_set() and stream.read(1000):
            pass

    with watch(run, name) as stream:
        over, reader = threading.Event(), threading.Thread(target=read, daemon=True)
        reader.start()
        try:
            yield
            assert reader.is_alive()
        finally:
            over.set()
            reader.join()


def test_added_roofs_outlive_the_death_of_each_process_that_they_need(start, ladder):
    run = start("run", ladder, *LEAN, "--shards", 2).until_ready()
    with never_disconnected(run, "at-a2"):
        run.act(do="apply", mesh=grown(run, "mill", "barn", links=[["a2", "mill"], ["mill", "barn"]]))
        address = address_with_video(run, "at-barn")
        for name in ("hub", "recorder", "shard:0", "viewers:0+0"):
            (process := run.named(f"lc {name}")).kill()
            eventually(lambda: run.named(f"lc {name}") != process, f"another {name}")  # noqa: B023
            run.let_frames_pass(150)
    run.named("lc relays:0").kill()
    run.until_recorded("restart", cause="outside")
    assert address_with_video(run, "at-barn") == address

    barn = run.named("relay barn")
    run.act(do="apply", mesh=json.loads(ladder.read_text()))
    eventually(lambda: not barn.is_running(), "the removed roof to be stopped")
    assert run.status()["access_points"] == 6 and run.stop()["collisions"] == 0


def test_a_new_gateway_feeds_all_machines_alone_through_any_restart(start, folder, tmp_path):  # noqa: F811
    first, machines = start_all(start, folder)
    mesh = grown(first, "mast", links=[["mast", "a2"], ["mast", "b2"], ["b0", "b2"]], gateway=True)
    (file := tmp_path / "new.json").write_text(json.dumps(mesh))
    with never_disconnected(first, "at-b2"):
        order(start, first, "apply", file)
        address = address_with_video(first, "at-mast")
        order(start, first, "drain", "a0")
        with never_disconnected(first, "at-mast"):
            family = first.family()
            first.close()
            eventually(lambda: not still_running(family), "the air's command to end")
            joined = start_air(start, folder).until_ready()
            joined.let_frames_pass(150)
            assert (joined.status()["viewers"], joined.status()["dark_access_points"]) == (2, 0)
    assert not joined.stop()["dark"]
    assert {machine.wait() for machine in machines.values()} == {0}

    second, _ = start_all(start, folder)
    assert address_with_video(second, "at-mast") == address and address_with_video(second, "at-b0")
    second.let_frames_pass(150)
    second.stop()
    assert second.plan().drained == {0} and second.plan().rows[6].slots


def test_f100_the_cable_moves_to_another_roof_and_stays_through_any_restart(start, folder, tmp_path):  # noqa: F811
    first, machines = start_all(start, folder)
    mesh = grown(first)
    mesh["relays"] = [site | {"gateway": site["id"] == "b2"} for site in mesh["relays"]]
    (file := tmp_path / "new.json").write_text(json.dumps(mesh))
    with never_disconnected(first, "at-b2"), never_disconnected(first, "at-a0"):
        order(start, first, "apply", file)
        first.let_frames_pass(500)
        assert [event["do"] for event in first.events()] == ["apply"]
        family = first.family()
        first.close()
        eventually(lambda: not still_running(family), "the air's command to end")
        joined = start_air(start, folder).until_ready()
        joined.let_frames_pass(150)
    report = joined.stop()
    assert not (report["dark"] or report["collisions"])
    assert {machine.wait() for machine in machines.values()} == {0}

    second, _ = start_all(start, folder)
    assert address_with_video(second, "at-a0")
    second.stop()
    assert second.plan().rows[0].parent is not None


def test_w724_a_roof_whose_machine_is_down_is_refused_and_taken_when_that_is_back(start, folder, tmp_path):  # noqa: F811
    run, machines = start_all(start, folder)
    places = load_cluster(folder).relays
    host = next(name for name, place in places.items() if place.group != places["a0"].group)
    roles = "shard:{0} relays:{0}".format(places[host].group)
    family = machines[roles].family()
    machines[roles].close()
    run.until_recorded("pause")
    (file := tmp_path / "new.json").write_text(json.dumps(grown(run, "mill", links=[[host, "mill"]])))
    refused = start("apply", file, "--url", run.url, kind=Command)
    assert refused.wait() == 2 and "mill cannot be started" in refused.stderr
    eventually(lambda: not still_running(family), "the machine's processes to end")
    run.let_frames_pass(200)
    assert not [event for event in run.events() if event["do"] == "restart"]
    start("node", folder, *roles.split(), kind=Command)
    assert address_with_video(run, f"at-{host}")
    order(start, run, "apply", file)
    assert address_with_video(run, "at-mill")
