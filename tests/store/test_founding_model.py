"""The rules for founding, in every state of a small model, and with each of their parts taken out in turn.

Larger bounds take minutes: `python -m benchmarks.store_model`.
"""

import pytest
from msgspec.structs import replace

from benchmarks.store_model import Bounds, Breach, Model
from benchmarks.store_resizing_model import ResizingModel
from benchmarks.store_witness_model import WitnessModel
from lanterncast.protocol.messages.store import Level


def test_nothing_shown_is_lost_and_a_majority_with_its_disks_and_the_witness_goes_on():
    assert Model().explore(Bounds(crashes=2, commits=1, foundings=1)) > 50_000


def test_the_same_holds_when_either_of_two_head_ends_is_witness_enough():
    assert Model().explore(Bounds(crashes=2, commits=1, foundings=1, head_ends=2)) > 100_000


class EitherWitnessBelieved(Model):
    """The one that answers may be the one that was not told."""

    def testimony(self, watermarks):
        return next(filter(None, watermarks), None)


class NoWitness(Model):
    """The rules of release 0.1.0."""

    def founding(self, statuses, witnessed, head_ends):
        return super().founding(statuses, None, head_ends)


class WitnessedRevisionIgnored(Model):
    def founding(self, statuses, witnessed, head_ends):
        return super().founding(statuses, witnessed and replace(witnessed, revision=0), head_ends)


class MarksIgnored(Model):
    def founding(self, statuses, witnessed, head_ends):
        unmarked = {
            member_index: replace(status, salvaged=replace(status.salvaged, mark=Level()))
            for member_index, status in statuses.items()
        }
        return super().founding(unmarked, witnessed, head_ends)


class MostDisksMarked(Model):
    disks_to_mark = 2


class WitnessNotAwaited(Model):
    """An epoch can be committed without having reached the head-end."""

    halves = ("rise",)


class WitnessToldLast(Model):
    halves = ("rise", "vouch")


class EndedMembersRise(Model):
    def may_rise(self, own, cluster):
        return own.cluster in (cluster, None)


class RebootedControllerTrusted(Model):
    rebooted_watermark = Level()


class RebootedWitnessTrusted(Model):
    rebooted_witness = Level()


class GenerationNotAnnounced(Model):
    announces_generation = False


LOST, WAITS, REUSED = "has lost what was shown", "still wait", "is no newer than one that has written"


@pytest.mark.parametrize(
    ("mutant", "bounds", "breach"),
    [
        (NoWitness, Bounds(2, 0, 1), WAITS),
        (WitnessedRevisionIgnored, Bounds(2, 1, 1), LOST),
        (EitherWitnessBelieved, Bounds(2, 1, 1, 2), LOST),
        (MarksIgnored, Bounds(2, 1, 1), LOST),
        (MostDisksMarked, Bounds(2, 1, 1), LOST),
        (WitnessNotAwaited, Bounds(2, 1, 1), LOST),
        (WitnessToldLast, Bounds(2, 1, 1), LOST),
        (EndedMembersRise, Bounds(2, 1, 1), LOST),
        (RebootedControllerTrusted, Bounds(2, 1, 1), LOST),
        (RebootedWitnessTrusted, Bounds(3, 1, 1), LOST),
        (GenerationNotAnnounced, Bounds(4, 0, 2), REUSED),
    ],
)
def test_the_model_catches(mutant, bounds, breach):
    with pytest.raises(Breach, match=breach):
        mutant().explore(bounds)


FEW_MEMBERS = (1, 2, 3)


def test_nothing_shown_is_lost_as_the_number_of_controllers_changes_and_disks_are_damaged():
    """D2, D3."""
    assert ResizingModel().explore(runs=3, faults=2, counts=FEW_MEMBERS) > 2_000


class SeatsNotRecorded(ResizingModel):
    """The rules of release 0.2.0."""

    def salvaged(self, folder):
        return replace(super().salvaged(folder), member_count=0, mark_member_count=0)


class DamageTakenForEmptiness(ResizingModel):
    def salvaged(self, folder):
        return replace(super().salvaged(folder), damage="")


class NewSeatsMarkedOnMostDisks(ResizingModel):
    def founding(self, statuses, member_count, witnessed):
        founding = super().founding(statuses, member_count, witnessed)
        return founding and replace(founding, resizes=False)


class SeedNotKept(ResizingModel):
    keeps_seed = False


@pytest.mark.parametrize(
    "mutant", [SeatsNotRecorded, DamageTakenForEmptiness, NewSeatsMarkedOnMostDisks, SeedNotKept]
)
def test_the_model_of_seats_catches(mutant):
    with pytest.raises(Breach, match=LOST):
        mutant().explore(runs=3, faults=1, counts=FEW_MEMBERS)


def test_nothing_shown_is_lost_as_watermarks_are_handed_on_and_questions_come_round_late():
    """T1, T37."""
    assert WitnessModel().explore(Bounds(crashes=1, stops=2)) > 10_000


class RoundsMakeTrusted(WitnessModel):
    def hear_round(self, witness, level):
        return level.joined(witness or level)


class BequestStays(WitnessModel):
    """As in D28."""

    def inherit(self, bequest, head_ends):
        return super().inherit(bequest, head_ends)[0], bequest


class HeadEndsNotCounted(WitnessModel):
    """As in D26."""

    def founding(self, statuses, witnessed, head_ends):
        founding = super().founding(statuses, witnessed, head_ends)
        return founding or super().founding(statuses, witnessed, 3 - head_ends)

    def inherit(self, bequest, head_ends):
        return bequest and bequest.level, None


@pytest.mark.parametrize(
    ("mutant", "bounds"),
    [
        (RoundsMakeTrusted, Bounds(crashes=3, foundings=0)),
        (BequestStays, Bounds(crashes=2, foundings=0, stops=2)),
        (HeadEndsNotCounted, Bounds(crashes=1, foundings=0, head_ends=2, setups=1)),
    ],
)
def test_the_model_of_witnesses_catches(mutant, bounds):
    with pytest.raises(Breach, match=LOST):
        mutant().explore(bounds)
