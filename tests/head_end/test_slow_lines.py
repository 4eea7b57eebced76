"""Cables that are thin or long, in the simulator."""

from contextlib import contextmanager
from dataclasses import replace
from functools import partial

import msgspec
import pytest

from lanterncast.model.mesh import DEFAULT_LAYERS
from lanterncast.nodes.head_end.lines import RETRY_S, Lines
from lanterncast.nodes.head_end.paired_station import PairedStation
from lanterncast.nodes.head_end.peer import Peer
from lanterncast.nodes.head_end.station import Station
from lanterncast.nodes.relay.collector import Collector
from lanterncast.protocol.messages.cable import (
    DRAINING,
    GATEWAY,
    LEAN,
    Claim,
    Committed,
    Feed,
    Grant,
    Heartbeat,
    Report,
    Stamp,
    Word,
)
from lanterncast.protocol.messages.tenure import Arbiters
from lanterncast.video.stream.picture import DELAY_S
from tests.simulation.stories import running, sketch
from tests.simulation.watching import dark, layers_at, longest_break_s, starved

MESH = sketch("gabc")


def throttle(city, monkeypatch, mbps, header_bytes=0):
    """What the head-ends send to gateway 0 queues for a line of this rate, behind a buffer with no end."""
    deliver, free_s = city.head_ends._to_gateway, 0

    def queue(gateway, message):
        nonlocal free_s
        now_s = city.frame * city.mesh.radio.frame_ms / 1000
        size = len(msgspec.msgpack.encode(message)) + header_bytes
        free_s = max(free_s, now_s) + size * 8 / mbps / 1e6 * (gateway == 0)
        city._agenda.after((free_s - now_s) * (gateway == 0), partial(deliver, gateway, message))

    monkeypatch.setattr(city.head_ends, "_to_gateway", queue)


def lengthen(city, monkeypatch, delay_s):
    """What the head-ends send to the gateways arrives this much later."""
    deliver = city.head_ends._to_gateway
    monkeypatch.setattr(
        city.head_ends, "_to_gateway", lambda *what: city._agenda.after(delay_s, partial(deliver, *what))
    )


@pytest.mark.parametrize("head_ends", [1, 2])
@pytest.mark.parametrize(("mbps", "layers"), [(1, 1), (2.4, 3)])
def test_f24_a_thin_line_carries_the_layers_that_fit(mbps, layers, head_ends, tmp_path, monkeypatch):
    with running(MESH, tmp_path, head_ends=head_ends, clean=False) as city:
        throttle(city, monkeypatch, mbps)
        city.wait(12)
        assert layers_at(city, "c") == layers
    assert longest_break_s(city.report) < 3
    assert not city.report.breach_counts


def test_f24_the_audit_does_not_blame_the_system_for_a_thin_line(tmp_path, monkeypatch):
    with running(MESH, tmp_path, clean=False) as city:
        throttle(city, monkeypatch, 1)
        city.wait(12)
    assert not city.report.breach_counts
    [thin] = [line for line in city.report.slow_lines if line.state == "thin"]
    assert (thin.head_end, thin.gateway) == (0, "g") and thin.seconds > 10


@pytest.mark.parametrize("head_ends", [1, 2])
def test_f24_a_line_that_falls_to_little_more_than_the_base_layer_is_soon_lit(
    head_ends, tmp_path, monkeypatch
):
    with running(MESH, tmp_path, head_ends=head_ends, clean=False) as city:
        throttle(city, monkeypatch, 0.48)
        city.wait(8)
    assert longest_break_s(city.report) < 3


def test_f24_a_line_with_all_five_layers_that_falls_behind_a_large_buffer_is_soon_lit(tmp_path, monkeypatch):
    with running(replace(sketch("gabc", asks=5), layers=DEFAULT_LAYERS), tmp_path, clean=False) as city:
        throttle(city, monkeypatch, 0.5)
        city.wait(8)
    assert longest_break_s(city.report) < 3


@pytest.mark.parametrize("head_ends", [1, 2])
def test_f24_a_line_that_only_just_carries_the_base_layer_stays_lit(head_ends, tmp_path, monkeypatch):
    with running(MESH, tmp_path, head_ends=head_ends, clean=False) as city:
        throttle(city, monkeypatch, 0.53, header_bytes=130)
        city.wait(14)
    assert longest_break_s(city.report) < 3


@pytest.mark.parametrize("head_ends", [2, 1])
def test_f27_the_next_head_end_does_not_flood_a_thin_line(head_ends, tmp_path, monkeypatch):
    with running(MESH, tmp_path, head_ends=head_ends, clean=False) as city:
        for mbps, seconds in ((2, 2), (0.6, 8)):
            throttle(city, monkeypatch, mbps)
            city.wait(seconds)
        city.do("kill", head_end=True)
        if head_ends == 1:
            city.do("restart", head_end=True)
        city.wait(2.5)
        for step in range(15):
            city.wait(0.5)
            assert not (starved(city) if 0.5 * step < DELAY_S else dark(city))


def feed_of(frame):
    return Feed(Stamp(1, 0, 9, 0), (), [(layer, 0, b"") for layer in (1, 2, 3, 4)], 0, frame)


def layers_fed(lags, *, restarted=False, feeding=True, cap=None):
    """After a report of each of these lags."""
    lines = Lines(MESH, restarted=restarted)
    for place, lag in enumerate(lags):
        if feeding:
            list(lines.fit([(GATEWAY, feed_of(100 + 4 * place))]))
        lines.hear(Report(0, 100 + 4 * place, [], feed_lag=lag, feed_cap=cap))
    [(_, fitted)] = lines.fit([(GATEWAY, feed_of(110 + 4 * len(lags)))])
    return len({layer for layer, *_ in fitted.packets})


def test_f27_a_restarted_head_end_sends_the_base_layer_until_the_gateway_says_what_it_had():
    assert layers_fed([], restarted=True) == 1
    assert [layers_fed([None], restarted=True, cap=cap) for cap in (None, LEAN + 2, DRAINING)] == [4, 2, 1]


def test_f30_a_standby_goes_on_from_what_the_gateway_has_however_long_that_has_been_prompt():
    assert layers_fed([1] * 500, restarted=True, feeding=False, cap=LEAN + 2) == 2


def test_f24_the_standby_forwards_no_more_than_the_active_one_sends(tmp_path, monkeypatch):
    with running(sketch("ga", "hb", gateways="gh"), tmp_path, head_ends=2, clean=False) as city:
        arrive, sent = city.head_ends._arrive, ([], [])

        def note(head_end_index, to, message):
            if isinstance(message, Feed) and to in (GATEWAY, "gateway 0"):
                sent[head_end_index].append(message)
            arrive(head_end_index, to, message)

        monkeypatch.setattr(city.head_ends, "_arrive", note)
        city.do("cut", cables=[[0, "g"]])
        throttle(city, monkeypatch, 1)
        city.wait(3)
    assert {None, LEAN} <= {feed.cap for feed in sent[1]}
    assert all(feed in sent[0] for feed in sent[1])


def test_f24_the_layers_return_to_a_line_with_jitter():
    assert layers_fed([*range(1, 26, 2)] + ([1] * 9 + [9]) * 20) == 4


def test_f24_the_base_layer_waits_only_until_the_flood_has_arrived():
    floods = [*range(1, 100, 3)]
    assert layers_fed(floods) == 0
    assert layers_fed([*floods, 5]) == 1
    assert layers_fed([1] * 9 + [60] * 50) == 4


def test_f24_a_line_that_is_only_long_or_is_catching_up_loses_nothing():
    assert layers_fed([14, 16, 15] * 50) == 4
    assert layers_fed([1] * 9 + [None] * 9 + [*range(40, 0, -2)]) == 4
    assert layers_fed([1] * 9 + [*range(1, 30, 2)]) == 1


def test_f24_the_layers_return_and_one_that_failed_is_tried_again_after_a_long_wait():
    fills = [*range(1, 26, 2)]
    assert layers_fed(fills + [1] * 125) == 4
    stays_thin = (fills + [1] * 5) * 2 + fills
    assert layers_fed(stays_thin + [1] * 20) == 1
    assert layers_fed(stays_thin + [1] * 125) == 4
    fails_at_3 = stays_thin + [1] * 85 + fills
    assert layers_fed(fails_at_3 + [1] * 500) == 2
    assert layers_fed(fails_at_3 + [1] * round(25 * RETRY_S + 100)) == 4


def test_t50_leases_grow_for_a_lone_head_end_that_is_far_from_its_gateway(tmp_path, monkeypatch):
    with running(MESH, tmp_path, clean=False) as city:
        lengthen(city, monkeypatch, 0.3)
        city.wait(3)
        assert not dark(city)
        city.wait(15)  # At first the delay looks like a queue.
        assert layers_at(city, "c") >= 3
    assert not city.report.breach_counts
    assert "far" in [line.state for line in city.report.slow_lines]


def move_the_standby(city, monkeypatch, one_way_s):
    def far(deliver):
        return lambda head_end_index, *rest: city._agenda.after(
            one_way_s * head_end_index, partial(deliver, head_end_index, *rest)
        )

    for way in ("_arrive", "_hear"):
        monkeypatch.setattr(city.head_ends, way, far(getattr(city.head_ends, way)))


@pytest.mark.parametrize(("one_way_s", "shown"), [(0.24, []), (0.3, [(1, "g", "too far")])])
def test_t50_the_record_shows_a_standby_that_is_too_far_to_take_over(one_way_s, shown, tmp_path, monkeypatch):
    with running(MESH, tmp_path, head_ends=2, clean=False) as city:
        move_the_standby(city, monkeypatch, one_way_s)
        city.wait(5)
    assert [(line.head_end, line.gateway, line.state) for line in city.report.slow_lines] == shown


@pytest.mark.parametrize("head_ends", [1, 2])
def test_f24_no_other_failure_is_taken_for_a_slow_line(head_ends, tmp_path):
    with running(MESH, tmp_path, head_ends=head_ends, clean=False) as city:
        for who in ({"head_end": True}, {"relays": ["g"]}):
            for fault, remedy in (("kill", "restart"), ("pause", "resume")):
                city.do(fault, **who)
                city.wait(1)
                city.do(remedy, **who)
                city.wait(3)
        city.wait(8)
    assert not (tmp_path / "lines.jsonl").exists()


@pytest.mark.parametrize("one_way_s", [0.08, 0.11, 0.15, 0.24])
def test_t50_a_standby_that_is_far_from_the_arbiters_takes_over(one_way_s, tmp_path, monkeypatch):
    with running(MESH, tmp_path, head_ends=2) as city:
        move_the_standby(city, monkeypatch, one_way_s)
        city.wait(1)
        city.do("kill", head_end=True)
        city.wait(4)
        assert layers_at(city, "c") >= 3


@pytest.mark.parametrize(("round_trip", "answers"), [(52, True), (54, False)])
def test_t50_an_arbiter_whose_grants_come_too_late_to_use_does_not_count(round_trip, answers):
    """A head-end that stood on them would keep the arbiters from the other."""
    peer = Peer(Arbiters.of(MESH, 3))
    peer.hear_grant(Grant("gateway 0", 1, 7, 100, True, None), 100 + round_trip)
    assert bool(peer.gateways(103 + round_trip)) == answers
    assert not peer.gateways(115 + round_trip)


def test_a_line_is_not_thinned_for_a_delay_that_sending_less_does_not_shorten():
    """Bug F35."""
    wandering = [4] * 12 + [11] * 12 + [18] * 12
    assert layers_fed(wandering * 40) == layers_fed([4] * 9)


def test_f35_a_queue_is_still_seen_on_a_line_that_wanders():
    assert layers_fed(([4] * 12 + [18] * 12) * 40 + [*range(4, 32, 2)]) == 1


def test_f35_one_cut_is_not_taken_for_wander():
    assert layers_fed([1] * 9 + [30, 15] + [1] * 9 + [*range(1, 26, 2)]) == 1


def test_f15_the_stopgap_allows_for_a_slow_line(tmp_path, monkeypatch):
    with running(MESH, tmp_path, clean=False) as city:
        lengthen(city, monkeypatch, 0.3)
        city.wait(5)
        city.do("kill", controllers=["all"], head_end=True)
        city.do("restart", head_end=True)
        city.wait(3)
        assert (starved(city), city.rescuing) == ([], True)
        city.do("restart", controllers=["all"])
        city.wait(5)
        assert (dark(city), city.rescuing) == ([], False)
    assert city.report.breach_counts.keys() <= {"ragged-switch"}


def test_f15_a_lone_head_end_calls_an_epoch_settled_only_once_a_gateway_runs_it(tmp_path):
    """Or commits would forget a lease that a fallback rescue may still use."""
    with running(MESH, tmp_path) as city:
        commit = city.commits[max(city.commits)]
    station = Station(MESH, 7, 0)
    station.hear(Committed(commit, 7))
    for frames, epoch in ((range(200), 0), (range(200, 202), commit.plan.epoch)):
        for frame in frames:
            station.hear(Report(0, frame, [], epoch=epoch))
            station.hear(Heartbeat(0, 1, commit.plan.epoch))
            station.tick(frame, [])
        assert station.head_end.status.running_epoch == epoch


@contextmanager
def with_a_far_standby(directory, monkeypatch):
    """0.2 s of round trip. As on real machines, it also learns the time one trip late."""
    tick = PairedStation.tick
    with running(MESH, directory, head_ends=2, clean=False) as city:
        move_the_standby(city, monkeypatch, 0.1)
        behind = iter(range(1, 11))

        def tick_late(station, frame, pictures):
            if station._head_end_index and next(behind, None):
                return []
            return tick(station, frame - 10 * station._head_end_index, pictures)

        monkeypatch.setattr(PairedStation, "tick", tick_late)
        city.wait(3)
        yield city


def test_f36_a_far_standby_helps_when_the_active_ones_cable_is_cut(tmp_path, monkeypatch):
    with with_a_far_standby(tmp_path, monkeypatch) as city:
        cut_off_from = city.head_ends._world.cut_off_from
        monkeypatch.setattr(
            city.head_ends._world,
            "cut_off_from",
            lambda head_end_index: cut_off_from(head_end_index) if head_end_index else {"gateway 0"},
        )
        city.wait(6)
        assert not dark(city)
    assert longest_break_s(city.report) < 3


def test_f36_a_far_standby_is_handed_over_to(tmp_path, monkeypatch):
    with with_a_far_standby(tmp_path, monkeypatch) as city:
        city.do("hand_over")
        city.wait(3)
        assert (city.head_ends.active, dark(city)) == (1, [])


def test_f37_a_far_standby_lights_the_city_with_no_majority(tmp_path, monkeypatch):
    with with_a_far_standby(tmp_path, monkeypatch) as city:
        city.do("kill", controllers=[0, 1], head_end=True)
        city.wait(4)
        assert not dark(city)
    assert longest_break_s(city.report) < 3


def test_f37_leases_shrink_again_once_the_far_standby_is_gone(tmp_path, monkeypatch):
    with with_a_far_standby(tmp_path, monkeypatch) as city:
        long = city.commits[max(city.commits)].lease_frames
        city.do("kill", head_ends=["standby"])
        city.wait(3)
        assert city.commits[max(city.commits)].lease_frames < long


def test_f40_the_way_round_by_a_far_standby_is_not_taken_for_a_queue():
    station = PairedStation(MESH, 7, 100, 0, 3)
    for frame in range(100, 200):
        station._frame, cut = frame, frame >= 140
        word = Word(frame - 14, False, False, frozenset({"gateway 0"}), (), 0, False, None, None)
        station.hear(msgspec.structs.replace(word, answered={"gateway 0": frame - 28}))
        if cut:
            assert list(station._peer.forwards(frame, {GATEWAY: feed_of(frame)}))
        [(_, feed)] = station._lines.fit([(GATEWAY, feed_of(frame))])
        station.hear(Report(0, frame, [], feed_lag=15 if cut else 1))
    assert len(feed.packets) == 4


def test_f41_a_claim_that_comes_too_late_does_not_take_away_the_allowance_for_its_line():
    collector, lags = Collector(0, 4), set()
    for frame in range(100, 300, 4):
        collector.note_claim(Claim(1, 7, frame - (57 if frame % 24 == 0 else 28), stands=False), frame, 30)
        lags.add(collector.report(frame + 3, frame).claim_lag)
    assert lags == {28}


def claim_lags(lags):
    """What a gateway reports after each claim. None is a claim that does not come."""
    collector, reported = Collector(0, 4), []
    for place, lag in enumerate(lags):
        frame = 100 + 4 * place
        if lag is not None:
            collector.note_claim(Claim(1, 7, frame - lag, stands=False), frame, 30)
        reported.append(collector.report(frame, frame).claim_lag)
    return reported


def test_f41_the_allowance_outlasts_a_lull_and_the_silence_of_a_line_that_grows_longer():
    assert min(claim_lags([28] * 25 + [8] * 100 + [None] * 12 + [60] * 9)) == 28
    assert claim_lags([28] * 25 + [1] * 400)[-1] == 1


def test_f41_claims_that_a_cut_held_up_leave_no_allowance():
    assert claim_lags([1] * 25 + [*range(60, 0, -3), 1])[-1] == 1


@pytest.mark.parametrize("mbps", [20, 2])
def test_f42_the_base_layer_goes_round_a_cut_by_a_standby_on_a_thin_line(mbps, tmp_path, monkeypatch):
    with running(sketch("ga", "hb", gateways="gh"), tmp_path, head_ends=2, clean=False) as city:
        hear, free_s = city.head_ends._hear, 0

        def queue(head_end_index, station, message):
            nonlocal free_s
            now_s = city.frame * city.mesh.radio.frame_ms / 1000
            free_s = (
                max(free_s, now_s) + len(msgspec.msgpack.encode(message)) * 8 / mbps / 1e6 * head_end_index
            )
            city._agenda.after(
                (free_s - now_s) * head_end_index, partial(hear, head_end_index, station, message)
            )

        monkeypatch.setattr(city.head_ends, "_hear", queue)
        monkeypatch.setattr(
            city.head_ends._world,
            "cut_off_from",
            lambda head_end_index: () if head_end_index else {"gateway 0"},
        )
        city.wait(8)
    assert longest_break_s(city.report) < 3


def test_f43_spikes_that_no_lease_would_bear_do_not_hide_a_queue():
    assert layers_fed(([1] * 9 + [30, 15]) * 4 + [1] * 9 + [*range(1, 26, 2)]) == 1


def test_f35_a_line_whose_delay_wanders_widely_keeps_its_layers():
    assert layers_fed(([4] * 12 + [16] * 12 + [28] * 12) * 40) == 4


def test_f35_viewers_behind_such_a_line_lose_nothing_once_its_wander_is_known(tmp_path, monkeypatch):
    with running(MESH, tmp_path, clean=False) as city:
        deliver = city.head_ends._to_gateway

        def wandering(*what):
            city._agenda.after(0.04 + 0.3 * abs(city.frame % 200 - 100) / 100, partial(deliver, *what))

        monkeypatch.setattr(city.head_ends, "_to_gateway", wandering)
        city.wait(16)
        commits = len(city.commits)
        for _ in range(24):
            city.wait(0.25)
            assert layers_at(city, "c") >= 3
        assert len(city.commits) == commits


def test_f45_a_thin_line_settles_though_its_video_goes_round_by_the_standby(tmp_path, monkeypatch):
    """Only what the active one sends is cut, since on real machines the gateway's reports go round."""
    mesh = replace(sketch("ga", "hb", gateways="gh", asks=5), layers=DEFAULT_LAYERS)
    with running(mesh, tmp_path, head_ends=2, clean=False) as city:
        arrive = city.head_ends._arrive

        def cut(head_end_index, to, message):
            if head_end_index or to != "gateway 0":
                arrive(head_end_index, "gateway 2" if (head_end_index, to) == (0, GATEWAY) else to, message)

        monkeypatch.setattr(city.head_ends, "_arrive", cut)
        city.wait(4)
        throttle(city, monkeypatch, 3)
        city.wait(14)
        for _ in range(16):
            city.wait(0.5)
            assert (city.head_ends.active, layers_at(city, "a")) == (0, 3)


def test_f41_a_standby_whose_delay_wanders_widely_causes_few_commits(tmp_path, monkeypatch):
    def wandering(deliver):
        def send(head_end_index, *rest):
            one_way_s = 0.075 + 0.225 * abs(city.frame % 400 - 200) / 200
            city._agenda.after(one_way_s * head_end_index, partial(deliver, head_end_index, *rest))

        return send

    with running(MESH, tmp_path, head_ends=2, clean=False) as city:
        for way in ("_arrive", "_hear"):
            monkeypatch.setattr(city.head_ends, way, wandering(getattr(city.head_ends, way)))
        city.wait(20)
    assert city.report.epochs <= 8
