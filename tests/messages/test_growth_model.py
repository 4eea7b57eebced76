"""Every short history in which the mesh grows, on the production code. Each rule is shown to be needed.

The other models take the relays and the gateways as fixed. Here a relay may hear any of its rows, in any
order, and a head-end may restart and know only of the gateways that it was set up with.
"""

from collections import deque
from itertools import permutations, product

import pytest
from msgspec.structs import replace

from benchmarks.room import admitted
from lanterncast.model.alteration import alteration
from lanterncast.model.rules import broken_rules
from lanterncast.model.standing_orders import StandingOrders
from lanterncast.nodes.controller.installation import install
from lanterncast.nodes.head_end.dispatch import Dispatch
from lanterncast.nodes.head_end.fallback_rescue import FallbackRescue
from lanterncast.nodes.head_end.head_end import HeadEnd
from lanterncast.nodes.head_end.tenure import Standing, Tenure
from lanterncast.nodes.relay.config import RelayConfig
from lanterncast.nodes.relay.timetable import Timetable
from lanterncast.protocol.mac.radio import FLOOD_HEAD
from lanterncast.protocol.messages.tenure import Arbiter, Arbiters
from tests.messages import test_fallback_rescue_model as stopgaps
from tests.messages import test_tenure_model as tenures
from tests.messages.test_fallback_rescue_model import no_wait_for_a_leader  # noqa: F401
from tests.messages.test_rescue_model import MESH, leader, nothing_waits  # noqa: F401
from tests.messages.test_switch_model import BreachError
from tests.simulation.stories import sketch

FOUNDERS = sketch("gab", "xy")


def lineage():
    """By epoch. A roof comes to hang on the leaf b, and then a link joins the island to that roof."""
    second = admitted(FOUNDERS, sketch("gab", "xy", "bn"))
    meshes = FOUNDERS, second, admitted(second, sketch("gab", "xy", "bnx"))
    return {epoch: install(meshes[(epoch - 1) // 2]) for epoch in range(1, 7)}


def explore_rows(birth_epoch=3, spoil=lambda timetable: None):
    """A relay boots, hears some floods and whole pages, and learns that an epoch runs. Returns who sent."""
    installations, chunks, senders = lineage(), [], set()
    dispatch, last = Dispatch(FOUNDERS, installations[1].wards), installations[6]
    for epoch in (1, 3, 5):
        assert not broken_rules(installations[epoch].mesh, installations[epoch].rescue)
        dispatch.note(replace(installations[epoch].rescue, epoch=epoch), installations[epoch].mesh)
        dispatch.announce(1000 * epoch, 1, 1)
        dispatch.answer(1000 * epoch, 0, 0, 0)
        chunks += [piece[FLOOD_HEAD.size :] for piece in dispatch.take()]
    histories = [heard for count in range(len(chunks) + 1) for heard in permutations(chunks, count)]
    for relay, heard, epoch in product(range(len(last.mesh.relays)), histories, installations):
        timetable = Timetable(RelayConfig.of(last.mesh, last.site(relay, birth_epoch)))
        for chunk in heard:
            timetable.table.accept(chunk)
        spoil(timetable)
        timetable.use(epoch, epoch)
        if timetable.turn:
            rows = installations[epoch].rescue.rows[relay : relay + 1]
            if not any(row.turns == (timetable.turn,) and timetable.slots in ((), row.slots) for row in rows):
                raise BreachError("a relay sent in a slot that its epoch does not give it")
            senders.update([(last.mesh.relays[relay].id, epoch)] * bool(timetable.slots))
    return senders


def test_whatever_rows_a_relay_has_heard_it_uses_only_what_its_epoch_gives_it():
    assert explore_rows() >= {("b", 4), ("n", 6), ("x", 5), ("x", 6)}


def test_the_model_catches_a_roof_that_speaks_before_its_epoch():
    with pytest.raises(BreachError):
        explore_rows(birth_epoch=2)


def test_the_model_catches_an_amendment_that_is_used_before_its_epoch():
    with pytest.raises(BreachError):
        explore_rows(spoil=lambda timetable: setattr(timetable.table, "amended_epoch", 0))


ADDED = frozenset({"gateway 1"})
AS_SET_UP = Arbiters(frozenset({"gateway 0"}), frozenset({"controller 0"}), tenures.TERM)


def explore_tenures(monkeypatch, running=ADDED):
    """Gateway 1 has been added, and its epoch has run. Head-end 0 may then restart, and so may gateway 0."""
    begin, claim = Tenure.begin, Tenure.claim

    def hearing_the_commit(tenure, frame, *, may_stand):
        was_active = tenure.standing is Standing.ACTIVE
        tenure.add_gateways(running if was_active else frozenset())
        begin(tenure, frame, may_stand=may_stand)
        if tenure.standing is Standing.ACTIVE and not (was_active or tenure.inherited) and frame > 1:
            tenure.doubt(ADDED, frame)

    monkeypatch.setattr(Tenure, "begin", hearing_the_commit)
    monkeypatch.setattr(
        Tenure, "claim", lambda t, at, old: claim(t, at, old and replace(old, gateways=ADDED))
    )
    tenures.answer.cache_clear()
    tenures.granted.cache_clear()
    world = tenures.launched(AS_SET_UP, ["gateway 0", "gateway 1", "controller 0"], 4, 0)
    restarted = world.with_head(0, tenures.Head(tenures.Frozen(Tenure(AS_SET_UP, 0, 500, 1)), 1))
    blank = tenures.Frozen(Arbiter("gateway 0", tenures.TERM, 1))
    seen = {world, restarted, restarted._replace(arbiters=(blank, *world.arbiters[1:]))}
    queue = deque(seen)
    while queue:
        for after in tenures.moves(queue.popleft(), tenures.TWO_GATEWAYS):
            if after.steps and after not in seen:
                seen.add(after)
                queue.append(after)
    return {held.nonce for world in seen for held in world.tenures}


def test_head_ends_that_have_forgotten_an_added_gateway_are_never_both_active(monkeypatch):
    assert explore_tenures(monkeypatch) >= {501, 101}


def test_the_model_catches_an_active_head_end_that_does_not_count_the_gateways_of_its_epoch(monkeypatch):
    with pytest.raises(BreachError):
        explore_tenures(monkeypatch, running=frozenset())


def test_the_model_catches_a_legacy_that_names_no_gateway(monkeypatch):
    hear = Tenure.hear_grant

    def deaf(tenure, grant):
        hear(tenure, replace(grant, legacy=grant.legacy and replace(grant.legacy, gateways=frozenset())))

    monkeypatch.setattr(Tenure, "hear_grant", deaf)
    with pytest.raises(BreachError):
        explore_tenures(monkeypatch)


def test_the_model_catches_a_head_end_that_stays_active_when_a_commit_shows_its_quorum_short(monkeypatch):
    monkeypatch.setattr(Tenure, "doubt", lambda *_: None)
    with pytest.raises(BreachError):
        explore_tenures(monkeypatch)


def explore_stopgaps(monkeypatch):
    """As `test_fallback_rescue_model`, but the far gateway is one that the first commit added."""
    commit, mesh = leader(), admitted(MESH, sketch("gh", gateways="gh"))
    orders, fingerprint = StandingOrders(1, alteration=alteration(mesh, mesh)), mesh.fingerprint

    def for_both(*arguments):
        return replace(commit(*arguments), orders=orders, mesh_fingerprint=fingerprint)

    monkeypatch.setattr(stopgaps, "leader", lambda: for_both)
    monkeypatch.setattr(stopgaps, "started", lambda frame: HeadEnd(MESH, frame + 1, frame))
    monkeypatch.setattr(stopgaps, "FRAMES", stopgaps.FRAMES - 1)
    return stopgaps.explore()


def test_a_lone_head_end_that_restarts_waits_for_an_added_gateways_voucher(monkeypatch):
    assert explore_stopgaps(monkeypatch) == {2, 4}


def test_the_model_catches_a_stopgap_that_asks_only_the_founders(monkeypatch):
    hear = FallbackRescue.hear
    monkeypatch.setattr(FallbackRescue, "hear", lambda gap, voucher: hear(gap, replace(voucher, gateways=0)))
    with pytest.raises(BreachError, match="rising"):
        explore_stopgaps(monkeypatch)
