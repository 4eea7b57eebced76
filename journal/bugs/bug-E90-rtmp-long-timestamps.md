# E90: a sender was cut off after 4 h 39 min

**Found by** an independent tester, a model, with a hand-made sender on real processes.

**Cause.** Past 24 bits a timestamp takes four more bytes. The specification of 2012 repeats them in each chunk, and many senders do not. The error was then swallowed.

**Fix.** The next four bytes are taken for a timestamp only if they equal it. A whole header in the middle of a message is allowed too. A sender that is dropped is logged with the cause.

**Cost.** From a sender that leaves them out, one chunk in a thousand million or so begins with those very bytes, and breaks the connection.

**Test.** `test_e90_…` in tests/sources/test_rtmp_senders.py.
