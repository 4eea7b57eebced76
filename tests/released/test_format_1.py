"""T2048: while format 1 is in use, this release signs and checks exactly what 0.5.0 does.

signed.json holds each signed message as 0.5.0 sent it, with its fields at their defaults and with all set.
"""

import json
import logging
from functools import cache
from pathlib import Path
from unittest.mock import Mock

import msgspec
import pytest
from msgspec.structs import replace

from lanterncast.model.standing_orders import Request, StandingOrders
from lanterncast.nodes.controller.beliefs import Beliefs
from lanterncast.nodes.controller.inbox import Inbox
from lanterncast.nodes.controller.releases import Releases
from lanterncast.nodes.controller.survey import Surveyor
from lanterncast.nodes.head_end.station import Station
from lanterncast.protocol.messages import signing
from lanterncast.protocol.messages.cable import (
    LEAN,
    Choice,
    Commit,
    Committed,
    HeadEndStatus,
    Report,
    SpellFact,
    Typed,
)
from lanterncast.protocol.messages.signing import is_signed, signed
from lanterncast.protocol.net import releases
from tests.controller.control_room import GRID

KEY = b"k" * 32
SENT = json.loads((Path(__file__).parent / "44872c2e/signed.json").read_text())


def read(name):
    shape = Committed | Request | Choice | Typed | HeadEndStatus
    return msgspec.msgpack.decode(bytes.fromhex(SENT[name]), type=shape)


@pytest.mark.parametrize("name", SENT)
def test_t2048_each_release_takes_the_others_signature(name):
    assert is_signed(message := read(name), KEY)
    assert signed(replace(message, signature=b""), KEY).signature == message.signature


def test_t2048_a_commit_may_gain_a_field_which_is_signed_once_it_is_set(monkeypatch):
    class Later(Commit, frozen=True):
        remark: str = ""

    monkeypatch.setattr(signing, "Commit", Later)
    sent = read("Committed, full")
    commit = Later(*msgspec.structs.astuple(sent.commit))
    assert is_signed(replace(sent, commit=commit), KEY)
    assert not is_signed(replace(sent, commit=replace(commit, remark="forged")), KEY)


def test_t2048_a_head_end_says_once_why_it_drops_a_commit(caplog):
    station = Station(GRID, 7, 0, plan_key=b"o" * 32)
    with caplog.at_level(logging.WARNING):
        for _ in range(3):
            station.hear(read("Committed, bare"))
    [words] = caplog.messages
    assert "signature is wrong" in words


@pytest.mark.parametrize(("keeps_format", "in_use"), [(False, 1), (True, 2)])
def test_a_new_store_begins_in_its_first_format_and_only_the_emulator_raises_an_old_one(keeps_format, in_use):
    inbox = Inbox(2, keeps_format=keeps_format)
    assert inbox.orders.format == 2
    inbox.hear_store(StandingOrders(serial=3, drained=("a",)))
    assert inbox.orders == StandingOrders(serial=3, drained=("a",), format=in_use)


def test_a_machine_of_an_emulated_cluster_refuses_0_5_0_by_name(monkeypatch):
    monkeypatch.setattr(releases, "_only_format", 0)
    monkeypatch.setattr(releases, "own_release", cache(releases.own_release.__wrapped__))
    releases.check_release("shard 1", old := releases.Release("0.5.0", 1, 1))
    releases.keep_to_newest_format()
    with pytest.raises(releases.WrongRelease, match=r"shard 1 is refused, because it runs 0\.5\.0"):
        releases.check_release("shard 1", old)


def test_w2560_a_controller_passes_on_what_a_page_of_0_5_0_ends_a_roofs_darkness_by():
    commit = read("Committed, bare").commit
    controller = Mock(beliefs=Beliefs(GRID), leading=False, releases=Releases(GRID), commit=commit)
    surveyor, gateway, spell = Surveyor(GRID, controller), GRID.gateways[0], SpellFact(3, 90, 40, True)
    facts = (spell, SpellFact(3, 20, 5, False), SpellFact(4, 101, 5, False))
    surveyor.hear(100, Report(gateway=gateway, frame=100, epoch=1, facts=facts, feed_cap=LEAN + 2))
    survey = surveyor.survey(100)
    assert (survey.spells, survey.thin_lines) == ((spell,), ((gateway, 2),))
    assert not surveyor.survey(100 + GRID.radio.frames(60)).spells
