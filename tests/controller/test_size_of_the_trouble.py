"""With a leader, the cure follows the size of the trouble."""

import pytest

from lanterncast.model.plan import Plan
from lanterncast.model.row import Row
from lanterncast.protocol.messages.cable import Light
from tests.controller.test_rescue import LEASE, Watch
from tests.simulation.stories import sketch

STREETS, HOUSES = 20, 4
"""Each street has a sender beside the gateway, houses that only listen, and a spare way to them."""
SIZE = HOUSES + 2


def town():
    paths = []
    for street in range(STREETS):
        sender, spare, *houses = (chr(0x100 + SIZE * street + place) for place in range(SIZE))
        paths += [f"g{sender}", f"g{spare}", *(sender + house + spare for house in houses)]
    rows = [Row(None, ((0,),))]
    for street in range(STREETS):
        rows += [Row(0, ((1,),)), Row(0, ()), *[Row(sender_of(street), ())] * HOUSES]
    return Watch(sketch(*paths), Plan(1, 1, tuple(rows)), led=True)


def sender_of(street):
    return 1 + SIZE * street


def houses_of(streets):
    return [sender_of(street) + 2 + house for street in range(streets) for house in range(HOUSES)]


def strike(watch, streets):
    """Their senders are cut off from their houses, which soon say that they are dark."""
    lost = (
        watch.page(house, lost=[sender_of(house // SIZE - (not house % SIZE))])
        for house in houses_of(streets)
    )
    watch.after(40, *lost)
    watch.darkness.begin_patch(watch.frame, LEASE)


def insist(watch, relays, seconds, light=Light.OVERDUE):
    for _ in range(round(seconds / 0.2)):
        watch.after(20, *(watch.page(relay, light) for relay in relays))


def test_under_a_tenth_of_the_city_is_patched_ever_harder_and_never_rescued():
    watch = town()
    strike(watch, 3)
    insist(watch, houses_of(3), 0.2, Light.DARK)
    assert watch.darkness.to_patch == set(houses_of(3)) and not watch.darkness.is_urgent
    insist(watch, houses_of(3), 2.6)
    assert watch.darkness.is_urgent
    insist(watch, houses_of(3), 2.4)
    assert watch.starts == []


def test_f1200_a_patch_that_has_not_helped_is_lifted_until_the_relay_has_had_video():
    watch, house = town(), houses_of(1)[:1]
    insist(watch, house, 0.2)
    assert watch.darkness.begin_patch(watch.frame, LEASE) == set(house)
    insist(watch, house, 4)
    assert not watch.darkness.to_patch and watch.starts == []
    insist(watch, house, 0.2, Light.LIT)
    insist(watch, house, 0.2)
    assert watch.darkness.to_patch == set(house)


@pytest.mark.parametrize("cured", [False, True])
def test_more_is_rescued_in_time_unless_its_patch_has_lit_most_of_it(cured):
    watch = town()
    went_dark = watch.frame
    strike(watch, 6)
    insist(watch, houses_of(6), 0.8, Light.DARK)
    assert watch.starts == []
    insist(watch, houses_of(6)[2:], 0.2, Light.LIT if cured else Light.OVERDUE)
    insist(watch, houses_of(6)[: 2 if cured else None], 1)
    assert [start + LEASE - went_dark <= 220 for start in watch.starts] == [True] * (not cured)


def test_f810_most_of_the_city_is_rescued_at_the_first_word_of_darkness():
    watch = town()
    strike(watch, 16)
    assert watch.starts == []
    assert watch.after(1, watch.page(houses_of(1)[0], Light.DARK))


@pytest.mark.parametrize(("unled_frames", "rescued"), [(50, False), (70, True)])
def test_a_relay_that_was_dark_under_the_last_leader_waits_out_an_election(unled_frames, rescued):
    watch, house = town(), houses_of(1)[:1]
    insist(watch, house, 4)
    watch.led = False
    watch.after(30, watch.page(*house, Light.OVERDUE))
    assert watch.after(unled_frames - 30, watch.page(*house, Light.OVERDUE)) == rescued


def test_f1202_one_that_is_overdue_does_not_wait_for_words_about_a_blow_to_most_of_the_city():
    watch, last = town(), houses_of(STREETS)[-1:]
    insist(watch, last, 0.2)
    insist(watch, houses_of(16), 0.2, Light.LIT)
    strike(watch, 16)
    assert len(watch.starts) == 1


def test_f1403_darkness_that_nothing_explains_is_patched_before_it_is_overdue():
    watch, house = town(), houses_of(1)[:1]
    insist(watch, house, 0.2, Light.DARK)
    assert watch.darkness.to_patch == set(house) and not watch.darkness.is_urgent


def test_f1403_but_one_known_failure_is_left_to_its_repair():
    watch, house = town(), houses_of(1)[0]
    watch.after(50, watch.page(house, lost=[sender_of(0)]))
    watch.after(5, watch.page(house, Light.DARK, lost=[sender_of(0)]))
    assert not watch.darkness.to_patch


@pytest.mark.parametrize(("hops", "is_rescued"), [(20, False), (45, True)])
def test_f1407_a_district_too_deep_for_a_table_is_rescued_as_soon_as_it_is_dark(hops, is_rescued):
    """Relay 1 is the first of a line of senders, and a listener is the spare way to the second."""
    line = "".join(chr(0x100 + hop) for hop in range(hops))
    rows = Row(None, ((0,),)), *(Row(hop, ((1,),)) for hop in range(hops)), Row(0, ())
    watch = Watch(sketch(f"g{line}", f"gx{line[1]}"), Plan(1, 1, rows), led=True)
    watch.after(40, watch.page(2, lost=[1]))
    watch.darkness.begin_patch(watch.frame, LEASE)
    assert watch.starts == []
    insist(watch, range(2, hops + 1), 0.2, Light.DARK)
    assert bool(watch.starts) == is_rescued
