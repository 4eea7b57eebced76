import time

import msgspec
import pytest
from msgspec.structs import replace

from lanterncast.model.mesh import DEFAULT_LAYERS, AccessPoint, Mesh, Radio, Site
from lanterncast.model.plan import Plan
from lanterncast.model.row import Row
from lanterncast.model.world import State
from lanterncast.nodes.hosting.roles import Role
from lanterncast.protocol.messages.store import NO_MAJORITY, Awaited
from lanterncast.protocol.net.reporting import Lined
from lanterncast.record.lines import LineChange
from lanterncast.record.shows import Lineup, SourceState
from lanterncast.tools.web.operator.ailments import Ailments
from lanterncast.tools.web.operator.log import Log
from lanterncast.tools.web.operator.metrics import metrics_text
from lanterncast.tools.web.operator.monitor import Monitor
from lanterncast.tools.web.operator.reasons import verdict
from lanterncast.tools.web.operator.run import Ailment
from lanterncast.tools.web.operator.status import status
from tests.web.staged_run import StagedRun

# gate - hill - far, and a way round through lane. A frame has no room for hill to send a third layer.
SITES = Site("gate", 0, 0, True), Site("hill", 300, 0), Site("far", 600, 0), Site("lane", 300, 200)
POINTS = AccessPoint("near", 1, 3), AccessPoint("last", 2, 3)
MESH = Mesh("hamlet", Radio(slots=10), DEFAULT_LAYERS[:3], SITES, ((0, 1), (1, 2), (0, 3), (2, 3)), POINTS)
GATE, SENDS_TWO = ((0,), (1, 2), (3, 4)), ((5,), (6, 7))


def plan(*rows):
    return Plan(1, 4, tuple(replace(row, turns=((phase, 9),)) for phase, row in enumerate(rows)))


BY_HILL = plan(Row(None, GATE), Row(0, SENDS_TWO), Row(1), Row(0))
BY_LANE = plan(Row(None, GATE), Row(0), Row(3), Row(0, SENDS_TWO))


@pytest.fixture
def run():
    return StagedRun(MESH, BY_HILL)


@pytest.fixture
def monitor(run):
    return Monitor(run)


@pytest.fixture
def log(monitor):
    log = Log(monitor)
    wait(monitor, 1, log)
    return log


def wait(monitor, seconds, log=None):
    for _ in range(round(seconds * 10)):
        monitor.run.frame += 10
        monitor.sample()
        if log:
            log.sample()


def look(monitor, log):
    return msgspec.to_builtins(status(monitor, log))


def told(log):
    """What has happened since the run began to count."""
    return [": ".join(filter(None, [e.text, e.cost])) for e in log.entries() if e.seconds > 1]


def broken(monitor):
    return [promise.name for promise in monitor.promises() if promise.state == "broken"]


def test_the_worst_served_rate_is_the_lowest_average_while_reachable(run, monitor):
    wait(monitor, 10)
    run.do("kill", relays=["hill"])
    wait(monitor, 2)
    run.commit(BY_LANE)
    wait(monitor, 8)
    assert (monitor.worst_access_point, monitor.worst_served_mbps) == (1, pytest.approx(1.2 * 18 / 20))
    assert monitor.longest_outage_s == pytest.approx(2)
    assert min(point.lowest_mbps for point in monitor.history) == 0
    assert broken(monitor) == []


def test_an_access_point_that_gets_all_that_its_viewers_ask_counts_as_fully_served(run, monitor):
    run.do("viewers", ap="last", counts=(4, 1, 0))
    wait(monitor, 1)
    assert (monitor.lowest_mbps, monitor.short()) == (2.0, [0, 0, 0])
    run.watching = {1: (0, 0, 1)}
    wait(monitor, 1)
    assert (monitor.lowest_mbps, monitor.short(), monitor.viewers.sum()) == (1.2, [0, 0, 1], 6)
    run.watching = {}
    wait(monitor, 1)
    assert monitor.lowest_mbps == 2.0


def test_a_long_outage_breaks_the_fourth_promise_unless_there_was_no_majority(run, monitor):
    run.do("kill", relays=["hill"], controllers=[0, 1])
    wait(monitor, 5)
    assert broken(monitor) == [] and "no controller majority" in monitor.promises()[3].figure
    run.do("restart", controllers=["all"])
    wait(monitor, 3.1)
    assert broken(monitor) == ["Base layer in 3 s"]


def test_e10_an_outage_without_a_majority_is_left_to_the_audit_which_excuses_only_some(run, monitor):
    run.do("kill", relays=["hill"], controllers=[0, 1])
    wait(monitor, 4)
    assert monitor.promises()[-1].state == "not shown"


def test_once_the_air_has_been_slow_the_fourth_promise_is_not_shown_but_can_be_broken(run, monitor):
    wait(monitor, 6)
    for run.real_time_factor in (0.5, 1):
        wait(monitor, 1)
        assert monitor.promises()[3].state == "not shown"
    run.do("kill", relays=["hill"])
    wait(monitor, 3.1)
    assert broken(monitor) == ["Base layer in 3 s"]


def test_launch_is_allowed_ten_seconds(run, monitor):
    run.first_frame, run.served = None, [0] * 4
    wait(monitor, 10)
    assert monitor.promises()[3].state == "waiting"
    wait(monitor, 0.1)
    assert broken(monitor) == ["Base layer in 3 s"]


@pytest.mark.parametrize(("dark_s", "breaches"), [(1, []), (4, ["Base layer in 3 s"])])
def test_x1_the_show_before_a_run_joins_it_is_no_part_of_an_outage(run, monitor, dark_s, breaches):
    run.first_frame, run.frame, run.served[2] = None, 6000, 0
    wait(monitor, dark_s)
    assert broken(monitor) == breaches


def test_a_planted_breach_of_each_other_promise_shows_and_stays(run, monitor):
    wait(monitor, 1)
    run.collisions = 1
    run.commit(plan(Row(None, GATE[:1]), Row(0, SENDS_TWO), Row(1), Row(0)), epoch=5)
    run.commit(BY_HILL, epoch=4)
    run.commit(BY_HILL, epoch=6)
    wait(monitor, 1)
    assert broken(monitor) == ["No collision", "Never backward", "Layers never rise"]
    assert 'lanterncast_promise_broken{promise="2"} 1.0' in metrics_text(monitor).splitlines()


@pytest.mark.parametrize(
    ("verb", "fields", "reason"),
    [
        ("mend", {"links": ["all"]}, "It takes 2 of a frame's slots, and relay hill has 1 free"),
        ("viewers", {"ap": "last", "counts": (1,)}, "all that it asks for"),
        ("pause", {"relays": ["far"]}, "Its relay, far, is paused"),
        ("kill", {"relays": ["hill"]}, "hill, on its path, is dead. A repair needs a new epoch."),
        ("cut", {"links": [("gate", "hill")]}, "The link from gate to hill, on its path, has failed"),
        ("kill", {"relays": ["hill", "lane"]}, "cut every usable path"),
        ("kill", {"head_end": True}, "The head-end is dead"),
        ("kill", {"relays": ["gate"]}, "Every gateway that far has a path to is down"),
        ("loss", {"rate": 0.5}, "loses over 20% of its packets"),
    ],
)
def test_an_access_point_is_told_why_it_gets_what_it_gets(run, monitor, verb, fields, reason):
    run.do(verb, **fields)
    wait(monitor, 0.1)
    assert reason in verdict(monitor, 1).reason


@pytest.mark.parametrize(
    ("verb", "fields", "why", "dark", "headline"),
    [
        ("kill", {"relays": ["gate"]}, "gateway down", ["near", "last"], "No gateway is live"),
        ("kill", {"head_end": True}, "head-end down", ["near", "last"], "Head-end down"),
        ("pause", {"relays": ["far"]}, "relay down", ["last"], "1 of 2 dark"),
        ("cut", {"links": [("hill", "far"), ("far", "lane")]}, "cut off", ["last"], "1 of 2 dark"),
        ("loss", {"rate": 0.9}, "lossy", ["near", "last"], "2 of 2 dark"),
    ],
)
def test_the_unreachable_are_counted_as_dark_and_charged_to_the_failure(
    run, monitor, log, verb, fields, why, dark, headline
):
    """W7."""
    assert look(monitor, log)["health"]["text"] == "Live"
    run.do(verb, **fields)
    wait(monitor, 20, log)

    seen = look(monitor, log)
    assert seen["health"] == {"state": "failing", "text": headline}
    assert seen["dark_access_points"] == seen["unreachable_access_points"] == len(dark)
    assert seen["dark"] == [{"why": why, "count": len(dark), "longest_s": 20, "access_points": dark}]
    assert seen["lowest_mbps"] == (0 if len(dark) == 2 else 2.0)
    [cost] = seen["failures"]
    assert (cost["why"], cost["worst_hit"], cost["still_dark"]) == ([why], dark, len(dark))
    assert cost["dark_ap_s"] == seen["dark_ap_s"] == 20 * len(dark)
    assert (seen["longest_outage_s"], broken(monitor)) == (0, [])
    assert f"lanterncast_access_points_dark {len(dark)}.0" in metrics_text(monitor).splitlines()


def test_darkness_is_counted_from_when_it_began_not_from_when_a_relay_noticed(run, monitor, log):
    """W7."""
    run.do("kill", head_end=True)
    run.late_frames = 70
    wait(monitor, 1, log)
    seen = look(monitor, log)
    assert (seen["dark"][0]["longest_s"], seen["dark_ap_s"], seen["failures"][0]["dark_ap_s"]) == (
        1.6,
        3.2,
        3.2,
    )


def test_the_reason_changes_while_the_darkness_lasts(run, monitor, log):
    run.do("kill", head_end=True, relays=["gate"])
    wait(monitor, 1, log)
    run.do("restart", head_end=True)
    wait(monitor, 1, log)
    seen = look(monitor, log)
    assert [(group["why"], group["longest_s"]) for group in seen["dark"]] == [("gateway down", 2)]
    assert [down["text"] for down in seen["down"]] == ["Gateway gate down"]


def test_the_status_says_how_many_the_worst_served_rate_leaves_out(run, monitor, log):
    run.do("kill", relays=["far"])
    wait(monitor, 20, log)
    seen = look(monitor, log)
    assert (seen["worst_served_mbps"], seen["worst_served_leaves_out"]) == (2.0, 1)
    assert [(down["text"], down["longest_s"]) for down in seen["down"]] == [("Relay far down", 19.9)]


def test_the_worst_served_now_need_not_be_the_worst_on_average(run, monitor, log):
    wait(monitor, 20, log)
    run.served = [3, 1, 2, 3]
    wait(monitor, 1, log)
    seen = look(monitor, log)
    assert (seen["lowest_access_point"], seen["lowest_mbps"]) == ("near", 0.4)
    assert seen["worst_served_access_point"] == "last"


def test_darkness_that_the_delay_puts_off_is_charged_to_its_failure(run, monitor):
    run.delay_s, lit = 10, run.served
    log = Log(monitor)
    wait(monitor, 1, log)
    run.do("cut", links=[("hill", "far")])
    run.commit(BY_LANE)
    for run.served, seconds in ((lit, 10), ([3, 3, 0, 3], 0.5), (lit, 6)):
        wait(monitor, seconds, log)
    assert [(cost.failure, cost.dark_ap_s) for cost in log.costs()] == [("Link hill to far cut", 0.5)]


def test_the_log_has_one_line_for_a_failure_and_its_cost(run, monitor, log):
    run.do("kill", relays=["hill"], controllers=["leader"])
    wait(monitor, 0.5, log)
    run.leader = 2
    run.commit(BY_LANE)
    run.commit(BY_LANE)
    wait(monitor, 4, log)
    run.do("restart", relays=["hill"])
    wait(monitor, 4, log)
    assert told(log) == [
        "Relay hill down; controller 0 down: 2 dark for up to 4.5 s (relay down, outage): near, last",
        "Controller 2 leads",
        "Epochs 2 to 3: 3 rows changed",
        "Relay hill back",
    ]


def test_darkness_is_charged_to_what_can_have_caused_it_and_none_goes_uncharged(run, monitor, log):
    run.do("kill", "crash", relays=["lane"])
    wait(monitor, 0.1, log)
    run.do("kill", controllers=[1])
    wait(monitor, 0.1, log)
    for _ in range(2):
        run.served = [3, 2, 0, 0]
        wait(monitor, 1, log)
        run.commit(BY_HILL, epoch=1)
        wait(monitor, 5, log)
    assert told(log) == [
        "Relay lane down (crashed): 1 dark for up to 1.0 s (outage): last; 1 lost a layer",
        "Controller 1 down: nobody went dark",
        "Video lost with no new failure: 1 dark for up to 1.0 s (outage): last; 1 lost a layer",
    ]


def test_a_failure_that_still_costs_is_not_pushed_out_of_the_log(run, monitor, log):
    run.do("kill", relays=["far"])
    for verb in ("kill", "restart") * 100:
        run.do(verb, controllers=[2])
        wait(monitor, 0.1, log)
    assert "1 dark for up to 20.0 s so far" in told(log)[0]


def test_rates_follow_the_ladder_and_a_thinned_layer_is_named(run, monitor, log):
    thin = plan(Row(None, ((0,), (1,), (3,))), Row(0, ((5,), (6,), (7,))), Row(1), Row(0))
    run.commit(replace(thin, ladder=(1, 2, 1)))
    wait(monitor, 5, log)
    seen, words = (
        look(monitor, log),
        "layer 3 is thinned to 1 of its 2 slots (3 layers carry 1.6 Mbps, not 2)",
    )
    assert (seen["lowest_mbps"], seen["short"], seen["thinned"]) == (1.6, [0, 0, 2], words)
    assert [layer["mbps"] for layer in seen["layers"]] == [0.4, 1.2, 1.6]
    assert words in verdict(monitor, 1).reason
    run.commit(BY_HILL)
    wait(monitor, 1, log)
    assert told(log) == [f"Epoch 2: 2 rows changed; {words}", "Epoch 3: 2 rows changed; every layer is whole"]


def test_the_operator_is_told_of_a_rescue(run, monitor, log):
    """W15."""
    run.rescue = plan(Row(None, GATE[:1]), Row(0, SENDS_TWO[:1]), Row(1), Row(0))
    run.served[:] = [3, 1, 1, 1]
    wait(monitor, 0.1, log)
    assert look(monitor, log)["health"]["text"] == "A rescue is running"
    assert look(monitor, log)["fallback_relays"] == 3
    assert "only the base layer until the rescue is over" in verdict(monitor, 1).reason
    run.rescue = None
    wait(monitor, 0.1, log)
    assert told(log) == ["Rescue: only the base layer is sent", "The rescue is over"]


@pytest.mark.parametrize("ordered", [True, False])
def test_a_relay_that_its_site_configuration_keeps_silent_is_named(run, monitor, log, ordered):
    if ordered:
        run.do("kill", relays=["hill"])
        run.do("restart", relays=["hill"], misconfigured=True)
    else:
        run.misconfigured, run.served = {1}, [3, 0, 0, 3]
    wait(monitor, 1, log)
    [down] = look(monitor, log)["down"]
    assert (down["text"], down["names"]) == ("Relay hill misconfigured", ["hill"]) and "another mesh" in down[
        "why"
    ]
    assert verdict(monitor, 0).reason == "Its relay, hill, is misconfigured."
    assert "hill, on its path, is misconfigured" in verdict(monitor, 1).reason
    assert "lanterncast_relays_misconfigured 1.0" in metrics_text(monitor).splitlines()


def test_the_status_says_for_whom_the_store_waits(run, monitor, log):
    assert look(monitor, log)["store_waits_for"] is None
    run.store_waits = Awaited((1,), True, "an old disk")
    seen = look(monitor, log)
    assert seen["store_waits_for"] == {"controllers": (1,), "head_end": True, "why": "an old disk"}
    assert seen["health"]["text"] == "The store waits"


def test_an_air_that_stands_still_is_not_live(run, monitor, log):
    monitor.sample(waited_s=3)
    assert look(monitor, log)["health"]["text"] == "The air has stopped"
    wait(monitor, 0.1, log)
    assert look(monitor, log)["health"]["text"] == "Live"


def test_w6_while_the_air_stands_still_every_figure_says_that_nobody_has_video(run, monitor, log):
    monitor.sample(waited_s=2.5)
    seen, points = look(monitor, log), len(MESH.access_points)
    assert (seen["dark_access_points"], seen["real_time_factor"], seen["lowest_mbps"]) == (points, 0, 0)
    assert [(group["why"], group["count"]) for group in seen["dark"]] == [("air stopped", points)]
    assert verdict(monitor, 0).gets == 0 and broken(monitor) == []
    figures = {f"access_points_dark {points}", "real_time_factor 0", "lowest_rate_bytes_per_second 0"}
    assert {f"lanterncast_{figure}.0" for figure in figures} <= set(metrics_text(monitor).splitlines())
    monitor.sample(waited_s=1)
    assert broken(monitor) == ["Base layer in 3 s"]
    run.longest_still_s = 3.5
    wait(monitor, 0.1, log)
    assert look(monitor, log)["dark_access_points"] == 0 and broken(monitor) == ["Base layer in 3 s"]


def test_t32_a_stopped_viewer_server_is_not_live(run, monitor, log):
    run.ailing = [Ailment("server", "viewers:0.0")]
    wait(monitor, 0.1, log)
    assert look(monitor, log)["health"] == {"state": "failing", "text": "A server for viewers has stopped"}
    assert told(log) == ["Server viewers:0.0 stopped"]


def test_w77_viewers_without_a_server_are_dark_everywhere_and_no_other_failure_is_blamed(run, monitor, log):
    run.do("kill", controllers=[2])
    run.unserve(2)
    wait(monitor, 3.2, log)
    seen, points = look(monitor, log), [MESH.access_points[p].id for p in MESH.access_points_at[2]]
    assert [(group["why"], group["access_points"]) for group in seen["dark"]] == [
        ("no viewer server", points)
    ]
    assert f"lanterncast_access_points_dark {len(points)}.0" in metrics_text(monitor)
    assert seen["health"]["state"] == "failing" and broken(monitor) == ["Base layer in 3 s"]
    assert "No viewer server" in verdict(monitor, MESH.access_points_at[2][0]).reason
    costs = {cost["failure"]: cost["dark_access_points"] for cost in seen["failures"]}
    assert costs == {"Controller 2 down": 0, "A server for viewers down": len(points)}


def test_f24_t50_a_slow_line_is_named_and_a_standby_that_is_too_far_is_no_standby(run, monitor, log):
    run.world.head_ends.append(State.LIVE)
    ailments = Ailments(run.world)
    for head_end_index, state in enumerate(("thin", "too far")):
        ailments.hear(Role("head-end", head_end_index), Lined(LineChange(0, 0, state)))
    ailments.look(0, store_waits=True)
    run.ailing = [found for found in ailments.look(200, store_waits=True) if found.kind == "line"]
    run.served = [1] * 4
    wait(monitor, 0.1, log)
    seen = look(monitor, log)
    assert (seen["health"]["text"], seen["head_ends"]) == ("A gateway's line is thin", ["active", "too far"])
    assert seen["down"][0]["text"] == "Line head-end 0 to gateway gate thin"
    assert "too thin" in verdict(monitor, MESH.access_points_at[2][0]).reason
    assert "lanterncast_lines_slow 2.0" in metrics_text(monitor)


def test_w57_nor_is_a_record_that_is_not_being_saved(run, monitor, log):
    run.ailing = [Ailment("record", "", "No space left on device")]
    wait(monitor, 0.1, log)
    assert look(monitor, log)["health"] == {"state": "degraded", "text": "The record is not being saved"}
    assert "lanterncast_record_unsaved 1.0" in metrics_text(monitor)
    run.ailing = []
    wait(monitor, 0.1, log)
    assert told(log) == ["Record not being saved", "Record being saved again"]


@pytest.mark.parametrize("verb", ["kill", "pause", "isolate"])
def test_w58_a_controller_counts_as_down_however_it_was_lost(run, monitor, verb):
    assert "lanterncast_controllers_down 0.0" in metrics_text(monitor)
    run.do(verb, controllers=[2])
    assert "lanterncast_controllers_down 1.0" in metrics_text(monitor)


def test_a_rate_is_explained_by_every_thinned_layer_that_it_holds(run, monitor, log):
    """W15."""
    thin = plan(Row(None, ((0,), (1,), (3,))), Row(0, ((5,), (6,))), Row(1), Row(0))
    run.commit(replace(thin, ladder=(1, 1, 1)))
    wait(monitor, 1, log)
    second = "layer 2 is thinned to 1 of its 2 slots"
    both = f"{second}, layer 3 to 1 of its 2 slots (3 layers carry 1.2 Mbps, not 2)"
    assert look(monitor, log)["thinned"] == both and both in verdict(monitor, 0).reason
    assert verdict(monitor, 1).reason.endswith(f"{second} (2 layers carry 0.8 Mbps, not 1.2).")


@pytest.mark.parametrize(("state", "seen_as"), [("slate", "a slate"), ("held", "its last picture")])
def test_a_dead_source_is_not_live_although_nobody_is_dark(run, monitor, log, state, seen_as):
    """W5."""
    assert "lanterncast_source_up 1.0" in metrics_text(monitor).splitlines()
    run.source = SourceState(state, 60, 0, 0)
    wait(monitor, 1, log)
    seen = look(monitor, log)
    assert seen["health"] == {"state": "failing", "text": f"No source: viewers see {seen_as}"}
    assert [(down["text"], down["longest_s"]) for down in seen["down"]] == [("Source down", 60)]
    assert "lanterncast_source_up 0.0" in metrics_text(monitor).splitlines()
    assert seen_as in verdict(monitor, 0).reason
    run.source = SourceState("up", 0, 20, 10)
    wait(monitor, 1, log)
    assert look(monitor, log)["health"] == {"state": "degraded", "text": "Only 20 new pictures a second"}
    assert told(log) == ["Source down", "Source back"]


def test_a_backup_on_the_air_is_not_live_and_a_standbys_sources_are_watched_too(run, monitor, log):
    def stand(*standings, on_air, standby=None):
        lineup = Lineup(("camera", "film"), standings, on_air)
        run.source = SourceState("up", 0, 30, 0, lineup, standby and lineup._replace(standings=standby))
        wait(monitor, 1, log)
        seen = look(monitor, log)
        return seen["health"]["text"], [down["text"] for down in seen["down"]]

    assert stand("frozen", "up", on_air=1) == ("Backup source 2 is on the air", ["Source 1 frozen"])
    assert stand("down", "up", on_air=1) == ("Backup source 2 is on the air", ["Source 1 down"])
    metrics = metrics_text(monitor).splitlines()
    assert {"lanterncast_source_on_air 2.0", "lanterncast_sources_failed 1.0"} <= set(metrics)
    assert "lanterncast_backup_on_air 1.0" in metrics
    assert stand("up", "up", on_air=0) == ("Live", [])
    assert told(log) == [
        "Source 1 frozen",
        "Source 2 is on the air",
        "Source 1 down",
        "Source 1 back",
        "Source 1 is on the air",
    ]
    troubled = stand("up", "up", on_air=0, standby=("down", "up"))
    assert troubled == ("1 down, nobody dark", ["Standby's source 1 down"])
    run.source = SourceState("slate", 9, 0, 0, Lineup(("camera", "slate"), ("up", "up"), on_air=1, chosen=1))
    wait(monitor, 1, log)
    assert look(monitor, log)["down"] == [] and "a slate" in look(monitor, log)["health"]["text"]


def test_w264_a_standby_that_is_dead_has_no_sources(run, monitor, log):
    lineup = Lineup(("camera",), ("up",))
    run.source = SourceState("up", 0, 30, 0, lineup, lineup)
    run.world.head_ends.append(State.DEAD)
    wait(monitor, 0.1)
    assert monitor.source.lineup and not monitor.source.standby_lineup


def test_darkness_from_a_broken_cable_names_the_cable(run, monitor, log):
    """W5."""
    run.ailing, run.served = [Ailment("cable", "head-end to gateway gate", unfed_gateway=0)], [0] * 4
    wait(monitor, 1, log)
    seen = look(monitor, log)
    assert seen["health"]["text"] == "A gateway gets no video"
    assert [down["text"] for down in seen["down"]] == ["Cable head-end to gateway gate broken"]
    assert [cost["failure"] for cost in seen["failures"]] == ["The head-end cannot reach a gateway"]
    assert verdict(monitor, 1).reason == "The head-end cannot reach its gateway, gate."


@pytest.mark.parametrize(
    ("out", "awaited", "majority", "leader", "headline"),
    [
        ("1", None, True, 0, "1 down, nobody dark"),
        ("0", None, True, None, "1 down, nobody dark"),
        ("12", None, False, None, "No controller majority"),
        ("", Awaited((1, 2), False, NO_MAJORITY), False, None, "No controller majority"),
    ],
)
def test_a_live_controller_counts_only_while_it_is_in_the_store(
    run, monitor, log, out, awaited, majority, leader, headline
):
    """W5."""
    run.ailing, run.store_waits = [Ailment("store member", name, "no space") for name in out], awaited
    wait(monitor, 1, log)
    seen = look(monitor, log)
    assert (seen["majority"], seen["leader"], seen["health"]["text"]) == (majority, leader, headline)
    assert [down["why"] for down in seen["down"]] == ["no space"] * bool(out)


def test_a_run_that_keeps_being_restarted_is_not_live(run, monitor, log):
    """W5."""
    run.restarts = [time.time() - 3600, *(time.time() - 30 * n for n in range(7))]
    assert look(monitor, log)["health"] == {"state": "degraded", "text": "Restarted 7 times in 10 min"}
