"""What is rewritten for mypyc computes the same. These run the new text uncompiled."""

import struct
from types import ModuleType

import pytest
from hypothesis import given
from hypothesis import strategies as st

from lanterncast.system.rewriting import rewritten

TEXT = b"""
from struct import Struct
from typing import NamedTuple
ALL, BIG, ODD, LIMIT = Struct("<Bb2HhIiq3sd"), Struct("!IH"), Struct("<?xQ"), -2
class Pair(NamedTuple):
    one: int
    other: int = 5
def work(data):
    a, b, c, d, e, f, g, h, text, number = ALL.unpack_from(data, 1)
    found = [ALL.pack(a, b, c, d, e, f, g, h, text[: a % 4] * 2, 0.5), repr(number), LIMIT**2, ALL.size]
    for one, other in BIG.iter_unpack(data):
        found += BIG.pack(*Pair(one=one, other=other)), BIG.pack(*Pair(other=other, one=one))
    return found, ODD.unpack_from(data), BIG.pack(*Pair(one=a))
def too_large():
    return BIG.pack(0, 1 << 16)
"""


def module_of(text):
    exec(text, vars(module := ModuleType("sample")))
    return module


PLAIN = module_of(TEXT)
NEW = module_of(NEW_TEXT := rewritten(TEXT, PLAIN))


@given(st.binary(min_size=42, max_size=42))
def test_structs_and_constants_give_the_same(data):
    assert NEW.work(data) == PLAIN.work(data)


def test_only_the_layouts_that_it_knows_are_rewritten():
    assert "ALL." not in NEW_TEXT and "iter_unpack" not in NEW_TEXT and "ODD.unpack_from" in NEW_TEXT


@pytest.mark.parametrize("module", [PLAIN, NEW], ids=["plain", "new"])
def test_short_bytes_and_large_numbers_are_still_errors(module):
    for wrong in (lambda: module.work(bytes(30)), module.too_large):
        with pytest.raises((struct.error, IndexError, ValueError, OverflowError)):
            wrong()
