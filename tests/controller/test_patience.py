"""Who may be left to wait for an upper layer, and what is kept for a district behind a weak link."""

import math

import numpy as np
import pytest

from lanterncast.nodes.controller.arrears import FAINT_S, MOST_MEGABITS, Arrears
from lanterncast.tools.maps.generate import generate_city

MESH = generate_city(200)
SIZE, LADDER, SECOND = len(MESH.relays), (1, 2, 2, 4, 3), MESH.radio.frames(1)
ALL = frozenset(range(SIZE))


def serve(arrears, short, asks=5):
    """All get five layers, but for those in `short`."""
    received = np.array([short.get(relay, 5) for relay in range(SIZE)], np.uint8)
    arrears.note_service(LADDER, np.full(SIZE, asks, np.uint8), received)


def pressing_at(arrears, seconds):
    arrears.advance(round(seconds * SECOND))
    return arrears.patience.pressing


def test_a_relay_is_pressing_the_sooner_the_more_it_lacks():
    serve(arrears := Arrears(MESH), {7: 1, 8: 4})
    assert arrears.patience.layers == 5
    assert pressing_at(arrears, MOST_MEGABITS / 4.4 - 0.1) == set()
    assert pressing_at(arrears, MOST_MEGABITS / 4.4 + 0.1) == {7}
    assert pressing_at(arrears, MOST_MEGABITS / 1.2 + 0.1) == {7, 8}


def test_one_that_has_waited_does_not_wait_again_for_a_minute():
    serve(arrears := Arrears(MESH), {7: 1})
    pressing_at(arrears, 3)
    serve(arrears, {})
    assert (pressing_at(arrears, 60), pressing_at(arrears, 64)) == ({7}, set())


def test_one_that_asks_for_little_falls_as_far_behind_the_floor_as_any():
    arrears = Arrears(MESH)
    asks, received = np.full((2, SIZE), 5, np.uint8)
    asks[7], received[7] = 2, 1
    arrears.note_service(LADDER, asks, received)
    assert pressing_at(arrears, MOST_MEGABITS / 4.4 + 0.1) == {7}


def test_a_layer_that_is_not_asked_for_is_not_missed():
    serve(arrears := Arrears(MESH), {7: 2}, asks=2)
    assert pressing_at(arrears, 50) == set()


def test_a_raise_does_not_wait():
    arrears = Arrears(MESH)
    arrears.press(np.array([7]))
    assert arrears.advance(1) and arrears.patience.pressing == {7}
    assert pressing_at(arrears, 4) == set()


def test_a_district_behind_weak_links_does_not_lower_the_floor():
    arrears = Arrears(MESH)
    arrears.note_reach(0, ALL, frozenset(range(SIZE // 2)))
    serve(arrears, dict.fromkeys(range(SIZE // 2, SIZE), 1))
    assert arrears.patience.layers == 5 and pressing_at(arrears, 10) == set()


def most_mbps_at(arrears, seconds, faint, ladder=LADDER):
    """So many relays are faint, and the others get all of this ladder."""
    arrears.note_reach(round(seconds * SECOND), ALL, frozenset(range(faint, SIZE)))
    arrears.advance(round(seconds * SECOND))
    arrears.note_service(ladder, *np.full((2, SIZE), 5, np.uint8))
    return arrears.most_mbps


@pytest.mark.parametrize(("faint", "most_mbps"), [(5, math.inf), (40, 4.8)])
def test_f1421_the_slots_of_a_district_whose_link_has_turned_weak_raise_no_rate(faint, most_mbps):
    arrears, thinner = Arrears(MESH), (1, 2, 2, 4, 1)
    most_mbps_at(arrears, 10, 0)
    most_mbps_at(arrears, 10.2, 0, thinner)
    assert most_mbps_at(arrears, 10.5, faint, thinner) == most_mbps


@pytest.mark.parametrize(("faint", "seconds"), [(0, 1), (40, FAINT_S + 1)])
def test_that_ends_when_the_link_recovers_or_has_stayed_weak(faint, seconds):
    most_mbps_at(arrears := Arrears(MESH), 10, 0)
    assert most_mbps_at(arrears, 10.1, 40) == 4.8
    assert most_mbps_at(arrears, 10 + seconds, faint) == math.inf


def test_links_that_were_weak_from_the_launch_hold_nothing_back():
    arrears = Arrears(MESH)
    assert [most_mbps_at(arrears, seconds, 40) for seconds in (0.5, 0.6)] == [math.inf] * 2


def test_f1661_an_apply_cancels_no_arrears_and_frees_no_districts_slots():
    most_mbps_at(arrears := Arrears(MESH), 0, 0)
    arrears.note_reach(0, ALL, frozenset(range(40, SIZE)))
    serve(arrears, {50: 1})
    assert pressing_at(arrears, 2) == set()
    arrears.take_mesh(generate_city(SIZE + 1))
    assert pressing_at(arrears, 3) == {50} and arrears.most_mbps == 4.8
