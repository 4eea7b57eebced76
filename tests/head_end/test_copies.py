"""Y6: a successor goes on from its copy of the base layer, and only when that has all that can have left."""

import random
from functools import partial

import pandas as pd
import pytest
from msgspec import UNSET, msgpack
from msgspec.structs import replace

from benchmarks.takeovers import Freezes
from lanterncast.nodes.head_end.copies import Copies
from lanterncast.nodes.head_end.paired_station import PairedStation
from lanterncast.protocol.messages.cable import HEAD_END, Claim, Grant, Word
from lanterncast.protocol.messages.copies import Copy, Mark
from lanterncast.protocol.messages.formats import FIRST
from lanterncast.protocol.messages.signing import signed
from lanterncast.video.encoding.synthetic import SyntheticSource
from lanterncast.video.stream.packets import Packetizer
from lanterncast.video.stream.picture import tick_at
from tests.simulation.stories import running, sketch
from tests.simulation.watching import play_out

MESH, KEY = sketch("gab"), b"k" * 32


def aired(seed, frames, loss=0):
    """Returns the standby's copies, the last mark that was approved, and the base packets that have left."""
    chance, source = random.Random(seed), SyntheticSource(MESH.radio, MESH.layers, 0, seed)
    packetizer, active, standby = (
        Packetizer(MESH.radio, MESH.layers, 0),
        Copies(MESH.radio),
        Copies(MESH.radio),
    )
    active.begin_tenure(0, None)
    left, packetizer.approved_picture = {}, -1
    for frame in range(frames):
        for picture in source.pictures(frame):
            packetizer.add(picture)
            active.note_picture(packetizer, MESH.whole_ladder, b"")
        left |= {seq: payload for layer, seq, payload in packetizer.take(frame) if layer == 1}
        active.note_frame(packetizer)
        if chance.random() < 0.3:
            for copy in active.take_unsent():
                if chance.random() >= loss:
                    standby.hear(copy)
            packetizer.approved_picture = active.mark.picture
    assert all(row.picture <= packetizer.approved_picture for row in packetizer.rows)
    return standby, Mark(0, packetizer.approved_picture), left


@pytest.mark.parametrize("loss", [0, 0.3])
def test_y6_no_number_names_two_packets(loss):
    resent = refused = 0
    for seed in range(60):
        standby, mark, left = aired(seed, frames := 50 + 3 * seed, loss)
        if copy := standby.begin_tenure(frames + 30, mark):
            packets = dict(enumerate(copy.payloads, copy.rows[0].first_seq))
            assert max(left) <= max(packets) == copy.rows[-1].last_seq
            assert all(left.get(seq, payload) == payload for seq, payload in packets.items())
            assert loss or min(packets) <= max(left) + 1
            resent += len(packets.keys() & left)
        refused += not copy
    assert resent and bool(refused) == bool(loss)


def test_y6_a_copy_is_of_no_use_without_a_mark_or_after_another_tenure_or_when_it_is_old():
    def goes_on(frame, other):
        standby, mark, _ = aired(1, 100)
        return standby.begin_tenure(frame, other(mark)) is not None

    assert goes_on(130, lambda mark: mark)
    assert not goes_on(130, lambda mark: None)
    assert not goes_on(130, lambda mark: replace(mark, tenure_frame=110))
    assert not goes_on(400, lambda mark: mark)


def test_y6_a_standby_holds_only_a_copy_that_the_other_has_signed():
    copy = aired(1, 100)[0].fresh(100)
    for key, is_held in (KEY, True), (b"x" * 32, False), (None, False):
        station = PairedStation(MESH, 7, 0, head_end_index=1, controllers=3, plan_key=KEY)
        station.hear(signed(copy, key))
        assert bool(station._copies.fresh(100)) == is_held


@pytest.mark.parametrize(("way", "loss"), [("kill", 0), ("pause", 0), ("isolate", 0), ("kill", 0.15)])
def test_y6_a_takeover_costs_viewers_no_base_picture(tmp_path, way, loss):
    with running(MESH, tmp_path, head_ends=2) as city:
        city.do("loss", rate=loss)
        city.wait(3)
        watch = Freezes(city)
        city.do(way, head_end=True)
        city.wait(1)
        play_out(city)
    assert city.report.dark_ap_s == 0 and watch.take_longest_s() < 0.4


def test_y6_a_standby_that_has_missed_pictures_numbers_afresh(tmp_path, monkeypatch):
    with running(MESH, tmp_path, head_ends=2) as city:
        monkeypatch.setattr(city.head_ends[1]._copies, "hear", lambda copy: None)
        city.wait(0.2)
        city.do("kill", head_end=True)
        city.wait(0.25)
        monkeypatch.undo()
        city.wait(1)
        play_out(city)
    assert city.head_ends[1].head_end and 0 < city.report.longest_outage_s < 1.5


@pytest.mark.parametrize("wait_s", [0, 0.21, 0.42, 0.63, 0.84])
def test_d2246_a_planned_hand_over_leaves_out_no_picture_of_the_source(tmp_path, wait_s):
    with running(MESH, tmp_path, head_ends=2) as city:
        city.wait(wait_s)
        city.do("hand_over")
        city.wait(2)
        assert city.head_ends[1].head_end
    base = pd.read_parquet(tmp_path / "pictures").query("layer == 1").sort_values("picture")
    assert set(base["frame"].map(partial(tick_at, MESH.radio)).diff().dropna()) == {1}


def test_y6_in_format_1_no_message_has_anything_new(tmp_path, monkeypatch):
    follow, mail = PairedStation._follow_mesh, []

    def in_format_1(station, commit):
        follow(station, replace(commit, orders=replace(commit.orders, format=FIRST)))

    monkeypatch.setattr(PairedStation, "_follow_mesh", in_format_1)
    with running(MESH, tmp_path, head_ends=2) as city:
        arrive = city.head_ends._arrive
        monkeypatch.setattr(city.head_ends, "_arrive", lambda *what: (mail.append(what[2]), arrive(*what)))
        city.do("hand_over")
        city.wait(2)
        city.do("kill", head_end=True)
        city.wait(2)
        assert city.head_ends[0].head_end
    assert {Claim, Grant, Word} <= set(map(type, mail)) and Copy not in map(type, mail)
    for name in "mark", "waking_ladder", "is_awake", "cut_tick":
        assert all(getattr(message, name, UNSET) is UNSET for message in mail)


def narrow(city, monkeypatch, mbps):
    """Returns a list that gets the wait of each message in the queue of the line between the head-ends."""
    arrive, free_s, waits_s = city.head_ends._arrive, [0, 0], []

    def queue(index, to, message):
        if to != HEAD_END:
            return arrive(index, to, message)
        now_s = city.frame * MESH.radio.frame_ms / 1000
        free_s[index] = max(free_s[index], now_s) + len(msgpack.encode(message)) * 8 / mbps / 1e6
        waits_s.append(free_s[index] - now_s)
        city._agenda.after(waits_s[-1], partial(arrive, index, to, message))

    monkeypatch.setattr(city.head_ends, "_arrive", queue)
    return waits_s


@pytest.mark.parametrize("mbps", [0.3, 1])
def test_y6_copies_leave_no_queue_on_a_thin_line_between_the_head_ends(tmp_path, monkeypatch, mbps):
    with running(MESH, tmp_path, head_ends=2) as city:
        waits_s = narrow(city, monkeypatch, mbps)
        city.wait(4)
        waits_s.clear()
        city.wait(2)
        assert max(waits_s) < 0.15
        city.do("hand_over" if mbps < 1 else "kill", head_end=mbps >= 1)
        city.wait(2.5)
        assert city.head_ends[1].head_end
        play_out(city)
    assert city.report.dark_ap_s == 0
