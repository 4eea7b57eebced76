"""The lifeboat's triggers that are hard to stage on the air, from reports written by hand."""

import pytest
from msgspec.structs import replace

from lanterncast.controller.beliefs import Beliefs
from lanterncast.controller.distress import Distress
from lanterncast.controller.effects import PlanJob
from lanterncast.controller.jobs import PlannerOptions, run_job
from lanterncast.maps.generate import generate_city
from lanterncast.model.plan import Conditions
from lanterncast.wire.cable import Commit, DarkFact, LinkFact, Report

MESH = generate_city(64, seed=1, shape="grid")
FAR = list(MESH.hops())[-1]


class Bridge:
    def __init__(self, lease_frames=40):
        plan = run_job(
            MESH, PlanJob("first", None, Conditions.of(MESH), 0), PlannerOptions(first_steps=50)
        ).plan
        self.commit = Commit(plan, MESH.fingerprint, lease_frames, lease_frames)
        self.frame, self.beliefs = 500, Beliefs(MESH)
        self.distress = Distress(MESH, self.beliefs)

    def calls(self, *facts, frames=10, **fields):
        """Whether it asks for the lifeboat in these frames. `facts` take the frame."""
        said, called = [fact(self.frame) for fact in facts], False
        for _ in range(frames):
            self.frame += 1
            report = Report(MESH.gateways[0], self.frame, said, fed_frame=self.frame)
            self.beliefs.hear(self.frame, replace(report, **fields))
            self.beliefs.down_links(self.frame)
            self.distress.watch(self.frame)
            called |= self.distress.calls(self.frame, self.commit)
        return called


def dark(frame):
    return DarkFact(FAR, frame)


def poor(links):
    return [lambda frame, a=a, b=b: LinkFact(a, frame, b, b, (), (b,)) for a, b in links]


def cut_off_from_senders(plan):
    """Reports that leave a relay only its links to relays that do not send."""
    sends = [bool(row.slots) for row in plan.rows]
    relay = next(
        r for r, near in enumerate(MESH.neighbours) if not sends[r] and not all(sends[n] for n in near)
    )
    senders = [other for other in MESH.neighbours[relay] if sends[other]]
    return [lambda frame, other=other: LinkFact(relay, frame, other, other, (), ()) for other in senders]


def test_a_relay_that_stays_dark_for_no_known_reason_gets_it_once_in_half_a_minute():
    bridge = Bridge()
    assert bridge.calls(dark)
    assert not any(bridge.calls(dark, frames=40) for _ in range(70))
    assert any(bridge.calls(dark, frames=40) for _ in range(10))


def test_where_detours_are_long_a_relay_must_say_so_twice():
    bridge = Bridge(lease_frames=100)
    assert not bridge.calls(dark, frames=40)
    assert bridge.calls(dark)


def test_a_dry_gateway_or_a_poor_link_explains_a_dark_relay():
    assert not Bridge().calls(dark, fed_frame=400)
    assert not Bridge().calls(dark, *poor(MESH.links_at([FAR])))


@pytest.mark.parametrize(("steps", "called"), [(2, True), (40, False)])
def test_links_that_turn_poor_all_over_call_for_it_only_if_they_do_so_suddenly(steps, called):
    bridge, links = Bridge(), MESH.links[: len(MESH.links) // 3]
    bridge.calls()
    assert any(bridge.calls(*poor(links[step::steps]), frames=20) for step in range(steps)) == called


def test_a_lasting_lesser_loss_calls_for_it_only_as_it_ends():
    bridge = Bridge()
    assert not bridge.calls(*poor(MESH.links), frames=500, loss=0.08)
    assert bridge.calls(loss=0.02)


@pytest.mark.parametrize(("lease_frames", "frames"), [(40, 110), (80, 30), (100, 0)])
def test_a_stranded_relay_waits_for_repairs_only_while_two_leases_still_fit(lease_frames, frames):
    bridge = Bridge(lease_frames)
    assert not frames or not bridge.calls(*cut_off_from_senders(bridge.commit.plan), frames=frames)
    assert bridge.calls(*cut_off_from_senders(bridge.commit.plan), frames=1)


def test_a_relay_that_stays_stranded_gets_it_once_in_half_a_minute():
    bridge = Bridge(lease_frames=100)
    assert bridge.calls(*cut_off_from_senders(bridge.commit.plan))
    assert not bridge.calls(frames=2900)
    assert bridge.calls(frames=200)


def test_a_stranded_relay_with_only_poor_links_left_does_not_call_for_it():
    bridge = Bridge(lease_frames=100)
    cuts = cut_off_from_senders(bridge.commit.plan)
    bridge.calls(*poor(MESH.links_at([cuts[0](0).origin])))
    assert not bridge.calls(*cuts, frames=200)


@pytest.mark.parametrize(("links", "relays", "called"), [(40, 20, True), (39, 20, False), (40, 19, False)])
def test_many_breaks_call_for_it_if_they_strand_many(links, relays, called, monkeypatch):
    monkeypatch.setattr("lanterncast.controller.darkness.stranded", lambda *arguments: list(range(relays)))
    monkeypatch.setattr("lanterncast.controller.beliefs.WITNESSES", 99)  # A presumed death would break more.
    cut = [lambda frame, a=a, b=b: LinkFact(a, frame, b, b, (), ()) for a, b in MESH.links[:links]]
    assert Bridge().calls(*cut) == called
