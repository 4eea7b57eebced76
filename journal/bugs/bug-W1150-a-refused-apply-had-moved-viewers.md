# W1150: an `apply` that was taken back had already disconnected viewers

**Found by** a tester, a model, on real processes, before any release had it.

**Cause.** Viewers were sent away as soon as the store held the `apply`, which used to be final by then.

**Fix.** The conductor and the deputies move viewers only once the new paths are proven, and the conductor also waits for the new roofs to start.
An `apply` that gets so far is taken back only if its plan then fails to come on the air in time, and in that case its viewers have been moved.

**Test.** `test_w1150_...` in tests/faults/test_order_client.py.
