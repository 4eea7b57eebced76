import runpy

import numpy as np

SOURCE = """
from lanterncast.system.native import native

@native
def first(values):
    return values[0]
"""


def test_processes_that_compile_for_different_types_at_once_do_not_swap_their_code(tmp_path):
    (source := tmp_path / "hot.py").write_text(SOURCE)

    def in_a_new_process(values):
        return runpy.run_path(str(source))["first"](values)

    assert in_a_new_process(np.array([7])) == 7
    (index,) = tmp_path.rglob("*.nbi")
    written_last = index.read_bytes()
    index.unlink()
    assert in_a_new_process(np.array([0.5], np.float32)) == 0.5
    index.write_bytes(written_last)
    assert in_a_new_process(np.array([7])) == 7
