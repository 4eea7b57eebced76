# W1586: the label said "Live" before a restarted controller was back in the store

**Found by** a model as tester, in 3 of 4 restarts on real processes. The manual says to restart the next controller at "Live", which could cost the majority for a moment.

**Cause.** A member that was out of the store had 2 s of grace, like a cable that is being dialled.

**Fix.** Without the emulator it has none.

**Test.** The one named W1586 in `tests/standalone/test_page.py`.
