# F1203: a downpour is reported too slowly

**Found by** `python -m benchmarks.disasters`: `downpour` 7300012, a ring of 500, starved relays for 3.03 s. Seed 7300005 took 2.98 s.

**Cause.** After 1.7 s the leader knew of 29 unusable links, and a downpour needs 50 or more. Only two relays had said that they were dark, though 273 had no video. Lowering the count from 50 to 25 changed neither run.
The reports were there, but waited for next hops that the same downpour had spoilt.

**Fix.** That of [F1401](bug-F1401-words-wait-for-a-bad-next-hop.md), which was measured here only together with F1400's, F1402's and F1403's. The two runs take 1.79 and 1.73 s.

**Test.** `test_f1203_...` in tests/simulation/test_known_breaches.py.
