"""Backhaul, on forged records. Here r3 has no radio, and hangs from r2 by a link that takes 2 frames."""

import json
import shutil
from dataclasses import dataclass, replace

import pytest

from lanterncast.model.backhaul import Backhaul
from lanterncast.model.errors import UserError
from lanterncast.model.resolving import resolve
from lanterncast.model.scenario import parse_event
from lanterncast.model.world import World
from lanterncast.record.tables import TableWriter
from lanterncast.tools.audit import run_audit, tables
from tests.audit.stage import END, FIRST_PLAN, Stage, revised

LINK = [["r2", "r3"]]
PLAN = revised(FIRST_PLAN, 1, r2={"slots": (), "backhaul": ((3, 2),)}, r3={"turns": ()})


@dataclass
class Across:
    frame: int
    relay: int
    to: int
    epoch: int = 1
    layer: int = 0
    seq: int = -1
    bytes: int = 40
    lost: bool = False


class Wired(Stage):
    """It is played already. Spoil `across` as the other tables."""

    def __init__(self, directory, mbps=2):
        super().__init__(directory)
        self.play()
        links = tuple(ends for ends in self.mesh.links if ends != (2, 3))
        self.mesh = replace(self.mesh, links=links, backhaul=(Backhaul((2, 3), mbps, delay_ms=20),))
        self.commits, self.world = [(0, PLAN)], World(self.mesh)
        video = [p for p in self.sent if p.relay == 2 and p.layer]
        self.sent = [p for p in self.sent if p.relay < 2 or p.relay > 3 or (p.relay, p.layer) == (2, 0)]
        self.across = [Across(p.frame, 2, 3, 1, p.layer, p.seq, 540) for p in video]
        self.across += [Across(frame, 3, 2) for frame in range(END)]
        self.served = [(8 if relay == 3 else frame, relay, layers) for frame, relay, layers in self.served]

    def do(self, frame, do, **fields):
        event = parse_event({"at": 0, "do": do, **fields}, self.mesh, 3, "test")
        self.world.apply(action := resolve(self.world, event))
        self.actions.append((frame, action))

    def row(self, frame, relay=2, layer=1):
        return next(row for row in self.across if (row.frame, row.relay, row.layer) == (frame, relay, layer))

    def lose(self, start, end):
        for row in self.across:
            row.lost |= start <= row.frame < end

    def write(self):
        table = TableWriter(super().write(), "backhaul")
        table.add(tuple(vars(row).values()) for row in sorted(self.across, key=lambda row: row.frame))
        table.close()
        return self.directory


@pytest.fixture
def wired(tmp_path):
    return Wired(tmp_path / "record")


@pytest.mark.parametrize("window_frames", [1000, 7])
def test_an_honest_record_keeps_every_promise(wired, monkeypatch, window_frames):
    monkeypatch.setattr(tables, "WINDOW_FRAMES", window_frames)
    report = wired.audit()
    assert report.all_kept and not report.dark and report.worst_served_mbps == 2
    assert report.transmissions == len(wired.sent) + len(wired.across)
    assert report.delay_ms_max == 70  # 4 frames to send a picture, 1 to cross, and 2 of delay


def test_a_mesh_with_no_radio_at_all_is_judged(wired):
    backhaul = (*wired.mesh.backhaul, Backhaul((0, 2), 2))
    wired.mesh = replace(wired.mesh, links=(), backhaul=backhaul, access_points=wired.mesh.access_points[1:3])
    idle = {f"r{relay}": {"parent": None, "slots": (), "turns": ()} for relay in (0, 1, 4, 5)}
    idle["r0"]["backhaul"] = ((2, 2),)
    wired.commits, wired.sent = [(0, revised(PLAN, 1, r2={"parent": 0, "turns": ()}, **idle))], []
    video = [row for row in wired.across if row.layer]
    wired.across += [replace(row, relay=0, to=2) for row in video]
    for row in video:
        row.frame += 1
    wired.served = [(6, 2, 2), (9, 3, 2)]
    assert wired.audit().all_kept


def test_served_video_that_the_link_lost(wired):
    wired.row(710).lost = True
    report = wired.audit()
    assert report.breach_counts == {"served-unheard-video": 1} and report.dark[0].ap == "ap3"


@pytest.mark.parametrize("do", ["cut", "kill"])
def test_nothing_is_heard_over_a_cut_link_or_by_a_dead_end_whatever_the_rows_say(wired, do):
    named = {"backhaul": LINK} if do == "cut" else {"relays": ["r3"]}
    wired.do(710, do, **named)
    wired.do(720, "mend" if do == "cut" else "restart", **named)
    wired.serve([3], (724, 2))
    assert wired.audit().breach_counts == {"served-unheard-video": 1}


@pytest.mark.parametrize("window_frames", [1000, 701])
@pytest.mark.parametrize(("frame", "counts"), [(702, {"sent-unheard-video": 1}), (703, {})])
def test_a_packet_cannot_be_sent_on_before_the_delay_is_over(
    wired, monkeypatch, window_frames, frame, counts
):
    monkeypatch.setattr(tables, "WINDOW_FRAMES", window_frames)
    wired.commits = [(0, revised(PLAN, 1, r3={"backhaul": ((2, 1),)}))]
    wired.across.append(Across(frame, 3, 2, layer=1, seq=700))
    assert wired.audit().breach_counts == counts


def test_video_that_its_sender_never_heard(wired):
    wired.row(700).seq = 701
    wired.across.append(replace(wired.row(701), seq=700))
    assert wired.audit().breach_counts == {"sent-unheard-video": 1}


@pytest.mark.parametrize(("relay", "to", "layer"), [(2, 3, 3), (3, 2, 1), (2, 3, 0)])
def test_a_layer_that_the_plan_does_not_give_the_link(wired, relay, to, layer):
    wired.across.append(Across(700, relay, to, layer=layer, seq=600))
    assert wired.audit().breach_counts["backhaul-not-given"] == 1


@pytest.mark.parametrize(("more", "is_lost", "over"), [(3, False, 0), (4, False, 1), (9, True, 0)])
def test_a_link_carries_its_capacity_and_one_more_packet(wired, more, is_lost, over):
    wired.across += [replace(wired.row(700), lost=is_lost) for _ in range(more)]  # 2,500 bytes a frame
    assert wired.audit().breach_counts.get("backhaul-over-capacity", 0) == over


def test_a_little_too_much_in_every_frame_adds_up(tmp_path):
    wired = Wired(tmp_path / "record", mbps=1.25)
    wired.across += [replace(wired.row(frame)) for frame in range(700, 720)]
    assert wired.audit().breach_counts == {"backhaul-over-capacity": 2}


def test_a_throttled_link_carries_less_until_that_ends(wired):
    wired.do(700, "throttle", backhaul=LINK, mbps=0.8)
    wired.do(800, "throttle", backhaul=LINK)
    report = wired.audit()
    assert report.breach_counts.keys() == {"backhaul-over-capacity"} and report.repairs[0].kind == "throttle"
    assert all(700 <= breach.frame < 800 for breach in report.breaches)


@pytest.mark.parametrize(
    ("row", "clause"),
    [
        (Across(700, 1, 3), "impossible-row"),
        (Across(700, 2, 9), "impossible-row"),
        (Across(700, 3, 2, bytes=-500), "impossible-row"),
        (Across(700, 3, 2, bytes=541), "oversize-packet"),
    ],
)
def test_a_row_that_cannot_be(wired, row, clause):
    wired.across.append(row)
    assert wired.audit().breach_counts == {clause: 1}


def test_an_epoch_that_was_never_committed(wired):
    wired.row(END - 1, relay=3, layer=0).epoch = 2
    assert wired.audit().breach_counts["uncommitted-epoch"] == 1


def switch(wired, plan, **frames):
    """Everybody runs the plan from frame 550, but for these relays."""
    wired.commits.append((500, plan))
    for row in (*wired.sent, *wired.across):
        row.epoch = 2 if row.frame >= frames.get(f"r{row.relay}", 550) else 1


def test_one_epoch_in_a_frame_over_both_kinds_of_link(wired):
    switch(wired, revised(PLAN, 2))
    wired.row(550).epoch = wired.row(550, layer=2).epoch = 1  # Its turn in that frame had epoch 2.
    assert {"two-epochs-in-a-frame", "relay-epoch-falls"} <= wired.audit().breach_counts.keys()


@pytest.mark.parametrize("rate", [0, 0.1])
def test_a_relay_with_no_radio_may_switch_late_only_if_its_link_lost(wired, rate):
    wired.mesh = replace(wired.mesh, backhaul=(Backhaul((2, 3), 2, rate, rate, 20),))
    wired.row(549, relay=3, layer=0).lost = True
    switch(wired, revised(PLAN, 2), r3=552)
    assert wired.audit().breach_counts == ({} if rate else {"ragged-switch": 2})


def test_a_plan_that_sends_more_on_backhaul_than_it_receives(wired):
    wired.commits.append((900, revised(PLAN, 2, r2={"backhaul": ((3, 3),)})))
    assert wired.audit().breach_counts == {"plan-rises": 1}


def test_a_running_row_that_sends_more_on_backhaul_than_its_parents_sends_it(wired):
    switch(wired, revised(PLAN, 2, r1={"slots": ((1,),)}, r2={"backhaul": ((3, 1),)}), r2=END)
    assert "running-rows-rise" in wired.audit().breach_counts


def test_video_from_a_drained_relay(wired):
    wired.do(700, "drain", relays=["r2"])
    assert wired.audit().breach_counts["video-while-drained"] == 2 * (END - 1000)


@pytest.mark.parametrize(
    ("event", "why"),
    [
        ({"do": "cut"}, "cut off"),
        ({"do": "loss", "rate": 0.7}, "lossy"),
        ({"do": "throttle", "mbps": 0.7}, "lossy"),
        ({"do": "loss", "rate": 0.2}, "outage"),
        ({"do": "throttle", "mbps": 0.8}, "outage"),
    ],
)
def test_darkness_is_an_outage_only_while_the_link_is_usable(wired, event, why):
    wired.do(700, **event, backhaul=LINK)
    wired.lose(700, END)
    wired.serve([3], (700, 0))
    report = wired.audit()
    assert report.breach_counts == ({"outage": 1} if why == "outage" else {})
    assert [(each.frame, each.dark_ap_s_by_reason) for each in report.failures] == [(700, {why: 9})]


def test_loss_on_every_link_leaves_backhaul_alone(wired):
    wired.do(700, "loss", rate=0.3, links=[["r4", "r5"]])
    wired.do(700, "loss", rate=0.1)
    wired.lose(700, END)
    wired.serve([3], (700, 0))
    assert wired.audit().breach_counts == {"outage": 1}


@pytest.mark.parametrize(("burst_ms", "counts"), [(500, {}), (0, {"outage": 1})])
def test_a_link_that_bursts_block_counts_as_cut(wired, burst_ms, counts):
    wired.do(600, "loss", rate=0.1, burst_ms=burst_ms, backhaul=LINK)
    wired.lose(700, 1100)
    wired.serve([3], (700, 0), (1108, 2))
    assert wired.audit().breach_counts == counts


@pytest.mark.parametrize(("mbps", "verdict"), [(2, "broken"), (1.3, "not judged")])
def test_an_unmet_guarantee_is_a_breach_if_the_link_surely_has_room(tmp_path, mbps, verdict):
    wired = Wired(tmp_path / "record", mbps)
    wired.commits = [(0, revised(PLAN, 1, r2={"backhaul": ((3, 1),)}))]
    wired.across = [row for row in wired.across if row.layer < 2]
    wired.served = [(frame, relay, 1 if relay == 3 else layers) for frame, relay, layers in wired.served]
    wired.do(200, "guarantee", ap="ap3", least_mbps=1.2)
    assert wired.audit().verdicts == dict.fromkeys((1, 2, 3, 4, -1), "kept") | {0: verdict}


def test_a_record_that_has_lost_the_table_is_not_judged(wired):
    record = wired.write()
    (record / "whole/air-1.json").write_text(json.dumps({"backhaul/0": {"frame": END - 1}}))
    shutil.rmtree(record / "backhaul")
    with pytest.raises(UserError, match="backhaul/ are missing"):
        run_audit(record)
