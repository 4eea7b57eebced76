"""Who may be left to wait for an upper layer, and what is kept for a district behind a weak link."""

import math

import numpy as np
import pytest

from lanterncast.nodes.controller.arrears import MOST_MEGABITS, Arrears
from lanterncast.nodes.controller.weak_district import LONGEST_S, WeakDistrict
from lanterncast.tools.maps.generate import generate_city

MESH = generate_city(200)
SIZE, LADDER, SECOND = len(MESH.relays), (1, 2, 2, 4, 3), MESH.radio.frames(1)


def serve(arrears, short, asks=5):
    """All get five layers, but for those in `short`."""
    received = np.array([short.get(relay, 5) for relay in range(SIZE)], np.uint8)
    arrears.note_service(LADDER, np.full(SIZE, asks, np.uint8), received)


def pressing_at(arrears, seconds):
    arrears.advance(round(seconds * SECOND))
    return arrears.patience.pressing


def test_a_relay_is_pressing_the_sooner_the_more_it_lacks():
    serve(arrears := Arrears(MESH), {7: 1, 8: 4})
    assert (arrears.patience.layers, arrears.usual_mbps) == (5, 4.8)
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
    arrears.note_present(frozenset(range(SIZE // 2)))
    serve(arrears, dict.fromkeys(range(SIZE // 2, SIZE), 1))
    assert arrears.patience.layers == 5 and pressing_at(arrears, 10) == set()


@pytest.mark.parametrize(("away", "most_mbps"), [(5, math.inf), (40, 4.8)])
def test_f1421_the_slots_of_a_district_whose_link_has_turned_weak_raise_no_rate(away, most_mbps):
    district = WeakDistrict(MESH)
    district.note(1000, 0, 4.8)
    district.note(1020, 0, 4.0)
    district.note(1050, away, 4.0)
    assert district.most_mbps == most_mbps


@pytest.mark.parametrize(("faint", "seconds"), [(0, 1), (40, LONGEST_S + 1)])
def test_that_ends_when_the_link_recovers_or_has_stayed_weak(faint, seconds):
    district = WeakDistrict(MESH)
    district.note(1000, 0, 4.8)
    district.note(1010, 40, 4.8)
    for frame in range(2):
        district.note(1000 + round(seconds * SECOND) + frame, faint, 4.8)
    assert district.most_mbps == math.inf


def test_links_that_were_weak_from_the_launch_hold_nothing_back():
    district = WeakDistrict(MESH)
    for frame in (50, 60):
        district.note(frame, 40, 4.8)
    assert district.most_mbps == math.inf
