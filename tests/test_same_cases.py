"""A property test that passed once passes in every run."""

import importlib

from hypothesis import given
from hypothesis import strategies as st


def drawn():
    cases = []
    given(st.integers())(lambda case: cases.append(case))()
    return cases


def test_z7_the_cases_do_not_depend_on_the_run_or_on_what_was_imported(tmp_path, monkeypatch):
    before = drawn()
    (tmp_path / "numbers_of_z7.py").write_text(f"NUMBERS = {list(range(10**6, 10**6 + 500))}")
    monkeypatch.syspath_prepend(tmp_path)
    importlib.import_module("numbers_of_z7")
    assert drawn() == before
