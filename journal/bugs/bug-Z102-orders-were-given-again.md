# Z102: a test gave an order again until it held

**Found by** a reviewer, a model, reading the history of tests/cluster/test_growth.py.

**Cause.** After one failure, the helper `order` was made to repeat any command that answered "not yet". That would hide an order that is lost once, or takes over 7 s.

**Fix.** Each order is given once, and must exit 0.

**Test.** The tests of that file which give orders.
