# F1640: in a crowd of facts, old words came before the later ones

**Found by** tracing [F1408](bug-F1408-the-heaviest-downpour.md). Radios held 9,000 facts on under 3,000 subjects, and half of those that reached the gateway were over 2 s old.

**Cause.** A later fact replaces an earlier one only if both are in one radio. A radio took 64 of a rank, so the rest waited further out, and were offered again and again in vain.

**Fix.** It takes 256 of a rank. Over twice as many then arrive in a frame. A larger crowd still waits where it arose.

**Test.** `test_f1640_...` in tests/mac/test_facts.py.
