# T57: a crowd on slow links got 503 from an idle front port

**Found by** an independent tester, a model (`slow-crowd-is-refused.py`): 4,823 of 18,000 viewers whose requests came 1.5 s after their connections, and some of the operator's actions.

**Cause.** The port counted on the kernel to keep a connection until its request had come. With more of those than the listen queue holds, the kernel uses SYN cookies and hands them over at once.
The port then rationed each as a request of no known kind.

**Fix.** Nothing is rationed before it has spoken. web/front/pending_connections.py holds silent connections, and each is then judged like any other. The lobby is bounded, so G2 stays fixed.

**Test.** `test_a_request_that_lags_behind_its_connection_is_rationed_as_what_it_is` in `tests/web/test_front_door.py` turns the kernel's waiting off.

**Cost.** Up to 16,000 more open files, or half of the limit. Past that the oldest silent connection gets 503. A request whose first piece is incomplete is still rationed.
