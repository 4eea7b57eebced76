# W823: a second move of the only cable made the first late

**Found by** a tester, a model. With moves under 2 s apart and nothing failing, `run` sometimes exited 1 with `apply-not-in-force`.

**Cause.** The second move joined the first, kept all its gateways, and began the proof again. A chain of moves never ended. Replaced roofs and links share that code.

**Why the simulator had missed it.** A move takes only 1.4 s there, and a chain that soon returns to the first gateway ends at once. Five moves 0.9 s apart show it.

**Fix.** Once a replacement is 0.8 s old, a mesh that needs another is held until the first is stored. Nothing is held behind one that waits for a machine or a cable, and a mesh that needs no old path, such as an undo, is never held.

**Wrong guess.** That it shared T821's cause.

**Weighed.** To count the proof from the oldest order would leave the newest gateway none.

**Test.** `test_w823_...` in tests/simulation/test_moved_cables.py.

**Cost.** The answer to a held `apply`, and to any order after it, comes later: by 0.75 s in one simulated chain.

**The remainder.** On real processes, moves 1 s apart were still late. A move now waits for the one before it and then replaces all that wait, and its proof ends as soon as the new cable has carried 0.3 s of video.
One that would be late all the same is refused, so no chain breaks the promise. `test_w823_...` in tests/simulation/test_rollouts.py has eight moves at four paces, with none refused.
