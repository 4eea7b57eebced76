# Y7: a mass kill logged tracebacks

**Found by** the first build of 0.3.0, whose own note lists it.

**Cause.** Each child's SIGCHLD writes a byte to the event loop's wake-up socket. While a keeper waited for hundreds of children the socket filled,
and Python printed a traceback for each further signal. A SIGTERM at that moment would have been lost.

**Fix.** Such work runs with SIGCHLD at its default, and one signal is raised afterwards. Silencing the warning would have kept the lost SIGTERM.
Blocking the signal would only have sent it to another thread.

**Tests.** `tests/testbed/test_keepers.py` forces the flood. Killing 450 real relays at once gave no traceback, with or without the fix, so the cause is
from reading and from that test.

**Cost.** None.
