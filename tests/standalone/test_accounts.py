"""Each real roof gives an account of what its viewers get, in running totals that outlast a restart."""

import socket
from itertools import pairwise
from unittest.mock import Mock

import pytest

from lanterncast.model.backhaul import ACROSS
from lanterncast.nodes.controller.beliefs import Beliefs
from lanterncast.nodes.controller.releases import Releases
from lanterncast.nodes.controller.survey import Surveyor
from lanterncast.nodes.relay.account import Account, Totals
from lanterncast.nodes.relay.collector import Collector
from lanterncast.nodes.standalone.server_watch import ServerWatch
from lanterncast.protocol.messages.accounts import (
    DARK_STEP_S,
    DARK_STEPS,
    LAYER_STEP_S,
    HoldingFact,
    ServedFact,
    account_every_s,
    points_digest,
)
from lanterncast.protocol.messages.facts import read_fact
from lanterncast.protocol.messages.formats import FIRST, SECOND
from lanterncast.protocol.net.bulletins import LOSS_STEPS, backhaul_ways
from tests.mac.shadow import config_of
from tests.standalone.ip_street import MESH, IpStreet

LAST = len(MESH.relays) - 1
FRAME_S = MESH.radio.frame_ms / 1000


def newest(street, kind=ServedFact):
    facts = (fact for report in street.reports for fact in report.facts if isinstance(fact, kind))
    return max((fact for fact in facts if fact.origin == LAST), key=lambda fact: fact.frame, default=None)


def dark_s(before, after):
    return (after.dark - before.dark) % DARK_STEPS * DARK_STEP_S


def note_pictures(street, due):
    pictures = street.roofs[LAST].relay.pictures
    pictures.on_picture = lambda picture: due.append(picture.frame * FRAME_S + picture.lag_ms / 1000)


def test_k1724_the_totals_count_every_spell_and_the_time_for_which_the_roof_was_off(tmp_path, monkeypatch):
    street, due = IpStreet(tmp_path, monkeypatch, in_format=SECOND), []
    street.wait(5)
    note_pictures(street, due)
    street.wait(1)
    before, roof = newest(street), street.roofs[LAST]
    assert before.is_in_time and before.feeder_in(MESH) == LAST - 1 + ACROSS
    street.cut.add(LAST)
    street.wait(2.5)
    street.cut.clear()
    street.wait(4)
    assert not newest(street).was_off
    street.current = roof
    roof.mark.write(roof.top._roof.mark_now())
    del street.roofs[LAST]
    street.cut.add(LAST)
    street.wait(6)
    street.cut.clear()
    street.boot(LAST)
    note_pictures(street, due)
    street.wait(5)
    after, waits_s = newest(street), [b - a for a, b in pairwise(due) if b - a > 0.5]
    assert len(waits_s) == 2 and after.was_off and street.frame - after.frame < MESH.radio.frames(1.5)
    assert dark_s(before, after) == pytest.approx(sum(waits_s), abs=0.4)


def test_in_the_first_format_a_roof_sends_and_keeps_nothing_that_0_5_0_could_not_read(tmp_path, monkeypatch):
    street = IpStreet(tmp_path, monkeypatch, in_format=FIRST)
    street.wait(5)
    street.current = roof = street.roofs[LAST]
    assert all(street.layers) and newest(street, ServedFact | HoldingFact) is None
    assert roof.top._roof.mark_now().totals == Totals()


def said(account, frame):
    facts = (read_fact(kind, body, frame, 5) for _, kind, body in account.take(frame, 0, 10))
    return {type(fact): fact for fact in facts}


def test_w2026_viewers_with_no_server_are_dark_and_the_server_says_what_it_holds():
    account = Account(config_of(MESH, 1, 1.5), ["park", "hall"], Totals())
    account.note_server(100, True, 7)
    account.note_served(200, 3)
    before, holding = said(account, 300).values()
    assert (before.served, holding.board, holding.points) == (3, 7, points_digest(["hall", "park"]))
    account.note_server(400, False, 0)
    after, holding = said(account, 650).values()
    assert (after.served, after.layers, holding.board, dark_s(before, after)) == (0, 3, 0, 250 * FRAME_S)
    assert (after.layer_time - before.layer_time) * LAYER_STEP_S == 3 * 100 * FRAME_S


@pytest.mark.parametrize(("dark_for_s", "is_said"), [(0.2, False), (0.5, True)])
def test_w2781_a_stall_is_counted_but_is_not_given_as_the_roofs_state(dark_for_s, is_said):
    account, facts = Account(config_of(MESH, 1, 1.5), [], Totals()), []
    changes = {100: 3, 300: 0, 300 + MESH.radio.frames(dark_for_s): 3}
    for frame in range(100, 500):
        if frame in changes:
            account.note_served(frame, changes[frame])
        if frame >= account.due_frame:
            facts += filter(None, [said(account, frame).get(ServedFact)])
    assert any(not fact.served for fact in facts) == is_said
    assert dark_s(facts[0], facts[-1]) == pytest.approx(dark_for_s)


def test_w2783_a_server_that_reads_nothing_serves_nobody_though_its_line_is_open():
    watch, (line, server) = ServerWatch(), socket.socketpair()
    with line, server:
        line.send(b"news")
        assert watch.is_stalled(None, 0) and watch.is_stalled(line, 0)
        server.recv(99)
        assert not watch.is_stalled(line, 1) and not watch.is_stalled(line, 60)
        line.send(b"news")
        assert not watch.is_stalled(line, 60.9) and watch.is_stalled(line, 61.1)
        line.send(b"more")
        assert watch.is_stalled(line, 62)
        server.recv(4)
        assert not watch.is_stalled(line, 63)


def test_a_gateway_passes_on_no_account_once_the_format_has_been_lowered():
    account, collector = Account(config_of(MESH, 1, 1.5), [], Totals()), Collector(0, 5)
    for _, kind, body in account.take(100, 0, 10):
        collector.hear(kind, body, 100)
    assert len(set(collector.report(100, 100, in_format=SECOND).facts)) == 2
    assert collector.report(200, 200, in_format=FIRST).facts == []


def test_a_city_of_4000_gives_about_200_accounts_a_second():
    assert account_every_s(19) == 1 and sum(1 / account_every_s(relay) for relay in range(4000)) < 205


def test_w2030_no_restart_has_the_boot_number_of_the_one_before(tmp_path, monkeypatch):
    """A packet has 4 bits of it. With the same ones, its neighbours take the reset of its count for loss."""
    street, boots = IpStreet(tmp_path, monkeypatch), []
    street.wait(0.1)
    for _ in range(100):
        roof = street.boot(LAST)
        boots.append(int(roof.top._roof.radio._radios.each["boot"][0]))
        roof.mark.write(roof.top._roof.mark_now())
        roof.loop.close()
    assert all(one != other for one, other in pairwise(boots))


def test_w2030_the_operator_is_told_what_a_link_really_loses_in_bursts(tmp_path, monkeypatch):
    street, beliefs, shown = IpStreet(tmp_path, monkeypatch), Beliefs(MESH), []
    surveyor = Surveyor(MESH, Mock(beliefs=beliefs, leading=True, releases=Releases(MESH)))
    way, street._dice.random = (LAST - 1 + ACROSS, LAST), lambda: 0.5
    street.wait(3)
    for _ in range(8):
        street.cut.add(LAST)
        street.wait(0.1)
        street.cut.clear()
        street.wait(1.9)
        for report in street.reports:
            beliefs.hear(report.frame, report)
        street.reports.clear()
        beliefs.update(street.frame)
        steps = surveyor.survey(street.frame).verdicts.backhaul_losses[backhaul_ways(MESH).index(way)]
        shown.append((steps / LOSS_STEPS, beliefs.links.poor_backhaul.latest_rate(way)))
    assert all(0.04 <= told <= 0.06 for told, _ in shown[3:]) and max(priced for _, priced in shown) > 0.1
