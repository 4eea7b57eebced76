"""The shipped alert rules, judged by promtool on what a real cluster's `/metrics` says."""

import json
import random
import re
import shutil
import subprocess
import urllib.request
from contextlib import ExitStack, closing

import pytest

from lanterncast.model.mesh import Radio
from lanterncast.protocol.net.config import load_cluster
from tests.cluster.rig import QUICK, Command, Run, eventually, write_ladder

pytestmark = pytest.mark.skipif(not shutil.which("promtool"), reason="needs promtool on PATH")

SCRAPES = 8
"""15 s apart, of the healthy cluster and then as many of the fault."""
MACHINES = "head-end controller:0 controller:1 controller:2 shard:0 relays:0 relays:1", "shard:1"


def fetch(run, path):
    with urllib.request.urlopen(run.url + path, timeout=60) as answer:
        return answer.read().decode()


def scrape_when(run, holds):
    def look():
        lines = (line.rsplit(" ", 1) for line in fetch(run, "/metrics").splitlines() if line[0] != "#")
        samples = {name.removeprefix("lanterncast_"): float(value) for name, value in lines}
        return holds(samples) and samples

    return eventually(look, "the metrics to follow")


def has_leader(samples):
    return any(value for name, value in samples.items() if name.startswith("leader"))


def is_well(samples):
    troubles = ("access_points_dark", "store_waiting", "store_members_out", "cables_broken", "rescue_running")
    return has_leader(samples) and samples["source_up"] and not any(samples[name] for name in troubles)


def scrape_when_settled(run, shows, *, led=True, waits=False):
    """Z6: `firing` takes one scrape to stand for minutes, and on a busy machine the lead lapses for moments.

    What has not passed in an alert's own 15 s is no such moment, so that scrape is taken as it is.
    """
    began = scrape_when(run, shows)["frames_total"]

    def is_settled(samples):
        passing = ("store_members_out", "cables_broken", "rescue_running")
        stores = waits or (samples["controller_majority"] and not samples["store_waiting"])
        in_order = stores and not any(samples[name] for name in passing)
        stands = samples["frames_total"] >= began + Radio().frames(15)
        return shows(samples) and (stands or (in_order and (has_leader(samples) or not led)))

    return scrape_when(run, is_settled)


@pytest.fixture(scope="module")
def seen(tmp_path_factory):
    """The rules, and a scrape in each state. The shard has a machine of its own, so that it stays dead."""
    tmp, net = tmp_path_factory.mktemp("alerts"), f"127.{random.randrange(1, 255)}.{random.randrange(255)}"
    folder, hosts = tmp / "cluster", ["--air", f"{net}.1", "--head-end", f"{net}.2"]
    hosts += ["--relays", f"{net}.3", f"{net}.4", "--controllers", f"{net}.5", f"{net}.6", f"{net}.7"]
    setup = Command(tmp, "setup", write_ladder(tmp), "--out", folder, "--first-port", 12000, *hosts, *QUICK)
    assert setup.wait() == 0
    with ExitStack() as stack:
        _, shard = [stack.enter_context(closing(Command(tmp, "node", folder, *m.split()))) for m in MACHINES]
        front = load_cluster(folder).front
        run = stack.enter_context(closing(Run(tmp, "node", folder, "air", port=front.port)))
        run.url = f"http://{front}"
        scrapes = {"well": scrape_when(run.until_ready(), is_well)}
        for name, nodes, shows in (
            ("gateway", {"relays": ["a0"]}, lambda samples: samples["access_points_dark"] == 6),
            ("head-end", {"head_end": True}, lambda samples: samples["access_points_dark"] == 6),
            ("majority", {"controllers": [0, 1]}, lambda samples: samples["store_waiting"]),
        ):
            run.act(do="kill", **nodes)
            scrapes[name] = scrape_when_settled(run, shows, led=name == "head-end", waits=name == "majority")
            run.act(do="restart", **nodes)
            eventually(lambda: not run.status()["down"], "the restart")
            scrape_when(run, is_well)
        shard.process.kill()
        counted = 'node_failures_total{cause="outside"}'  # Z13: it rises a second after the failure.
        scrapes["shard"] = scrape_when_settled(run, lambda now: now["access_points_dark"] and now[counted])
        (tmp / "alerts.yml").write_text(fetch(run, "/alerts.yml"))
        exposition = fetch(run, "/metrics")
    return tmp, scrapes, exposition


def firing(seen, state, *, frames_go_on=True, **changed):
    """The alerts that fire after the cluster has been well and then in `state`, or gone if that is None.

    Load may slow the air or the disk, break a promise, or starve the encoder, so those are left out.
    `changed` gives other values for a metric in each scrape of the fault.
    """
    tmp, scrapes, _ = seen
    well, after = scrapes["well"], scrapes.get(state, {})
    values = {
        f"lanterncast_{name}": [well[name]] * SCRAPES + [after.get(name, "stale")] * SCRAPES
        for name in well
        if not name.startswith(("real_time_factor", "promise_broken", "repeats_per", "record_unsaved"))
    }
    values |= {f"lanterncast_{name}": [well[name]] * SCRAPES + [*row] for name, row in changed.items()}
    values["up"] = [1] * SCRAPES + [int(bool(after))] * SCRAPES
    if after and frames_go_on:
        values["lanterncast_frames_total"] = [1500 * scrape for scrape in range(2 * SCRAPES)]
    series = [{"series": name, "values": " ".join(map(str, row))} for name, row in values.items()]
    # Expecting none makes promtool list those that there are.
    query = {
        "expr": 'ALERTS{alertstate="firing"}',
        "eval_time": f"{15 * (2 * SCRAPES - 1)}s",
        "exp_samples": [],
    }
    test = {"interval": "15s", "input_series": series, "promql_expr_test": [query]}
    (tmp / "test.yml").write_text(
        json.dumps({"rule_files": ["alerts.yml"], "evaluation_interval": "15s", "tests": [test]})
    )
    result = subprocess.run(["promtool", "test", "rules", tmp / "test.yml"], capture_output=True, text=True)
    names = set(re.findall(r'alertname="Lanterncast(\w+)"', result.stdout + result.stderr))
    assert bool(result.returncode) == bool(names), result.stdout + result.stderr
    return names


def test_no_alert_fires_while_all_is_well(seen):
    assert firing(seen, "well") == set()


@pytest.mark.parametrize(
    ("state", "alerts"),
    [
        ("gateway", {"GatewayDown", "AccessPointsDark"}),
        ("head-end", {"HeadEndDown", "AccessPointsDark"}),
        ("majority", {"NoControllerMajority", "ControllerDown"}),
        ("shard", {"RoleOutOfReach", "AccessPointsDark", "NodesFailed"}),
        (None, {"Gone"}),
    ],
)
def test_each_failure_fires_its_own_alerts(seen, state, alerts):
    assert firing(seen, state) == alerts


@pytest.mark.parametrize(
    ("metric", "values", "alerts"),
    [
        ("source_up", [0] * SCRAPES, {"SourceDown"}),
        ("head_ends_down", [1] * SCRAPES, {"NoStandby"}),
        ("controllers_down", [1] * SCRAPES, {"ControllerDown"}),
        ("sources_failed", [1] * SCRAPES, {"SourceFailed"}),
        ("rescue_running", [1] * SCRAPES, {"LongRescue"}),
        ("rescue_running", [0] * (SCRAPES - 1) + [1], set()),
        ("relays_misconfigured", [1] * SCRAPES, {"RelaysMisconfigured"}),
        ("monitor_up", [0] * SCRAPES, {"MonitorDown"}),
        ("record_unsaved", [1] * SCRAPES, {"RecordNotSaved"}),
        ("recordings_unsaved", [1] * SCRAPES, {"ShowNotRecorded"}),
        ("servers_stopped", [1] * SCRAPES, {"ServerStopped"}),
        ("cables_broken", [1] * SCRAPES, {"CableBroken"}),
        ("store_members_out", [1] * SCRAPES, {"StoreMemberOut"}),
        ("repeats_per_second", [8] * SCRAPES, {"PicturesRepeated"}),
        ("start_time_seconds", [5] * SCRAPES, {"Restarted"}),
        ("start_time_seconds", [1, "stale", 2, "stale", 3, "stale", 4, 4], {"Restarted", "RestartLoop"}),
    ],
)
def test_what_no_event_shows_fires_an_alert_too(seen, metric, values, alerts):
    assert firing(seen, "well", **{metric: values}) == alerts


def test_a_majority_that_nobody_leads_fires_an_alert(seen):
    nobody = {f'leader{{controller="{number}"}}': [0] * SCRAPES for number in range(3)}
    assert firing(seen, "well", **nobody) == {"NoLeader"}


def test_w26_darkness_whose_reason_keeps_changing_fires_an_alert(seen):
    reason = 'access_points_dark_by_reason{{reason="{}"}}'.format
    turns = {reason("outage"): [1, 0] * (SCRAPES // 2), reason("cut off"): [0, 1] * (SCRAPES // 2)}
    assert firing(seen, "well", access_points_dark=[1] * SCRAPES, **turns) == {"AccessPointsDark"}


def test_w32_a_source_that_is_down_only_now_and_then_fires_an_alert(seen):
    flapping = {"sources_failed": [1, 0] * (SCRAPES // 2), "backup_on_air": [1] * SCRAPES}
    assert firing(seen, "well", **flapping) == {"SourceFailed"}


def test_w48_an_only_source_that_keeps_dropping_fires_an_alert(seen):
    assert firing(seen, "well", source_up=[0, 1] * (SCRAPES // 2)) == {"SourceUnsteady"}


def test_an_air_that_stands_still_fires_an_alert(seen):
    assert firing(seen, "well", frames_go_on=False) == {"AirStopped"}


def test_the_rules_use_only_metrics_that_are_given_and_those_pass_the_linter(seen):
    tmp, _, exposition = seen
    used = set(re.findall(r"lanterncast_\w+", (tmp / "alerts.yml").read_text()))
    assert used <= set(re.findall(r"# TYPE (\w+)", exposition))
    subprocess.run(["promtool", "check", "metrics"], input=exposition, text=True, check=True)
