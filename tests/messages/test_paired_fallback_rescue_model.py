"""T661: random histories of two restarted head-ends, one stamping a fallback rescue, on the production code.

It shows what `test_fallback_rescue_model` takes for granted: nobody else stamps between a fallback rescue's
first frame and its last, and nobody inherits an epoch from before that last frame.

Both gateways remember epoch 1. Gateway 1 was added, so a head-end learns of it only from vouchers or a
commit. An active head-end may be proven a commit in any frame, and either may restart.
"""

import random

import pytest

from lanterncast.nodes.head_end.tenure import Standing, Tenure
from lanterncast.protocol.messages.cable import Legacy
from lanterncast.protocol.messages.tenure import Arbiter, Arbiters
from tests.messages.test_switch_model import BreachError

TERM, WALKS, FRAMES = 3, 1500, 60
GATEWAYS = frozenset({"gateway 0", "gateway 1"})
FOUNDING = Arbiters(frozenset({"gateway 0"}), frozenset({"controller 0"}), TERM)
PLACES = ("peer", "controller 0", "gateway 0", "gateway 1")


class History:
    """A commit's epoch is the frame in which it is proven."""

    vouched = GATEWAYS

    def __init__(self):
        self.heads = [Tenure(FOUNDING, head_end_index, 100 * head_end_index, 1) for head_end_index in (0, 1)]
        self.arbiters = {name: Arbiter(name, TERM, 1) for name in PLACES[1:]}
        for name in GATEWAYS:
            self.arbiters[name].legacy = Legacy(1)
        self.legacies, self.stampers = {}, []
        self.last_gap_frame = self.frames_alone = 0

    def tick(self, head_end_index, frame, reach, *, proven=False):
        tenure = self.heads[head_end_index]
        tenure.begin(frame, may_stand=True)
        legacy = self.act(tenure, frame, proven) if tenure.standing is Standing.ACTIVE else None
        tenure._said = None  # It claims in every frame.
        claim = tenure.claim(frame, legacy)
        for place in reach:
            answer = (
                self.heads[1 - head_end_index].hear_claim if place == "peer" else self.arbiters[place].answer
            )
            tenure.hear_grant(answer(claim, frame))

    def act(self, tenure, frame, proven):
        nonce = tenure.nonce
        if nonce not in self.legacies and (tenure.inherited or proven):
            self.legacies[nonce] = tenure.inherited or Legacy(frame)
            if self.legacies[nonce].epoch < self.last_gap_frame:
                raise BreachError("an epoch was inherited that a stopgap had overtaken")
        if nonce in self.legacies:
            self.stampers.append(nonce)
            if self.last_gap_frame == frame:
                raise BreachError("another stamped within a stopgap")
        elif tenure.have_both_forgotten:
            if nonce in self.stampers and self.stampers[-1] != nonce:
                raise BreachError("another stamped within a stopgap")
            self.stampers.append(nonce)
            self.last_gap_frame, tenure.vouched = frame, self.vouched
            self.frames_alone += not {"head-end 0", "head-end 1"} <= set(tenure._grants)
        return self.legacies.get(nonce)


def walk():
    """Cuts and pauses last for a while. Returns the frames of stopgaps that lacked the other's grant."""
    chance, frames_alone = random.Random(1), 0
    for _ in range(WALKS):
        history, reaches, paused = History(), [PLACES, PLACES], [False, False]
        for frame in range(1, 3 * TERM):
            history.tick(0, frame, PLACES)
        assert history.last_gap_frame
        for frame in range(3 * TERM, FRAMES):
            for head_end_index in chance.sample((0, 1), 2):
                if chance.random() < 0.15:
                    reaches[head_end_index] = [place for place in PLACES if chance.random() < 0.6]
                    paused[head_end_index] = chance.random() < 0.2
                if chance.random() < 0.03:
                    history.heads[head_end_index] = Tenure(
                        FOUNDING, head_end_index, 1000 * frame + 100 * head_end_index, frame
                    )
                if not paused[head_end_index]:
                    history.tick(
                        head_end_index,
                        frame,
                        reaches[head_end_index],
                        proven=chance.random() < (0.02, 0.3)[head_end_index],
                    )
        frames_alone += history.frames_alone
    return frames_alone


def test_t661_a_stopgap_goes_on_without_the_standby_and_is_never_overtaken():
    assert walk()


def test_the_model_catches_a_stopgap_that_trusts_any_quorum(monkeypatch):
    monkeypatch.setattr(Tenure, "_is_sure_to_be_alone", lambda _: True)
    with pytest.raises(BreachError, match="within a stopgap"):
        walk()


def test_the_model_catches_a_stopgap_that_leaves_out_a_gateway_which_a_commit_may_bring_back(monkeypatch):
    monkeypatch.setattr(History, "vouched", FOUNDING.gateways)
    with pytest.raises(BreachError, match="within a stopgap"):
        walk()


def test_the_model_catches_a_stopgap_that_never_asked_the_other(monkeypatch):
    begin = Tenure.begin

    def by_itself(tenure, frame, **options):
        begin(tenure, frame, **options)
        tenure.have_both_forgotten = tenure.standing is Standing.ACTIVE and not tenure.arbiter.legacy

    monkeypatch.setattr(Tenure, "begin", by_itself)
    with pytest.raises(BreachError):
        walk()
