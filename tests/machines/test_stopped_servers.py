"""A launcher's beats, and what the conductor does about the processes that they list as stopped."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from lanterncast.cluster import launchers
from lanterncast.faults.ailments import Ailments
from lanterncast.machines.keeper_messages import BEAT_S, Beat, Replace
from lanterncast.machines.roles import Role
from lanterncast.model.mesh import load_mesh
from lanterncast.model.scenario import Event
from lanterncast.model.world import World
from lanterncast.net.reporting import Cabled, Seated, Serving


@pytest.mark.parametrize("name", ["viewers:0.0", "front", "side-front"])
def test_t32_a_stopped_server_is_listed_at_once_and_replaced_after_six_seconds_in_a_row(name, monkeypatch):
    monkeypatch.setattr(launchers, "roles_of", lambda cluster: [])
    sent, watcher = [], launchers.Launchers(None, Mock(), Mock())
    watcher._launchers.add(launcher := launchers._Launcher(SimpleNamespace(send=sent.append), True))

    def beat(seconds, *stopped):
        for _ in range(round(seconds / BEAT_S)):
            watcher._hear(launcher, Beat((), stopped))
        return [ailment.name for ailment in watcher.ailments()]

    assert (beat(5, name, "recorder"), beat(0.1), beat(5, name, "recorder")) == ([name], [], [name])
    assert sent == []
    beat(1, name, "recorder")
    assert sent == [Replace(name)]


def test_a_relay_whose_viewer_server_takes_no_pictures_is_listed(ladder):
    ailments = Ailments(World(load_mesh(ladder), controllers=1))
    ailments.hear(Role("relays"), Serving(0, False))
    ailments.look(0, store_waits=True)
    assert "relay a0 to its viewers" in [found.name for found in ailments.look(200, store_waits=True)]


def test_w5_every_missing_cable_between_live_nodes_is_named(ladder):
    world = World(load_mesh(ladder), controllers=2)
    ailments = Ailments(world)
    ailments.hear(Role("head-end"), Cabled(frozenset({"gateway 0", "controller 1"})))
    for number, peers in enumerate([{"gateway 0"}, {"head-end 0"}]):
        ailments.hear(Role("controller", number), Cabled(frozenset(peers)))
        ailments.hear(Role("controller", number), Seated(None))
    ailments.look(0, store_waits=False)
    assert {found.name for found in ailments.look(200, store_waits=False)} == {
        "head-end to controller 0",
        "controller 0 to controller 1",
        "controller 1 to gateway a0",
    }
    world.apply(world.resolve(Event(0, "kill", controllers=[1])))
    assert [found.name for found in ailments.look(210, store_waits=False)] == ["head-end to controller 0"]
