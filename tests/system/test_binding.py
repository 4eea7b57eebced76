"""What is bound for mypyc computes the same. These run the new text uncompiled."""

from types import ModuleType

from hypothesis import given
from hypothesis import strategies as st

from lanterncast.system.rewriting import rewritten

TEXT = b"""
import math
from lanterncast.protocol.messages.cable import Light, Stamp, is_rescue
from lanterncast.protocol.messages.stamps import pulse_of
FADING = 0.93
def least(numbers):
    return min(numbers)
AT_IMPORT = least([3, 2])
def numbers(count, share):
    found = FADING**count, math.log(1e-5, share), math.log(share, 3), math.sqrt(count), math.pow(2, share)
    return found, math.log2(share), max(count, share, 0.5), min(1, count, share), sum([count, share])
def names(count):
    (one, other), (light, seen) = (count, -count), (Light.DARK, [])
    (one, other), (count, _) = (other, one), (one, 0)
    (seen.append if count % 2 else seen.extend)([one, other])
    match Light(count % 4):
        case Light.LIT:
            light = Light.OVERDUE
    return seen, light, Stamp(count, 1, 2, 3), is_rescue(count), pulse_of(count << 40)
def shadowed(max, is_rescue):
    return max([1, 2]), is_rescue([1, 2])
"""


def module_of(text):
    exec(text, vars(module := ModuleType("lanterncast.sample")))
    return module


PLAIN = module_of(TEXT)
NEW = module_of(NEW_TEXT := rewritten(TEXT, PLAIN, ["lanterncast.protocol.messages.stamps"]))


@given(st.integers(0, 5000), st.floats(0.001, 0.999))
def test_it_gives_the_same(count, share):
    assert NEW.numbers(count, share) == PLAIN.numbers(count, share)
    assert NEW.names(count) == PLAIN.names(count)


def test_a_local_name_is_not_taken_for_the_global_one():
    assert NEW.shadowed(min, len) == (1, 2)


def test_only_what_would_be_interpreted_is_bound():
    assert all(name in NEW_TEXT for name in ("_bound_Stamp(", "_bound_Light_DARK", "_copy_of_is_rescue("))
    assert "_bound_pulse_of" not in NEW_TEXT
