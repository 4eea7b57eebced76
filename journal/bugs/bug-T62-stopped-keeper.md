# T62: a keeper that alone was stopped put its nodes out of the run

**Found by** a tester's lead, which a developer, a model, repeated on real processes. With SIGSTOP for `lc head-end` the city was dark until SIGCONT, 10 s later. With it for the leader's keeper, the page showed no leader and the record a paused controller, which meanwhile committed four epochs.

**Cause.** A stopped keeper was treated as a lost machine, although its nodes ran and its launcher could have helped.

**Fix.** The launcher continues a stopped keeper at once, as it does the recorder (T41). A machine that is stopped whole has its launcher stopped too, and is left behind as before.

**Test.** The one that names T62 in tests/testbed/test_outside.py. A test in test_machines.py that holds a keeper stopped now stops its launcher too, so that it still does.

**Cost.** A keeper cannot be held with SIGSTOP. One that hangs in some other way is still not noticed.
