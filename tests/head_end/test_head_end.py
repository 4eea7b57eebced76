from itertools import pairwise

import pytest
from msgspec.structs import replace

from lanterncast.model.plan import Plan
from lanterncast.model.row import Row
from lanterncast.nodes.head_end.head_end import HeadEnd
from lanterncast.protocol.messages.cable import Commit, Committed
from lanterncast.protocol.messages.leases import Leases, Lessor
from lanterncast.tools.maps.generate import generate_city
from lanterncast.video.encoding.synthetic import SyntheticSource
from lanterncast.video.stream.picture import EncodedPicture
from tests.messages.pages import asking, page_of, take

MESH = generate_city(2)
NONCE = 7


def committed(number, nonce=0):
    """The first, second, ... ordinary epoch."""
    epoch = 2 * number - 1
    plan = Plan(epoch, 2, (Row(None, ((number % 100,),), ((0, 119),)), Row(0, (), ((1, 119),))))
    return Committed(Commit(plan, MESH.fingerprint, lease_frames=40, longest_lease_frames=40), nonce)


def test_a_new_head_end_takes_its_first_epoch_only_with_its_own_nonce():
    head_end = HeadEnd(MESH, NONCE, 0)
    head_end.hear(committed(3))
    head_end.hear(committed(3, NONCE + 1))
    assert head_end.tick(0) is None
    head_end.hear(committed(4, NONCE))
    assert head_end.tick(1).stamp.epoch == 7


@pytest.mark.parametrize("phase", range(3))
def test_in_a_burst_of_commits_a_sleeping_relay_still_switches_with_everyone(phase):
    """Its radio wakes it for each new epoch, but may bring it only one stamp in three frames."""
    head_end, sleeper = HeadEnd(MESH, NONCE, 0), Leases(0)
    head_end.hear(committed(1, NONCE))
    for frame in range(600):
        head_end.hear(committed(1 + frame))
        stamp = head_end.tick(frame).stamp
        if frame % 3 == phase:
            sleeper.hear_stamp(stamp)
        sleeper.frames_left(frame)
        assert sleeper.epoch == head_end.running_epoch
    assert head_end.running_epoch > 1000


def test_the_first_stamp_of_an_epoch_says_when_it_starts_even_as_the_lease_shrinks():
    lessor, relay = Lessor(1, 0, 40, 0), Leases(0)
    lessor.switch(2, 10, 20)
    lessor.renew(48)
    lessor.renew(49)
    lessor.switch(3, 50, 20)
    lessor.renew(50)
    relay.hear_stamp(lessor.stamp)
    assert relay.frames_left(lessor.stamp.start) > 0
    assert relay.epoch == 3


def keyframes(first_frame, repair_frame=None, *, failed=True):
    """The frames in which keyframes leave the encoder, and the one in which the repair starts."""
    head_end, source = (
        HeadEnd(MESH, NONCE, first_frame),
        SyntheticSource(MESH.radio, MESH.layers, first_frame),
    )
    head_end.hear(committed(1, NONCE))
    frames, start = [], None
    for frame in range(first_frame, 800):
        if frame == repair_frame:
            head_end.hear(
                Committed(replace(committed(2).commit, keyframe=True, trouble_frame=frame * failed))
            )
        frames += [frame for picture in source.pictures(frame) if picture.keyframe]
        head_end.tick(frame)
        start = start or (frame if head_end.running_epoch == 3 else None)
        for request in head_end.take_keyframe_requests():
            source.request_keyframe(request)
    return frames, start


def test_keyframes_are_frequent_while_the_mesh_lights_up():
    assert keyframes(0)[0] == [4, 34, 67, 100, 134, 167, 200, 234, 300, 400, 500, 600, 700]


@pytest.mark.parametrize("repair_frame", [105, 205, *range(400, 500, 7)])
def test_a_repairs_keyframe_is_its_first_picture_and_another_follows_for_those_that_join_late(repair_frame):
    frames, start = keyframes(0, repair_frame)
    assert any(start <= frame <= start + 3 for frame in frames)
    assert any(start + 43 <= frame <= start + 70 for frame in frames)
    gaps = [after - before for before, after in pairwise(frames)]
    assert min(gaps) >= 23 and max(gaps) <= 120


def test_layers_that_are_added_long_after_any_failure_bring_only_one_keyframe():
    frames, start = keyframes(0, 600, failed=False)
    assert [frame for frame in frames if 600 < frame < 700] == [pytest.approx(start, abs=3)]


def test_an_epoch_that_changes_no_slot_does_not_hold_up_one_that_does():
    def start_of_last(*epochs):
        head_end = HeadEnd(MESH, NONCE, 0)
        head_end.hear(committed(1, NONCE))
        heard_at = dict(zip(range(300, 0, -5), reversed(epochs), strict=False))
        for frame in range(500):
            if frame in heard_at:
                head_end.hear(committed(heard_at[frame]))
            head_end.tick(frame)
            if head_end.running_epoch == 2 * epochs[-1] - 1:
                return frame

    assert start_of_last(101, 102) == start_of_last(102) < start_of_last(2, 102)
    assert start_of_last(101) is not None


def test_feeds_bring_each_change_once_and_a_gateway_that_has_just_booted_its_page():
    head_end, table, pieces = HeadEnd(MESH, NONCE, 0), page_of(MESH, 0), []
    for frame in range(100):
        head_end.hear(committed(1 + frame // 50, NONCE))
        pieces += head_end.tick(frame).chunks
    assert len(pieces) == 1
    head_end.hear_report(asking())
    take(table, head_end.tick(100).chunks)
    assert (table.whole_epoch, table.own_row(3).slots) == (3, ((2,),))


def test_the_encoder_shrinks_before_the_slots_and_grows_after_them():
    head_end, thin, seen = HeadEnd(MESH, NONCE, 0), (1, 2, 2, 4, 1), []
    for frame in range(400):
        commit = committed(1 + frame // 100).commit
        ladder = thin if commit.plan.epoch == 5 else None
        head_end.hear(Committed(replace(commit, plan=replace(commit.plan, ladder=ladder)), NONCE))
        head_end.tick(frame)
        seen += [(frame, head_end.running_epoch)] if head_end.ladder == thin else []
    assert (seen[0], seen[-1]) == ((200, 3), (338, 5))


def test_an_epoch_is_reported_as_running_only_once_its_own_lease_covers_every_stamp():
    """The next commit's wait for a restarted head-end is worked out from this."""
    head_end, reported = HeadEnd(MESH, NONCE, 0), []
    head_end.hear(Committed(replace(committed(1).commit, lease_frames=200), NONCE))
    for frame in range(900):
        head_end.hear(committed(1 + frame // 300 % 2))
        stamp, status = head_end.tick(frame).stamp, head_end.take_status()
        reported += [stamp.horizon - frame] if status and status.running_epoch == 3 else []
    assert set(reported) == {40}


def test_a_deep_shrink_waits_for_a_keyframe_that_was_encoded_for_the_old_ladder():
    head_end, thin = HeadEnd(MESH, NONCE, 0), (1, 1, 1, 1, 1)
    head_end.hear(Committed(replace(committed(1).commit, lease_frames=20), NONCE))
    sent_at = []
    for frame in range(900):
        if frame == 500:
            head_end.add_picture(
                EncodedPicture(0, frame, True, [bytes(15_000 * n) for n in MESH.whole_ladder])
            )
            commit = committed(2).commit
            head_end.hear(Committed(replace(commit, plan=replace(commit.plan, ladder=thin))))
        sent_at += [frame] * len(head_end.tick(frame).packets)
    assert head_end.running_epoch == 3 and 530 < max(sent_at) < 570
