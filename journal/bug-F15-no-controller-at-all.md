# F15: without a controller majority, darkness has no bound (open)

**Found by** the project's own documents.

**What is mended.** Any one controller calls the rescue, even one that has restarted alone ([F18](bug-F18-restarted-controller-calls-no-rescue.md)). A branch whose feeder dies is then lit in 1.5 s.

The audit no longer excuses an outage that a rescue could have ended while any controller was working.

**What is open.**

| Case | Why |
|---|---|
| No controller is alive | Only controllers judge who is dark. The gateways hear the same facts, and could call the rescue, so this is not impossible. It was not tried. |
| The frame is too crowded for the rescue to reach a relay | That takes a new plan, and no plan may run that a majority has not committed. |
| The only head-end restarts | It cannot tell the newest commit from an older one that a minority shows it, and to stamp an older one would break promise 2. |

**Test.** The expected failure in tests/simulation/test_without_a_majority.py.
