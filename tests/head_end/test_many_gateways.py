"""T2056: where gateways are many, each is fed, woken and heard only every few frames."""

from collections import Counter

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from lanterncast.model.mesh import Radio
from lanterncast.model.plan import Plan
from lanterncast.model.row import Row
from lanterncast.nodes.head_end.bundling import Bundling
from lanterncast.nodes.relay.collector import REPLAY_FRAMES, Collector
from lanterncast.nodes.relay.feed_timing import FeedTiming
from lanterncast.nodes.relay.relay import Relay
from lanterncast.protocol.mac.radio import FLOOD_HEAD
from lanterncast.protocol.messages import cadence
from lanterncast.protocol.messages.cable import AskFact, Feed, Stamp
from lanterncast.protocol.messages.cadence import feed_frames_among
from tests.head_end.wires import Wires
from tests.messages.pages import announced, page_of, take
from tests.simulation.stories import running, sketch
from tests.simulation.test_known_breaches import KnownBreachError, open_bug
from tests.simulation.watching import dark, layers_at, longest_break_s

CITY = sketch("gabch", "hdek", "kfg", gateways="ghk")


@pytest.fixture
def crowded(monkeypatch):
    """Three gateways then count as many."""
    monkeypatch.setattr(cadence, "FEEDS_A_FRAME", 0.1)


def feed_of(frame, every_frames=1):
    return Feed(
        Stamp(1, 0, frame + 30, 0), (b"%d" % frame,), [(1, frame, b"v")], 7, frame, every_frames=every_frames
    )


def count_feeds(city, monkeypatch):
    feeds, deliver = Counter(), city.head_ends._to_gateway

    def counted(gateway, message):
        feeds[gateway] += isinstance(message, Feed)
        deliver(gateway, message)

    monkeypatch.setattr(city.head_ends, "_to_gateway", counted)
    return feeds


def test_t2056_a_gateway_among_many_costs_a_quarter_of_the_feeds_and_wakes(crowded, tmp_path, monkeypatch):
    wakes, reports, take_report = Counter(), Counter(), Relay.take_report

    def counted(relay):
        wakes[relay.config.index] += 1
        reports[relay.config.index] += bool(report := take_report(relay))
        return report

    with running(CITY, tmp_path) as city:
        city.wait(3)
        feeds = count_feeds(city, monkeypatch)
        monkeypatch.setattr(Relay, "take_report", counted)
        city.wait(4)
        assert all(layers_at(city, name) >= 3 for name in "abcdef")
        for gateway in CITY.gateways:
            assert feeds[gateway] == 100 and wakes[gateway] < 130 and reports[gateway] < 45


def test_t2056_one_that_passes_nothing_on_lets_its_feeds_wait_and_takes_over_in_time(
    crowded, tmp_path, monkeypatch
):
    mesh, wakes, take_report = sketch("gab", "ha", "gh", gateways="gh"), Counter(), Relay.take_report
    rows = [Row(None, ((0,),)), Row(0, ((3,),)), Row(1), Row(None)]
    plan = Plan(1, 12, tuple(replace(row, turns=((relay, 119),)) for relay, row in enumerate(rows)))
    with running(mesh, tmp_path, first_plan=plan, reserve=False) as city:
        city.wait(3)
        idle = next(gateway for gateway in mesh.gateways if not city.relay(gateway)._streams.kept)
        monkeypatch.setattr(
            Relay, "take_report", lambda relay: (wakes.update([relay.config.index]), take_report(relay))[1]
        )
        city.wait(3)
        assert wakes[idle] < 40 and layers_at(city, mesh.relays[idle].id) >= 3
        city.do("kill", relays=[mesh.relays[relay].id for relay in mesh.gateways if relay != idle])
        city.wait(5)
        assert layers_at(city, "b") >= 3
    assert longest_break_s(city.report) < 1.5


@pytest.mark.parametrize(
    "who", [{"relays": ["h"]}, {"head_end": True}, {"head_end": True, "controllers": ["all"]}]
)
@pytest.mark.parametrize("head_ends", [1, 2])
def test_many_gateways_keep_the_promises_through_a_loss(who, head_ends, crowded, tmp_path, monkeypatch):
    with running(CITY, tmp_path, head_ends=head_ends) as city:
        city.do("kill", **who)
        city.wait(0.3)
        city.do("restart", **{key: value for key, value in who.items() if key != "controllers"})
        city.wait(5)
        feeds = count_feeds(city, monkeypatch)
        city.wait(1)
        assert not dark(city) and set(feeds.values()) == {25}
    assert longest_break_s(city.report) < 3


def test_a_hand_over_loses_nothing_that_waits_for_the_next_feed(crowded, tmp_path):
    with running(CITY, tmp_path, head_ends=2) as city:
        city.do("hand_over")
        city.wait(4)
        assert city.head_ends.active == 1
    assert not city.report.dark_ap_s and not city.report.unasked_switches_per_min_max


def test_only_a_thin_line_is_fed_in_every_frame(crowded, tmp_path, monkeypatch):
    with running(CITY, tmp_path, clean=False) as city:
        Wires(city, monkeypatch).play((2.4, 8))
        feeds = count_feeds(city, monkeypatch)
        city.wait(1)
        assert [feeds[gateway] for gateway in CITY.gateways] == [100, 25, 25]
    assert not city.report.breach_counts


def test_feeds_are_bundled_only_among_many_gateways_and_never_for_over_40_ms():
    assert [feed_frames_among(count, Radio()) for count in (1, 16, 17, 48, 49, 400)] == [1, 1, 2, 3, 4, 4]
    assert [feed_frames_among(400, Radio(frame_ms=ms)) for ms in (5, 20, 50)] == [4, 2, 1]


def test_a_bundle_has_all_since_the_last_and_a_single_feed_is_as_in_the_first_format():
    bundling = Bundling()
    assert "e" not in msgpack.decode(msgpack.encode(bundling.add(feed_of(7))))
    bundling.every_frames = 4
    bundles = [bundle for frame in range(8, 17) if (bundle := bundling.add(feed_of(frame)))]
    assert [(bundle.frame, bundle.stamp.horizon) for bundle in bundles] == [(8, 38), (12, 42), (16, 46)]
    assert [packet[1] for bundle in bundles for packet in bundle.packets] == list(range(8, 17))
    assert [int(chunk) for bundle in bundles for chunk in bundle.chunks] == list(range(8, 17))


@pytest.mark.parametrize(("before", "after"), [(1, 2), (2, 1), (1, 30), (30, 2)])
def test_a_gateway_soon_wakes_just_after_its_feeds_again_once_their_lag_has_changed(before, after):
    timing, frame, sent, waits, wakes = FeedTiming(), 0, 0, [], 0
    while frame < 3000:
        while (came := sent + (before if sent < 400 else after)) <= frame:
            timing.note(feed_of(sent, 4), frame)
            waits.append(frame - came)
            sent += 4
        frame, wakes = frame + timing.nap_frames(frame), wakes + 1
    assert max(waits[-200:]) == 0 and wakes < 850


def test_a_gateway_with_no_head_end_naps_and_still_moves_its_pulse_on():
    timing = FeedTiming()
    timing.note(feed_of(100, 4), 101)
    assert timing.nap_frames(201) == 4 and 190 < timing.pulse(201, 202) <= 202


def test_old_facts_are_replayed_slowly_except_for_a_node_that_has_just_connected():
    collector = Collector(0, 5)
    collector._known = {(origin, 0, 0): AskFact(origin, 1, (1,), 1) for origin in range(200)}
    collector.note_feed(feed_of(0, 4), 0, 0)

    def replayed(first):
        reports = (collector.report(frame, frame) for frame in range(first, first + REPLAY_FRAMES + 24, 4))
        return len({fact.origin for report in reports if report for fact in report.facts})

    assert replayed(4) < 80
    collector.replay_soon()
    assert replayed(128) == 200


def test_t2056_gateways_that_boot_together_are_sent_the_table_once():
    line = sketch(names := "".join(chr(0x100 + relay) for relay in range(200)), gateways=names[::4])
    wards = tuple(relay // 4 for relay in range(200))
    rows = tuple(Row(None, ((relay % 100,),), ((0, 119),)) for relay in range(200))
    dispatch = announced(line, wards, Plan(1, 1, rows), Plan(3, 1, rows))
    dispatch.take()
    for gateway in line.gateways:
        dispatch.answer(30, gateway, wards[gateway], 0)
    pieces, tables = dispatch.take(), [page_of(line, gateway, wards[gateway]) for gateway in line.gateways]
    assert len({piece[FLOOD_HEAD.size :] for piece in pieces}) == len(pieces)
    for table in tables:
        take(table, pieces)
    assert {table.whole_epoch for table in tables} == {3}


@open_bug("T2056", strict=True)
def test_t2056_the_gateways_that_send_do_not_all_wake_in_one_frame(crowded, tmp_path, monkeypatch):
    """With hundreds, the air waits for that frame's orders."""
    wakes, take_report = Counter(), Relay.take_report
    with running(sketch("ga", "hb", "kc", "md", gateways="ghkm"), tmp_path) as city:
        city.wait(1)
        monkeypatch.setattr(
            Relay, "take_report", lambda relay: (wakes.update([city.frame]), take_report(relay))[1]
        )
        city.wait(1)
    if (most := max(wakes.values())) > 2:
        raise KnownBreachError(f"{most} of 4 gateways woke in one frame")


def test_f2623_a_feed_that_is_lost_just_as_the_cadence_shortens_is_reported():
    collector = Collector(0, 5, 250)
    for frame, every_frames in ((96, 4), (100, 4), (102, 1)):
        collector.note_feed(feed_of(frame, every_frames), frame, 0)
    assert collector.report(103, 103).intake.gaps == ((100, 102),)
