# K1721: a restarted page was ready before it had read the store

**Found by** a model as checker. For 0.8 s `/status` said `ready` with epoch 0, and so with no drain, guarantee or notice.

**Cause.** Readiness looked only at the surveys.

**Fix.** It also needs a commit.

**Test.** The one named K1721 in `tests/standalone/test_tallies.py`.
