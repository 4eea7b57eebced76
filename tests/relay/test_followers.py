"""Whose echoes a relay tells its radio to await."""

from lanterncast.relay.followers import MEMORY_FRAMES, Followers

from lanterncast.mac.radio import FOLLOWER_BITS, MOST_FOLLOWERS


def places(followers):
    def field(packed, place):
        return packed >> FOLLOWER_BITS * place & (1 << FOLLOWER_BITS) - 1

    pairs = [(field(followers.relays, k), field(followers.layers, k)) for k in range(MOST_FOLLOWERS)]
    return {place: pair for place, pair in enumerate(pairs) if pair[1]}


def test_a_neighbour_is_followed_in_the_layers_that_it_has_lately_asked_for():
    followers = Followers()
    followers.hear(9, 1, frame=0)
    followers.hear(9, 3, frame=50)
    assert places(followers) == {0: (9, 0b1010)}
    followers.forget(MEMORY_FRAMES + 1)
    assert places(followers) == {0: (9, 0b1000)}


def test_followers_keep_their_places_and_one_too_many_waits_for_a_place():
    followers = Followers()
    for frame, relay in enumerate((5, 0, 6, 7)):
        followers.hear(relay, 1, frame)
    before = places(followers)
    assert sorted(before.values()) == [(0, 2), (5, 2), (6, 2)]
    followers.forget(MEMORY_FRAMES + 1)
    assert places(followers) == before | {0: (7, 2)}
