# W2780: a page that was starting called everybody dark, and a command printed that as raw JSON

**Found by** a tester, a model, who gave `notice` to a page that had just started.

**Cause.** Until the page has heard a controller, its port answers `/status` with 503 and the figures of a launch under the emulator, where everybody is dark. Commands print the body of any refusal.

**Fix.** On real roofs that answer counts everybody as not known. A command says in words that the page does not know yet.

**Cost.** None.

**Test.** `test_w2780_...` in tests/web/test_front_door.py.
