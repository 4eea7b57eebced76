# W2023: air that a size cap deleted unchecked read as "kept"

**Found by** a tester (a model). With `--cap-mb 4` and busy loops beside the audit, 25 of 90 s were deleted
unchecked. Every verdict was "kept" and `audit` exited 0, though a drained roof had sent video in that time.

**Cause.** The audit doubted the promises only if no transmission at all was left. Otherwise it added a note.

**Fix.** Any air that the cap took unchecked makes the four promises and the steady quality *not shown*, and
`audit` exits 3. A breach in what is left is still *broken*. This doubt is entered last, so a more exact reason
is given where there is one.

**Cost.** A capped record of a release that had no following audit (0.4.0 and before) is now *not shown*, which
is the truth about it. `run` exits 0 for *not shown*, as it always has.

**Tests.** `test_w2023_air_that_a_cap_took_unchecked_is_not_shown`. Six tests had asserted "kept" for records
that were trimmed before any audit. They now assert that the unchecked air is the only doubt (`verdict_on`), so
they still tell that from a doubt about a plan or a burst.
