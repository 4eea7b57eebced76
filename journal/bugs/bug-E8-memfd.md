# E8: `run`, `demo` and `node` crashed on conda's Python

**Found by** earlier outside checks, as the project's list of known bugs has it.

**Cause.** The TLS key was handed to `ssl` through `os.memfd_create`, which that build of Python lacks.

**Fix.** The first build of 0.3.0 uses a pipe.

**Tests.** `tests/testbed/test_this_machine.py` makes a whole run with that function removed.

**Cost.** None.
