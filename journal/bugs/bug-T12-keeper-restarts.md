# T12: a keeper that met one OSError was never restarted

**Found by** an independent tester, a model, which took a keeper's file descriptors away for a second and killed one relay. All its relays stayed
dead.

**Cause.** Any OSError ended the keeper. The launcher took a reason in a first life for a failure to start, however late, and the conductor only
logged it.

**Fix.** A node that cannot be forked is reported dead and retried, while the others live. Beside the air, every failure of a role is retried once the
run counts. On another machine, only a refusal or an error in the first 10 s ends the command. The launcher's own failed fork is retried too.

**Tests.** `tests/testbed/test_keepers.py`.

**Cost.** None.
