# T104: a damaged state file deafened a relay

**Found.** An independent tester, which is a model, found it on the real programs.

**Cause.** The saved frame had no checksum, and was believed for good.

**Fix.** It has one, and a damaged file is named and passed over. A mark that is whole but ahead of all the air lapses after two cycles, back to the start of its key, and the challenge of G101 decides. That covers files from 0.3.0, which have no checksum.

**Test.** `test_a_mark_that_is_ahead_of_the_air_is_named_and_costs_only_a_moment`.
