from lanterncast.nodes.controller.store import rules
from lanterncast.nodes.controller.store.keys import REVISIONS_PER_GENERATION
from lanterncast.nodes.controller.store.leaving import LEFT_OUT_S, reason_to_stop
from lanterncast.nodes.controller.store.statuses import Founding, Running, Salvaged, Waiting
from lanterncast.nodes.controller.store.waits import awaited
from lanterncast.protocol.messages.store import Level

OURS = Founding("ours", ("a", "b", "c"))
LEADERLESS = Running(OURS)


def salvaged(wait, disk=1, watermark=None, generation=0):
    level = None if watermark is None else Level(watermark, generation)
    return Waiting(wait, Salvaged(revision=disk, watermark=level))


def founding(statuses, member_count=3):
    return rules.founding("new", statuses, member_count)


def test_without_watermarks_a_founding_needs_every_controller_and_every_disk():
    assert not founding({0: salvaged("a"), 1: salvaged("b")})
    assert not founding({0: salvaged("a"), 1: salvaged("b"), 2: Waiting("c")})
    assert not founding({0: salvaged("a"), 1: salvaged("b"), 2: LEADERLESS})
    assert founding({2: salvaged("c"), 1: salvaged("b"), 0: salvaged("a")}).waits == ("a", "b", "c")


def test_a_majority_founds_only_if_some_disk_is_as_high_as_a_majority_of_watermarks():
    restored, lagging = salvaged("b", disk=1, watermark=7), salvaged("c", disk=6, watermark=6)
    assert not founding({1: restored, 2: lagging})
    assert founding({1: restored, 2: salvaged("c", disk=7, watermark=6)}).waits == (None, "b", "c")
    assert not founding({1: salvaged("b", disk=7), 2: lagging})
    assert not founding({1: salvaged("b", disk=7, watermark=7), 2: lagging}, member_count=5)


def test_a_new_cluster_outranks_one_that_only_a_watermark_remembers():
    second_generation = 2 * REVISIONS_PER_GENERATION
    present = {0: salvaged("a", second_generation, 5, generation=2), 1: salvaged("b", 1, 5, generation=3)}
    assert founding(present).generation == 4
    assert founding({0: salvaged("a", second_generation)}, member_count=1).generation == 3


def test_the_store_names_those_whose_return_would_let_it_go_on():
    def named(statuses, witness_is_there):
        found = awaited(statuses, 3, witness_is_there)
        return found and (found.controllers, found.head_end)

    working = Running(OURS, has_leader=True)
    assert named({2: LEADERLESS}, True) == ((0, 1), False)
    assert named({0: salvaged("a"), 2: salvaged("c")}, True) == ((1,), False)
    assert named({0: salvaged("a"), 2: salvaged("c")}, False) == ((1,), True)
    assert named({0: working, 1: working}, False) == ((2,), True)
    assert named({0: working, 1: working}, True) is None
    assert named({0: working, 1: working, 2: working}, False) is None


def test_a_wait_that_has_ended_counts_toward_no_second_founding():
    assert rules.may_hand_over(Waiting("b"), 1, "b")
    assert not rules.may_hand_over(LEADERLESS, 1, "b")
    assert rules.may_hand_over(LEADERLESS, 1, "c")


def test_a_founding_is_no_offer_to_a_controller_that_has_restarted_since():
    assert rules.offered_founding(Waiting("b"), {0: LEADERLESS}) == (0, OURS)
    assert rules.offered_founding(Waiting("later"), {0: LEADERLESS}) is None


def test_a_lone_member_runs_on_until_a_majority_is_back():
    assert reason_to_stop(LEADERLESS, {0: LEADERLESS}, 3) is None
    assert reason_to_stop(LEADERLESS, {0: LEADERLESS, 1: Waiting("x")}, 3)[1] == 0
    assert reason_to_stop(LEADERLESS, {0: LEADERLESS, 1: Waiting("x")}, 3, stragglers=1)[1] > 0
    _, patience_s = reason_to_stop(LEADERLESS, {0: LEADERLESS, 1: Waiting("x"), 2: Waiting("y")}, 3)
    assert patience_s == 0


def test_the_first_founder_waits_for_the_others_to_start():
    assert reason_to_stop(LEADERLESS, {0: LEADERLESS, 1: Waiting("b"), 2: Waiting("c")}, 3)[1] > 0


def test_an_election_among_all_members_is_never_cut_short():
    assert reason_to_stop(LEADERLESS, dict.fromkeys(range(3), LEADERLESS), 3) is None


def test_t69_a_silent_etcd_is_stopped_at_once_if_the_others_need_it_for_a_leader():
    two, led = dict.fromkeys(range(2), LEADERLESS), Running(OURS, has_leader=True)
    assert reason_to_stop(LEADERLESS, two, 3, silent=True)[1] == 0 < reason_to_stop(LEADERLESS, two, 3)[1]
    assert reason_to_stop(LEADERLESS, {0: LEADERLESS, 1: led, 2: led}, 3, silent=True)[1] > 0
    assert reason_to_stop(LEADERLESS, two | {2: LEADERLESS}, 3, silent=True) is None


def test_a_member_of_a_stillborn_cluster_gives_way_to_a_working_one():
    working = Running(Founding("theirs", ("x", "b", "c")), has_leader=True)
    assert reason_to_stop(LEADERLESS, {0: LEADERLESS, 1: working}, 3)[1] == 0


def test_a_majority_with_a_proof_need_not_wait_for_one_that_answers_but_offers_nothing():
    """T5: its disk is hung, or it sees too few of the others to read it."""
    for third in (Waiting("c"), LEADERLESS):
        statuses = {0: salvaged("a", 7, 7), 1: salvaged("b", 7, 7), 2: third}
        assert founding(statuses).waits == ("a", "b", None)
        assert 0 < rules.founders_turn_s(0, statuses, 3) < rules.founders_turn_s(1, statuses, 3)
        assert rules.founders_turn_s(2, statuses, 3) is None


def test_without_a_proof_that_one_is_named():
    """T5."""
    assert awaited({0: salvaged("a"), 1: salvaged("b"), 2: Waiting("c")}, 3, 1).controllers == (2,)


def test_a_member_that_names_a_leader_which_most_have_left_is_not_believed():
    """T5: etcd on a hung disk says what it last knew."""
    stuck = Running(OURS, has_leader=True, leads=True)
    statuses = {0: LEADERLESS, 1: Waiting("x"), 2: stuck}
    assert not rules.sponsors(statuses, 3)
    assert reason_to_stop(LEADERLESS, statuses, 3)[1] <= 1
    assert rules.sponsors(statuses | {0: Running(OURS, starting=True)}, 3) == [2]


def test_full_disks_are_named_once_they_leave_no_majority():
    """D8."""
    full = Waiting("x", trouble="No space left on device")
    assert awaited({0: full, 1: Waiting("b"), 2: Waiting("c")}, 3, 1) is None
    assert str(awaited({0: full, 1: Waiting("b"), 2: full}, 3, 1)) == (
        "the store waits for controllers 0, 2: No space left on device"
    )


def test_a_newcomer_that_stalls_is_replaced_before_etcd_would_try_again_and_a_slow_one_gets_longer():
    """T18."""
    newcomer, working = Running(OURS, starting=True), Running(OURS, has_leader=True)
    statuses = {0: newcomer, 1: working, 2: working}
    patience_s = [reason_to_stop(newcomer, statuses, 3, 0, tries)[1] for tries in (0, 1, 2, 99)]
    assert patience_s == [2, 4, 8, LEFT_OUT_S]


def test_founders_that_wait_for_a_witness_start_again_as_soon_as_every_controller_is_there():
    """T18: they cannot admit the third, and used to keep it waiting for 5 s."""
    founder = Running(Founding("ours", ("a", "b", None)), starting=True)
    statuses = {0: founder, 1: founder, 2: Waiting("c")}
    assert reason_to_stop(founder, statuses, 3, witnesses_there=0)[1] < 1
    assert reason_to_stop(founder, statuses, 3, witnesses_there=1)[1] > 1


def test_nobody_is_awaited_while_a_founding_is_on_offer():
    """Far followers take a while to join, and the founder was then said to wait for itself."""
    assert awaited({0: Running(OURS, starting=True), 1: salvaged("b"), 2: salvaged("c")}, 3, 1) is None
