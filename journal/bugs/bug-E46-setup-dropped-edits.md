# E46: `setup` dropped edits that the manual says it keeps

**Found by** an independent tester, a model. A `viewer_port` of 8080 was replaced, and of two groups on one host the first got the second's `viewer_host`.

**Cause.** Only ports above the first were kept, and viewers' hosts were remembered by host and not by group.

**Fix.** A port is given up only when `--first-port` is raised past it, or names it. A group that keeps its seat keeps its `viewer_host`.

**Test.** The one that names E46 in tests/testbed/test_setup_again.py.

**Cost.** None.
