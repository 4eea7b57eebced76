"""On radio interfaces each hop adds half the allowed lateness to a clock's bound, of half a guard."""

import pytest

from lanterncast.model.alteration import alteration, altered
from lanterncast.model.lineage import founding
from lanterncast.model.mesh import Layer, Mesh, Radio, Site
from lanterncast.nodes.standalone.setup import lateness_ns

RADIO = Radio(frame_ms=40, slots=40, slot_bytes=1290, guard_us=820)


def street(count, *, has_mast=False):
    """A mast is the last relay, and sees all the others."""
    sites = [Site(f"r{n}", 300 * n, 0, gateway=not n) for n in range(count + has_mast)]
    links = [(n, n + 1) for n in range(count - 1)] + [(n, count) for n in range(count) if has_mast]
    return Mesh("street", RADIO, (Layer(0.25, 1),), tuple(sites), tuple(sorted(links)), ())


def hops_of_time(mesh):
    """As site files have it."""
    return RADIO.guard_us * 1000 // lateness_ns(founding(mesh))


def test_time_crosses_a_street_that_was_set_up_whole():
    assert hops_of_time(street(12)) >= 11


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug F2203 is open")
def test_f2203_time_crosses_the_street_when_its_mast_is_off():
    assert hops_of_time(street(12, has_mast=True)) >= 11


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug F2204 is open")
def test_f2204_time_reaches_the_roofs_that_apply_adds():
    first = street(2)
    assert hops_of_time(altered(first, alteration(first, street(8)))) >= 7
