# T73: a disk that could not be emptied blocked every action

**Found by** an independent tester, a model, who tried W55's fix on real processes with a read-only and a frozen disk. Even the `kill` that calls it off waited.

**Cause.** W55's fix answered only once the disk was replaced, and the front port takes actions one at a time.

**Fix.** After 7 s the answer is an error which says that the disk is not replaced yet, and is still being tried. At first that was all, so other actions waited for those 7 s.
Now the front port lets the next action pass one that has had no answer for 0.5 s. Only an action that may name the same controller waits, with those behind it ([D37](bug-D37-restart-undid-a-later-kill.md)), since neither could otherwise be told whether the disk was replaced.

**Tests.** `test_t73_…` in tests/testbed/test_orders.py and tests/web/test_action_turns.py, which failed without the fix.

**Cost.** Other actions wait for up to 0.75 s, a `kill` of that controller for the try in hand, and the rest on it for up to 7 s. This is the one error after which the action may yet happen.
