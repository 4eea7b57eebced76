"""Each of the checker's allowances covers its last frame, and not one more (W3)."""

import copy

import numpy as np
import pytest

from tests.outside.figures import check_figures, recompute
from tests.outside.hearing import Hearing
from tests.outside.plants import bursts_spare_a_packet_in_their_midst
from tests.outside.record import NEVER, World
from tests.outside.repairs import check_repairs
from tests.outside.ring import GATE, B, befall, clauses_of, keep_rows, say_served, silence_video
from tests.outside.service import Service

INTERVAL_FRAMES = 4


def serves_too_long(sound, coded_back, claim_frames):
    """Video stops in frame 400. Relay b solved a packet some frames before, and claims its last picture."""
    record = copy.deepcopy(sound)
    silence_video(record, 400, record.frames)
    keep_rows(record.served, record.served["frame"] < 300)
    sent = record.sent
    seq = sent["seq"][(sent["layer"] == 1) & (sent["frame"] <= 400 - coded_back)].max()
    same = (sent["layer"] == 1) & (sent["seq"] == seq) & (sent["relay"] != GATE)
    sent["seq_from"][same] = seq
    world = World(record)
    hearing = Hearing(record, world)
    last_made = hearing.made[hearing.ready[B, 0] < NEVER].max()
    say_served(record, B, (350, 1), (last_made + claim_frames, 0))
    breaches = Service(record, world, hearing).breaches()
    return any(b.clause == "3 serves-what-it-heard" and b.detail.startswith("b ") for b in breaches)


def test_a_relay_that_has_just_decoded_may_date_a_break_1_s_after_the_encoder(undelayed):
    assert not serves_too_long(undelayed, 90, 100 + INTERVAL_FRAMES)
    assert serves_too_long(undelayed, 90, 100 + INTERVAL_FRAMES + 1)


def test_a_packet_that_was_decoded_over_1_s_ago_is_no_excuse(undelayed):
    assert serves_too_long(undelayed, 110, 100 + INTERVAL_FRAMES)


@pytest.mark.parametrize("breaks", [0, 1, 2])
@pytest.mark.parametrize("frames_more", [0, 1])
def test_each_break_at_a_gateway_may_hide_a_tenth_of_a_second_of_darkness(sound, breaks, frames_more):
    record = copy.deepcopy(sound)
    for number in range(breaks):
        for relay in (GATE, B):
            say_served(record, relay, (300 + 200 * number, 0), (400 + 200 * number, 2))
    world = World(record)
    hearing = Hearing(record, world)
    service = Service(record, world, hearing)
    figures = recompute(record, world, hearing, service)
    record.report["dark_ap_s"] = float(figures["dark_ap_s"]) - (10 * breaks + 1 + frames_more) / 100
    clauses = {breach.clause for breach in check_figures(record, world, service, figures)}
    assert ("report dark_ap_s" in clauses) == bool(frames_more)


@pytest.mark.parametrize(("picture", "allowed"), [(-1, False), (0, True), (1, False)])
def test_a_new_head_end_may_encode_whole_layers_only_until_it_is_on_the_air(sound, picture, allowed):
    """Its first picture goes on the air in the frame in which its second is made."""
    record = copy.deepcopy(sound)
    made = np.unique(record.pictures["frame"])
    first = np.searchsorted(made, 400)
    befall(
        record, *({"frame": int(made[first]), "do": verb, "head_end": True} for verb in ("kill", "restart"))
    )
    for plan in record.plans.values():
        plan["ladder"] = [1, 1]
    its_own = record.pictures["first_seq"][
        (record.pictures["layer"] == 1) & (record.pictures["frame"] >= 400)
    ]
    sent = record.sent
    its_video = (sent["layer"] == 1) & (sent["seq"] >= its_own.min())
    early = its_video & (sent["frame"] <= max(made[first + 1], sent["frame"][its_video].min()))
    sent["frame"][early] = made[first + 1]
    record.pictures["slots"][record.pictures["frame"] != made[first + picture]] = 1
    assert ("ladder encoder-follows" not in clauses_of(record)) == allowed


@pytest.mark.parametrize(
    ("loss", "first", "allowed"), [(0.05, 500, True), (0.05, 501, False), (0, 500, False)]
)
def test_a_link_that_is_lossy_from_launch_is_a_failure_for_5_s(sound, loss, first, allowed):
    record = copy.deepcopy(sound)
    record.launch_way_loss[:, 0] = loss
    world = World(record)
    service = Service(record, world, Hearing(record, world))
    service.unasked_switches = lambda spot: first + record.delay + 20 * np.arange(5)
    assert any(breach.clause.startswith("steady-quality") for breach in service.breaches()) != allowed


def blocked_frames(sound, frames, burst_ms=300, spared=None, silent=None):
    """From frame 300, the link between the gateway and relay a loses everything, but in frame `spared`."""
    record = copy.deepcopy(sound)
    befall(record, {"frame": 0, "do": "loss", "rate": 0.2, "burst_ms": burst_ms, "links": [["gate", "a"]]})
    sent = record.sent
    keep_rows(sent, ~np.isin(sent["frame"], silent or ()))
    rows = (sent["relay"] <= 1) & (sent["frame"] >= 300) & (sent["frame"] < 300 + frames)
    rows &= sent["frame"] != spared
    sender = sent["relay"][rows]
    record.lost = {name: sent[name][rows] for name in ("frame", "slot")} | {
        "sender": sender,
        "relay": 1 - sender,
    }
    return (~World(record).usable).sum()


def test_only_bursts_that_are_seen_to_block_a_link_for_over_1_s_count_as_a_cut(sound):
    assert blocked_frames(sound, 110) in range(107, 111)
    assert blocked_frames(sound, 100) == 0
    assert blocked_frames(sound, 110, burst_ms=0) == 0
    assert blocked_frames(sound, 110, silent=range(340, 371)) == 0
    gateway_sends = sound.sent["frame"][(sound.sent["relay"] == GATE) & (sound.sent["frame"] >= 350)]
    assert blocked_frames(sound, 110, spared=gateway_sends.min()) == 0


@pytest.mark.parametrize(
    ("link", "owner", "allowed"),
    [("ab", 300, True), ("ab", 305, False), ("cd", 305, True), ("cd", 10, False)],
)
def test_a_neighbouring_failure_may_own_an_outage_unless_this_one_caused_it(sound, link, owner, allowed):
    """Only relay a feeds relay b. A link is cut, and then a controller dies."""
    record = copy.deepcopy(sound)
    for plan in record.plans.values():
        for name in "cd":
            plan["relays"][name]["slots"] = []
        plan["relays"]["a"]["slots"] = [[0]]
    record.events = [
        {"frame": 300, "do": "cut", "links": [list(link)]},
        {"frame": 305, "do": "kill", "controllers": [2]},
    ]
    record.report["repairs"] = [{"frame": 300, "outage_s": 0}]
    record.report["other_failures"] = [{"frame": owner, "outage_s": 1}]
    world = World(record)
    dark = np.zeros_like(world.live)
    dark[B, 312 + record.delay : 412 + record.delay] = True
    assert (not list(check_repairs(record, world, dark, 0.1))) == allowed


@pytest.mark.parametrize(("start", "allowed"), [(400, True), (399, False)])
def test_a_relay_that_is_stopped_while_it_waits_for_a_picture_blames_no_earlier_failure(
    sound, start, allowed
):
    record = copy.deepcopy(sound)
    record.events = [
        {"frame": 300, "do": "cut", "links": [["c", "d"]]},
        {"frame": 500, "do": "pause", "relays": ["b"]},
    ]
    record.report["repairs"] = [{"frame": frame, "outage_s": 0} for frame in (300, 500)]
    world = World(record)
    dark = np.zeros_like(world.live)
    dark[B, start:] = True
    assert (not list(check_repairs(record, world, dark, 0.1))) == allowed


def test_the_checker_works_out_the_base_only_and_frozen_shares_for_itself(sound):
    record = copy.deepcopy(sound)
    record.last = record.first + 799  # before the kill
    say_served(
        record, B, *((record.first + after, layers) for after, layers in ((100, 1), (300, 0), (400, 2)))
    )
    world = World(record)
    hearing = Hearing(record, world)
    service = Service(record, world, hearing)
    figures = recompute(record, world, hearing, service)
    before = (service.layers[:, record.first : record.first + 100] < 2).sum()
    assert figures["base_only_share"] == pytest.approx((300 + before) / (5 * 800))
    assert figures["frozen_share_p99"] == pytest.approx(100 / 800)
    clauses = {breach.clause for breach in check_figures(record, world, service, figures)}
    assert {"report base_only_share", "report frozen_share_p99"} <= clauses


@pytest.mark.parametrize("frames_later", [1, 2])
@pytest.mark.parametrize("fault", [{"do": "kill", "relays": ["a"]}, {"do": "cut", "links": [["gate", "a"]]}])
def test_w2036_a_burst_may_seem_to_spare_only_a_packet_of_the_frame_before_a_fault(
    sound, fault, frames_later
):
    """A burst of 20 frames takes the gateway's packets of frames 100 to 104, and the next are heard."""
    record = copy.deepcopy(sound)
    bursts_spare_a_packet_in_their_midst(record)
    keep_rows(record.lost, record.lost["frame"] < 105)
    befall(record, {"frame": 105 + frames_later, **fault})
    found = [
        each.detail for each in Hearing(record, World(record)).breaches() if each.clause == "model bursts"
    ]
    assert any("shorter" in detail for detail in found) == (frames_later > 1)
