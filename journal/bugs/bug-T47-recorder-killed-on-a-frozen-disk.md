# T47: a recorder that was killed on a frozen disk stopped the air

**Found by** an independent tester, a model, whose viewers were dark until the thaw.

**Cause.** Its saving thread could not end, so its parent was not told and its socket stayed open. The hub waited for it.

**Fix.** The supervisor also looks, four times a second, for a part whose main thread has ended, and starts it again. The new recorder takes the old one's place at the hub.

**Test.** The one that names T47 in `tests/testbed/test_keepers.py`.

**Cost.** The conductor's loop waits 0.25 s for the old one, once.
