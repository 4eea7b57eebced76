"""Forgeries of what came with the playout delay, in the ring's record. Relay b is a leaf, fed by a."""

import copy
from functools import partial

import numpy as np
import pytest

from tests.outside.hearing import Hearing
from tests.outside.orders import check_orders
from tests.outside.record import COVERS, NEVER, World
from tests.outside.ring import GATE, ROOFS, B, befall, clauses_of, keep_rows, say_served, silence_video
from tests.outside.service import Service

UNHEARD = "3 serves-what-it-heard"


@pytest.fixture
def record(sound):
    return copy.deepcopy(sound)


def breaches_of(record):
    """Only of hearing and service, since these forgeries take no care over slots or the report."""
    world = World(record)
    hearing = Hearing(record, world)
    found = [*hearing.breaches(), *Service(record, world, hearing).breaches()]
    return {breach.clause for breach in found}


def picture_after(record, frame, keyframe=False):
    pictures = record.pictures
    rows = (pictures["layer"] == 1) & (pictures["frame"] >= frame) & (pictures["keyframe"] == keyframe)
    return {name: int(column[np.flatnonzero(rows)[0]]) for name, column in pictures.items()}


def withhold(record, *packets):
    """Nobody sends these layers and seqs."""
    for layer, seq in packets:
        keep_rows(record.sent, (record.sent["layer"] != layer) | (record.sent["seq"] != seq))


def send(record, frame, *packets, senders=range(5), **changes):
    """Each sender in turn, with time to forward, sends the XOR of these, or the one alone."""
    keys = [layer * NEVER + seq for layer, seq in packets] if packets[1:] else []
    for sender in senders:
        row = dict.fromkeys(record.sent, -1) | dict(zip(COVERS, keys, strict=False))
        row |= dict(zip(("layer", "seq"), max(packets), strict=True), frame=frame, relay=sender)
        row |= {"slot": 90 + 3 * min(sender, 5 - sender) + (sender > 2) * 10} | changes
        record.sent = {name: np.append(column, row[name]) for name, column in record.sent.items()}


@pytest.mark.parametrize(("late", "clauses"), [(0, set()), (1, {UNHEARD})])
def test_a_resend_counts_until_its_picture_is_due(record, late, clauses):
    picture = picture_after(record, 400)
    withhold(record, lacking := (1, picture["first_seq"] + 1))
    send(record, picture["frame"] + record.delay + late, lacking)
    assert breaches_of(record) == clauses


class TestXors:
    @pytest.fixture
    def lacking(self, record):
        withhold(record, packet := (1, picture_after(record, 400)["first_seq"] + 1))
        return packet

    def test_one_gives_the_only_packet_that_is_lacking(self, record, lacking):
        assert breaches_of(record) == {UNHEARD}
        send(record, 500, lacking, (2, 100), (2, 101), (1, 100))
        assert breaches_of(record) == set()

    @pytest.mark.parametrize(("frame", "is_undone"), [(499, True), (501, False)])
    def test_one_that_could_not_be_undone_is_not_kept(self, record, lacking, frame, is_undone):
        withhold(record, other := (1, lacking[1] + 10))
        send(record, 500, lacking, other, senders=[GATE])
        send(record, frame, other)
        send(record, 502, lacking, senders=[1])
        assert ("3 sends-what-it-heard" not in breaches_of(record)) == is_undone

    def test_its_sender_must_hold_all_that_it_covers(self, record, lacking):
        send(record, 500, lacking, (2, 100), senders=[1])
        assert "3 sends-what-it-heard" in breaches_of(record)

    def test_a_gateway_mixes_only_what_the_head_end_has_made(self, record):
        send(record, 500, (1, picture_after(record, 600)["last_seq"]), (2, 100), senders=[GATE])
        assert "3 gateway-sends-recorded-pictures" in breaches_of(record)

    @pytest.mark.parametrize(
        "changes",
        [{"layer": 1}, {"seq": 99}, {"seq_from": 90}, {"cover0": 2 * NEVER + 100}, {"cover0": 0}],
        ids=str,
    )
    def test_a_row_may_not_belie_what_it_covers(self, record, changes):
        send(record, 500, (1, 100), (2, 100), senders=[GATE], **changes)
        assert breaches_of(record) == {"model xor-is-as-listed"}


class TestRows:
    def replay(self, record, *rows, events=()):
        keep_rows(record.served, (record.served["relay"] != B) | (record.served["frame"] < 300))
        keep_rows(record.sent, record.sent["frame"] < 880)
        record.events, record.last = list(events), 750
        record.frames = 880
        say_served(record, B, *rows)
        return breaches_of(record)

    def test_a_relay_may_play_sooner_after_a_break_but_not_before_it_has_the_picture(self, record, sound):
        key = picture_after(record, 500, keyframe=True)
        for lag, clauses in ((60, set()), (-1, {UNHEARD})):
            rows = (key["frame"] - 40, 0), (key["frame"] + lag, 2, key["picture"])
            assert self.replay(copy.deepcopy(sound), *rows) == clauses

    def test_k2_a_relay_may_not_skip_pictures_with_no_break(self, record):
        key = picture_after(record, 500, keyframe=True)
        assert self.replay(record, (key["frame"] + 60, 2, key["picture"])) == {UNHEARD}

    def test_k2_what_it_skips_after_a_break_counts_as_dark(self, record):
        key = picture_after(record, 500, keyframe=True)
        rows = (key["frame"] - 90, 0), (key["frame"] + 60, 2, key["picture"])
        assert self.replay(record, *rows) == {"4 base-in-3-s"}

    def test_a_wait_to_fill_the_buffer_must_be_owned(self, sound):
        key, later = picture_after(sound, 350, keyframe=True), picture_after(sound, 450)
        sooner, filled = (
            (key["frame"] + 60, 2, key["picture"]),
            (later["frame"] + sound.delay, 2, later["picture"]),
        )
        cut_off = {"do": "loss", "frame": key["frame"] - 40, "rate": 0.9}
        replay = partial(self.replay, events=[cut_off, cut_off | {"frame": key["frame"] - 39, "rate": 0}])
        dark = key["frame"] - 40, 0
        assert replay(copy.deepcopy(sound), dark, sooner, filled) == {UNHEARD}
        assert replay(copy.deepcopy(sound), dark, sooner, (later["frame"] + 60, 0), filled) == set()

    def test_a_picture_is_played_once(self, record):
        key = picture_after(record, 350, keyframe=True)
        rows = ((key["frame"] + lag, 2, key["picture"]) for lag in (60, 200))
        assert self.replay(record, *rows) == {UNHEARD}

    def test_no_picture_is_played_later_than_the_delay(self, record):
        key = picture_after(record, 300, keyframe=True)
        rows = (key["frame"] + record.delay, 0), (key["frame"] + record.delay + 2, 2, key["picture"])
        assert self.replay(record, *rows) == {UNHEARD}


class TestBreaks:
    def silenced(self, record):
        """Video stops for good. Returns when the first picture that relay b lacks was due."""
        silence_video(record, 400, record.frames)
        hearing = Hearing(record, World(record))
        for relay in set(ROOFS) - {B}:
            say_served(record, relay, (600, 0))
        return hearing.made[(hearing.made > 300) & (hearing.ready[B, 0] == NEVER)][0] + record.delay

    @pytest.mark.parametrize(("late", "is_a_lie"), [(13, False), (14, True)])
    def test_one_counts_from_when_it_was_due_and_may_be_dated_13_frames_later(self, record, late, is_a_lie):
        due = self.silenced(record)
        say_served(record, B, (due + late, 0))
        world = World(record)
        layers = Service(record, world, Hearing(record, world)).layers[B]
        assert layers[due - 1] > 0 and not layers[due:].any()
        assert (UNHEARD in breaches_of(record)) == is_a_lie

    @pytest.mark.parametrize(("made", "clauses"), [(500, set()), (400, {UNHEARD})])
    def test_a_restarted_relay_has_lost_what_it_had_heard(self, record, made, clauses):
        befall(record, *({"frame": 490, "do": verb, "relays": ["b"]} for verb in ("kill", "restart")))
        key = picture_after(record, made, keyframe=True)
        say_served(record, B, (key["frame"] + record.delay, 2, key["picture"]))
        assert breaches_of(record) & {UNHEARD} == clauses

    def test_a_row_dated_after_its_kill_does_not_outlive_the_restart(self, record):
        befall(
            record, *({"frame": f, "do": do, "relays": ["b"]} for f, do in ((490, "kill"), (500, "restart")))
        )
        say_served(record, B, (492, 2))
        world = World(record)
        assert Service(record, world, Hearing(record, world)).dark[B, 490:].all()


class TestStarvation:
    @pytest.mark.parametrize(("frames", "starves"), [(270, False), (310, True)])
    def test_no_buffer_hides_it(self, record, frames, starves):
        """With a delay of 10 s, everything comes in the end."""
        record.delay, sent = 1000, record.sent
        sent["frame"][(sent["frame"] >= 300) & (sent["frame"] < 300 + frames)] += frames
        assert ("4 starvation" in breaches_of(record)) == starves

    def test_less_than_a_second_of_pictures_does_not_end_it(self, record):
        key = picture_after(record, 400, keyframe=True)["frame"]
        silence_video(record, key - 150, key)
        assert "4 starvation" not in breaches_of(record)
        silence_video(record, key + 80, key + 190)
        assert "4 starvation" in breaches_of(record)

    def test_the_report_must_own_it(self, record):
        record.report["longest_starvation_s"] += 0.2
        record.report |= {"delay_s": 1, "worst_served_leaves_out": 3}
        figures = ("longest_starvation_s", "delay_s", "worst_served_leaves_out")
        assert clauses_of(record) == {f"report {figure}" for figure in figures}


def test_viewers_without_a_server_are_dark(record):
    record.unserved = [{"frame": f, "relays": ["b"], "unserved": f == 400} for f in (400, 701)]
    assert {"4 base-in-3-s", "report dark_ap_s"} <= clauses_of(record)


@pytest.mark.parametrize(
    ("frame", "loss", "binds"),
    [
        (0, {"links": [["a", "b"]]}, True),
        (0, {"links": [["a", "b"]], "burst_ms": 20}, False),
        (0, {"links": [["c", "d"]], "burst_ms": 500}, True),
        (1000, {"links": [["c", "d"]]}, True),
        (1000, {"links": [["a", "gate"]], "one_way": True}, False),
    ],
)
def test_only_bursts_or_a_change_of_loss_on_its_path_free_it_from_four_changes(record, frame, loss, binds):
    record.last = record.events[0]["frame"] - 1  # before the kill gives it another path
    record.events = [{"frame": frame, "do": "loss", "rate": 0.01, **loss}]
    say_served(record, B, *((800 + 20 * i, 1 + i % 2) for i in range(6)))
    assert any(clause.startswith("steady-quality") for clause in breaches_of(record)) == binds


class TestOneWay:
    def test_a_link_is_usable_by_its_worse_direction(self, record):
        record.events = [
            {"frame": frame, "do": "loss", "rate": rate, "links": [link], "one_way": True}
            for frame, rate, link in ((100, 0.3, ["b", "a"]), (200, 0, ["a", "b"]), (300, 0.2, ["b", "a"]))
        ]
        usable = World(record).usable[record.link_number[1, B]]
        assert usable[[99, 100, 299, 300]].tolist() == [True, False, False, True]

    @pytest.mark.parametrize(("link", "is_caused"), [(["gate", "a"], True), (["a", "gate"], False)])
    def test_the_air_loses_nothing_the_other_way(self, record, link, is_caused):
        befall(record, {"frame": 0, "do": "loss", "rate": 0.001, "links": [link], "one_way": True})
        row = np.flatnonzero(record.sent["relay"] == GATE)[-1:]
        record.lost = {name: record.sent[name][row] for name in ("frame", "slot")}
        record.lost |= {"relay": 0 * row + 1, "sender": 0 * row}
        assert ("1 nothing-lost-without-loss" not in breaches_of(record)) == is_caused

    @pytest.mark.parametrize(
        ("shown", "is_true"), [({}, True), ({"one_way": False}, False), ({"links": [["b", "a"]]}, False)]
    )
    def test_the_record_shows_the_direction_that_was_ordered(self, record, shown, is_true):
        order = {"at": 1, "do": "loss", "rate": 0.1, "links": [["a", "b"]], "one_way": True}
        record.events = [order | {"frame": record.first + 100} | shown]
        assert (not list(check_orders(record, World(record), {"seconds": 14}, [order], []))) == is_true
