# S4: no repair beneath a rescue that a storm holds

**Found by** a tester, a model. With 40% of a gateway's packets late, nothing was committed for 70 s, through two relays' deaths.

**Cause.** Heavy loss everywhere holds the rescue for as long as it lasts, and nothing was committed in a rescue. The base layer went round the dead, but the newest plan still led through them.

**Fix.** Once such a rescue has had its 3 s, a tree with a broken link is repaired. That commit does not end the rescue, which would darken the city. A district that the rescue plan itself misses still waits.

**Test.** `tests/simulation/test_failures_in_a_storm.py`. On real processes the bug did not show again, even without the fix.
