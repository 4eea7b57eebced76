# W12: a signal while compiling crashed the run

**Found by** the tester's script for [lost signals](bug-W12-lost-signals.md), run again after that fix. One SIGINT in about 24 gave exit -11.

**Cause.** The handler raised wherever Python happened to be, which while compiling is mostly inside numba or llvmlite. That one crash was not caught in a debugger. A crash of the same kind was: compiled code that
returns a named tuple calls back into Python and does not look for an error, and a loop of such calls under an alarm died of SIGSEGV at once.

**Fix.** An interrupt is raised only while the stack holds nothing but this package and the standard library. Until then a thread repeats a harmless signal every 2 ms. The cache of compiled code raises it before
and after each function, so a long compilation still ends soon. Then 322 first runs, each sent one SIGINT or SIGTERM 0.3 to 7 s into its start, all exited 130 within 2.4 s and with no traceback.

**A first attempt** waited for a safe place with a profiling function. A loop that calls only compiled code makes no profiling event of its own, and was never interrupted.

**A second cause** showed in a full run of the tests, as exit -2. CPython notes an interrupt that leaves the `exec` of a string, as when a dataclass is made, even if it is then caught. Under `python -m` it
ends by SIGINT for that. Running an empty `exec` clears the note.

**Tests.** `tests/testbed/test_endings.py`. Without the fix one of them exits -11.

**Cost.** Ctrl-C waits for the library call that is under way.
