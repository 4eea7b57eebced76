"""The process that follows a record. Whatever befalls it, the command ends with the same report."""

import json
import time
from contextlib import suppress

import psutil
import pytest
from msgspec import json as typed_json

from lanterncast import api
from lanterncast.cli import simulate_command
from lanterncast.cli.audit_command import audit_and_print
from lanterncast.cli.main import main
from lanterncast.tools import follower as following
from lanterncast.tools.audit import examine
from lanterncast.tools.follower import Follower
from tests.audit.test_following import SPOILT, spoilt


@pytest.fixture
def record(tmp_path):
    return spoilt(tmp_path / "record", 3000).write()


@pytest.fixture
def follower(record, monkeypatch):
    monkeypatch.setattr(following, "LEAST_CPU_SHARE", -1)  # A busy machine may give it none for a while.
    with Follower(cap_bytes=20_000) as follower:
        follower.follow(record)
        yield follower


def audit_process(follower, other_than=None):
    while True:
        with suppress(psutil.NoSuchProcess):
            for child in psutil.Process(small.pid).children() if (small := follower._process) else ():
                if child != other_than and sum(child.cpu_times()[:2]):
                    return child
        time.sleep(0.05)


@pytest.mark.parametrize("is_parent", [False, True], ids=["the audit", "t1381 its parent"])
def test_one_that_is_killed_is_replaced_and_reports_what_audit_does(follower, record, is_parent):
    first = audit_process(follower)
    (first.parent() if is_parent else first).kill()
    audit_process(follower, other_than=first)
    assert follower.report() == typed_json.encode(examine(record).report) + b"\n"


@pytest.mark.parametrize("fate", ["stopped", "all killed"])
def test_without_it_the_command_audits_the_record_itself(follower, record, monkeypatch, capsys, fate):
    monkeypatch.setattr(following, "LEAST_CPU_SHARE", 0.1)
    monkeypatch.setattr(following, "PATIENCE_S", 0.1)
    process = audit_process(follower)
    process.suspend() if fate == "stopped" else process.parent().kill()
    assert audit_and_print(record, as_json=True, follower=follower) == 1
    assert json.loads(capsys.readouterr().out)["breach_counts"] == SPOILT
    with suppress(psutil.NoSuchProcess):
        while process.status() != psutil.STATUS_ZOMBIE:
            time.sleep(0.05)


@pytest.mark.parametrize("is_capped", [True, False])
def test_z1741_under_a_cap_a_simulation_leaves_it_a_fair_share_of_the_cpu(tmp_path, monkeypatch, is_capped):
    """A simulation leaves no core idle, so the cap removed the air before any of it had been checked."""

    def niceness(record, as_json, follower):
        while (process := psutil.Process(follower._process.pid)).name() != "lc audit":
            time.sleep(0.05)
        return process.nice()

    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(simulate_command, "audit_and_print", niceness)
    monkeypatch.setattr(simulate_command, "FOLLOWED_RELAY_S", 0)
    monkeypatch.setattr(simulate_command, "usable_cores", lambda: 1 if is_capped else 2)
    api.save_mesh("mesh.json", api.generate_city(4, seed=1))
    api.save_scenario("calm.jsonl", api.Scenario(1))
    words = "simulate mesh.json --scenario calm.jsonl --out record" + " --cap-mb 5" * is_capped
    assert main(words.split()) == (psutil.Process().nice() if is_capped else 19)


def rounds(again_s, new_s, show_s):
    """Gives each pause. Reading takes the first in every round, and the second for each second of air."""
    read_to_s, now_s = 0.0, 5.0
    while now_s < show_s:
        reading_s, read_to_s = again_s(now_s) + new_s(now_s) * (now_s - read_to_s), now_s
        yield (pause_s := following.pause_after(reading_s, now_s))
        now_s += reading_s + pause_s


def test_t1480_a_city_with_many_events_is_followed_closely():
    assert max(rounds(lambda _: 0.2, lambda age_s: 0.3 * (age_s > 20), 600)) <= 3


def test_a_long_show_is_not_read_again_all_the_time():
    again_s, show_s = (lambda age_s: age_s / 5000), 24 * 3600
    assert sum(rounds(again_s, lambda _: 0.001, show_s)) > 0.8 * show_s
