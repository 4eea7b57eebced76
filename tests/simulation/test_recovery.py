import pytest

from lanterncast.controller.recovery import recovery_warning, worst_recovery_s
from lanterncast.maps.generate import generate_city
from lanterncast.model.mesh import Layer, Radio
from lanterncast.planner.search.first_plan import find_plan
from tests.simulation.stories import running, sketch

EVERYTHING = {"relays": ["all"], "controllers": ["all"], "head_end": True}


def chain(hops, frame_ms=10):
    radio = Radio(frame_ms=frame_ms, slots=12 * frame_ms, slot_bytes=54 * frame_ms)
    return sketch("g" + "".join(chr(0x100 + hop) for hop in range(hops)), radio=radio)


@pytest.mark.parametrize("mesh", [chain(8), chain(60), chain(30, 20), generate_city(120, 3, "strip")])
def test_a_reboot_of_everything_takes_about_as_long_as_was_foreseen(mesh, tmp_path):
    with running(mesh, tmp_path, clean=False) as city:
        city.do("kill", **EVERYTHING)
        city.wait(0.3)
        city.do("restart", **EVERYTHING)
        city.wait(5)
    foreseen_s = worst_recovery_s(mesh, city.commits[1].plan)
    assert 0.7 * foreseen_s <= city.report.longest_outage_s <= 1.1 * foreseen_s
    assert city.report.ok or recovery_warning(mesh, city.commits[1].plan)


def test_depth_and_long_frames_are_warned_of():
    warnings = [recovery_warning(m, find_plan(m, steps=5)) for m in (chain(60), chain(100), chain(35, 20))]
    assert warnings[0] is None
    assert "100 hops" in warnings[1]
    assert "20 ms" in warnings[2]


def test_a_frame_with_no_room_for_a_fallback_is_slower_to_recover():
    meshes = [generate_city(200, 1, "grid", radio=Radio(slots=n), layers=(Layer(0.8, 2),)) for n in (60, 200)]
    crowded_s, roomy_s = (worst_recovery_s(mesh, find_plan(mesh, steps=5)) for mesh in meshes)
    assert crowded_s > roomy_s + 0.5
