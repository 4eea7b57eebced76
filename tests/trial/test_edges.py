"""What happens just before a deadline, and at a trial's start and end."""

import asyncio
import json
import sys
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from lanterncast.emulator.trial import course
from lanterncast.emulator.trial.builtin_mesh import village
from lanterncast.emulator.trial.course import Course, Wishes, run_trial
from lanterncast.emulator.trial.namespaces import run_enclosed
from tests.trial import at_the_edges


@pytest.fixture
def script(namespaces, monkeypatch, pytestconfig):
    monkeypatch.chdir(pytestconfig.rootpath)
    return at_the_edges.__name__


@pytest.mark.real_time
def test_z860_a_sender_drops_a_packet_that_could_not_reach_the_air_in_time(script):
    assert json.loads(run_enclosed([sys.executable, "-m", script])) == [1900]


@pytest.mark.real_time
def test_z862_both_captures_end_at_one_moment(script, tmp_path):
    outcome = run_trial(Wishes(str(tmp_path), 0), script)
    assert (outcome.sent.packets, outcome.capture.packets, outcome.trouble) == (1, 1, None)


class Killed(Exception):
    pass


@pytest.mark.parametrize(("loads", "senders"), [(True, 12), (False, 11)], ids=["slow", "never"])
def test_z861_the_kill_waits_for_a_relay_that_is_still_loading_but_not_for_ever(loads, senders, monkeypatch):
    monkeypatch.setattr(course, "LOOK_S", 0)
    monkeypatch.setattr(course, "PATIENCE_S", 1000 * loads)
    heard = set(range(12)) - {4}

    def kill(name):
        raise Killed(f"{name} of {len(heard)}")

    trial = Course.__new__(Course)
    trial.mesh, trial.status, trial._wishes = village(), {"ready": True}, Wishes("", 0)
    trial._far, trial._path = trial.mesh.access_points[10], lambda: [1, 4, 7, 10]
    trial.player = SimpleNamespace(pictures=1, last_s=float("inf"))
    trial._drain_and_undrain = AsyncMock()
    trial.nodes = SimpleNamespace(check=lambda: None, kill=kill)
    trial._capture = trial._sent = SimpleNamespace(senders=heard, save=lambda: loads and heard.add(4))
    with pytest.raises(Killed, match=f"relay4 of {senders}"):
        asyncio.run(trial.tell_story())
