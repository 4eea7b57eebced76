# T14: after a relay's restart, half of a large crowd was locked out for good

**Found by** an independent tester, a model, with 3,500 pages.

**Cause.** The relay accepted 200 connections a second from a queue that was 5 s long, and a page gives up after 3 s. So every connection that got a turn had been abandoned.

**Fix.** The first build of 0.3.0 keeps viewers connected while their relay restarts, and accepts 4,000 at once and then 1,000 a second. The tester's 3,500 pages are all there 5 s after the restart.
That only moved the trap, to a larger crowd after a restart of the server or the run, since the queue can still be over 3 s long. Now a connection that has been given up while there is a queue is closed,
and takes no turn. A longer patience in the page would have done too, but would slow the return of a phone that had lost its network.

**Tests.** Those that name T14 in `tests/viewers/test_server.py` and `test_full_server.py`. The second half is shown only by its test, not with a real crowd.

**Cost.** While there is a queue, a client that closes its sending side after its request gets no answer.
