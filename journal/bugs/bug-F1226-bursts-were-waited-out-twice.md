# F1226: a cut among bursty links was waited out twice

**Found by** tracing festivals on fair links, where a cut was repaired after 0.8 to 1.1 s and the backlog then cost a district its upper layers.

**Cause.** A relay that has seen bursts waits 0.3 s or more before it calls a link down. The controller then waited 0.4 s more, for the same reason.

**Fix.** The report says how long the relay has waited, and that counts. In heavy weather both waits stay.

**Test.** `test_f1226_*` in tests/controller/test_beliefs.py.
