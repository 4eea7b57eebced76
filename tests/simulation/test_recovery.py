from dataclasses import replace

import pytest

from benchmarks.takeovers import UNPLANNED_S, Freezes
from lanterncast.model.mesh import Layer, Radio, link
from lanterncast.nodes.controller.recovery import longest_recovery_s, recovery_warning, worst_recovery_s
from lanterncast.planner.search.first_plan import find_plan
from lanterncast.tools.maps.generate import generate_city
from tests.simulation.stories import quick_line, running, sketch
from tests.simulation.watching import longest_break_s, play_out

EVERYTHING = {"relays": ["all"], "controllers": ["all"], "head_end": True}


def chain(hops, frame_ms=10):
    radio = Radio(frame_ms=frame_ms, slots=12 * frame_ms, slot_bytes=54 * frame_ms)
    return sketch("g" + "".join(chr(0x100 + hop) for hop in range(hops)), radio=radio)


def reboot(mesh, directory, clean=True):
    """Everything at once. It must take about as long as was foreseen."""
    with running(mesh, directory, clean=clean) as city:
        city.do("kill", **EVERYTHING)
        city.wait(0.3)
        city.do("restart", **EVERYTHING)
        city.wait(5)
    foreseen_s = worst_recovery_s(mesh, city.commits[1].plan)
    assert 0.7 * foreseen_s <= longest_break_s(city.report) <= 1.1 * foreseen_s
    return city


@pytest.mark.parametrize("mesh", [chain(8), chain(60), generate_city(120, 3, "strip")])
def test_a_reboot_of_everything_takes_about_as_long_as_was_foreseen(mesh, tmp_path):
    """Bug W16: this once passed any failed audit where `plan` had warned. That case is a known breach.

    Bug W529: the last of 120 relays to start then waited as long for its buffer as the first.
    """
    reboot(mesh, tmp_path)


def test_depth_and_long_frames_are_warned_of():
    warnings = [recovery_warning(m, find_plan(m, steps=5)) for m in (chain(60), chain(100), chain(35, 20))]
    assert warnings[0] is None
    assert "100 hops" in warnings[1]
    assert "20 ms" in warnings[2]


def test_a_frame_with_no_room_for_every_rescue_slot_is_slower_to_recover():
    meshes = [generate_city(200, 1, "grid", radio=Radio(slots=n), layers=(Layer(0.8, 2),)) for n in (60, 200)]
    crowded_s, roomy_s = (worst_recovery_s(mesh, find_plan(mesh, steps=5)) for mesh in meshes)
    assert crowded_s > roomy_s + 0.5


def ring(relays, frame_ms=10):
    """Two relays wide, so that a plan has listeners on the way round."""
    mesh = chain(2 * relays - 1, frame_ms)
    pairs = {
        (2 * place + a, (2 * place + b) % (2 * relays))
        for place in range(relays)
        for a, b in ((0, 1), (0, 2), (0, 3), (1, 2), (1, 3))
    }
    return replace(mesh, links=tuple(sorted(link(*pair) for pair in pairs)))


def test_the_long_way_round_a_ring_is_warned_of():
    small, large, slow = (
        recovery_warning(m, find_plan(m, steps=5)) for m in (ring(50), ring(80), ring(40, 20))
    )
    assert small is None
    assert "detour of 76 hops" in large
    assert "detour" in slow


def test_a_ring_that_is_cut_as_it_reboots_is_rescued_before_the_cut_is_found(tmp_path):
    mesh = ring(48)
    with running(mesh, tmp_path) as city:
        assert city.rescues == []
        city.do("kill", **EVERYTHING)
        city.wait(0.3)
        alive = [site.id for number, site in enumerate(mesh.relays) if number not in (8, 9)]
        city.do("restart", **EVERYTHING | {"relays": alive})
        city.wait(6)
    assert not city.commits[city.rescues[0] - 1].down_links
    assert longest_break_s(city.report) < 3


@pytest.mark.parametrize(("hops", "slots"), [(60, 1), (90, 4)])
def test_the_time_keeps_reaching_the_far_end_of_a_deep_city(hops, slots, tmp_path):
    line, plan = quick_line(hops, slots)
    with running(line, tmp_path, first_plan=plan) as city:
        city.wait(8)
        play_out(city)
    assert city.report.longest_outage_s == 0


def test_takeovers_do_not_freeze_the_far_end_of_75_hops_for_long(tmp_path):
    line, plan = quick_line(75)
    with running(line, tmp_path, head_ends=2, first_plan=plan) as city:
        watch = Freezes(city)
        city.wait(2.5)
        for _ in range(2):
            city.do("pause", head_end=True)
            city.wait(2.2)
            city.do("resume", head_end=True)
            city.wait(1)
        play_out(city)
        assert watch.take_longest_s() <= UNPLANNED_S


def test_q7_the_longest_recovery_allows_for_the_long_way_round():
    plan = find_plan(mesh := ring(80), steps=5)
    assert worst_recovery_s(mesh, plan) < 3 < longest_recovery_s(mesh, plan)


def test_q2_a_guard_that_the_time_cannot_cross_the_city_with_is_warned_of():
    mesh = replace(chain(40), radio=Radio(guard_us=1))
    assert "guard" in recovery_warning(mesh, find_plan(mesh, steps=5))


@pytest.mark.parametrize(("hops", "forbidden"), [(60, False), (80, True)])
def test_the_warning_says_when_no_plan_could_be_in_time(hops, forbidden):
    mesh = chain(hops, 20)
    assert (
        "No plan can do it in under 3.2 s" in recovery_warning(mesh, find_plan(mesh, steps=1))
    ) == forbidden
