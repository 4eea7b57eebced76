"""For which head-end the air waits."""

from unittest.mock import Mock

import pytest

from lanterncast.emulator.air.followers import LEFT_BEHIND_S, Followers, _Follower
from lanterncast.protocol.net.ticks import Pictures


def pair(sending, late):
    """Both answer every tick, but one is ten frames behind in frame 110."""
    followers = Followers(Mock(), Mock(), head_ends=2)
    for head_end_index in range(2):
        name = f"head-end {head_end_index}"
        followers._followers[name] = follower = _Follower(Mock(round_trip_s=0))
        followers._hear(name, follower, 100 if head_end_index == late else 110)
    for number, head_end_index in enumerate(sending, 1):
        name = f"head-end {head_end_index}"
        followers._hear(name, followers._followers[name], Pictures([], head_end_index, number))
    return followers


@pytest.mark.parametrize(
    ("sending", "late", "waits"),
    [([0], 1, False), ([0], 0, True), ([0, 1], 0, False), ([0, 1], 1, True), ([], 0, True), ([], 1, True)],
)
def test_l1035_the_air_waits_for_the_head_end_that_makes_the_pictures_and_not_for_its_standby(
    sending, late, waits
):
    assert pair(sending, late).keep_up_with(110, 0.01) != waits


@pytest.mark.parametrize("loss", ["hangs", "is killed"])
def test_l1035_it_waits_for_the_standby_once_that_one_is_lost(loss):
    followers = pair([0], late=1)
    if loss == "hangs":
        followers._followers["head-end 0"].silent_s = LEFT_BEHIND_S
    else:
        followers.rest(["head-end 0"], and_no_others=True)
    assert not followers.keep_up_with(110, 0.01) and followers.keep_up_with(103, 0.01)
