# F1203: a downpour is reported too slowly (open)

**Found by** `python -m benchmarks.disasters`: `downpour` 7300012, a ring of 500, starves relays for 3.03 s. Seed 7300005 takes 2.98 s.

**Cause.** After 1.7 s the leader knows of 29 unusable links, and a downpour needs 50 or more. Only two relays have said that they are dark, and both are leaves, though 273 have no video. The rescue is called after 2.0 s, and takes a second to light the ring.

**Tried.** Lowering the least count of heavy links from 50 to 25 changed neither run.

**Not tried.** A downpour must now be spread over a third of the city, so 1% of the links might do once somebody is dark. That needs rough nights to show that no brownout then calls the rescue.

**Test.** `test_f1203_...` in tests/simulation/test_known_breaches.py is an expected failure.
