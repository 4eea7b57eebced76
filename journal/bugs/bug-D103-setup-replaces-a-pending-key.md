# D103: `setup` again replaced a pending key

**Found.** An independent tester, which is a model, found it on the real programs. Roofs with files from the first run went dark at the change.

**Cause.** `keys_for` kept only the running key, and always drew another.

**Fix.** The same time keeps its key, and a later time keeps the pending one too. An earlier time withdraws the later key with a warning: every roof needs a new file before then anyway, and a second thief may hold that key.

**Test.** `test_d103_a_key_that_is_yet_to_begin_stays`.

**Cost.** A change of key can no longer be put off. `setup` prints every change that is due.
