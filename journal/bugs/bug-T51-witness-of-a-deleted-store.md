# T51: a witness remembered a deleted store, and a whole majority later waited

**Found by** an independent tester, a model, on real processes. The store's folders were deleted, and one head-end joined the next run late, with its watermark handed on.

**Cause.** A founding numbers its revisions above the witnesses' only if it hears them all. A watermark never fell, so the late one stayed above every disk, and each later
founding without all controllers waited for the epochs that it claimed. Folders put back from a backup would do the same, and so would a keeper that had never stopped.

**Fix.** A member that has caught up, and still finds a witness ahead of the store, tells it to forget. That needs no proof, since a watermark may be lost at any time. It is then
trusted again in the usual way. Each watermark has a random name, which changes when it forgets, and trust is given to the name that was heard before the catching up.

| Option | Why not |
|---|---|
| A name for each store | A backup has the same one. |
| Lower the watermark to the store's level | A commit between the reading and the lowering would leave it old. |
| Found again, above the witness | Members leave one by one, and are let back in before a majority has left. |

**Tests.** Those that name T51 in `tests/store/test_witness.py` and `tests/head_end/test_witness_round.py`.

**Cost.** The witness's messages have changed. For about a second after such a head-end joins, it proves nothing.
