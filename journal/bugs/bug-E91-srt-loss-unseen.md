# E91: a far SRT line lost sound under "Live"

**Found by** an independent tester, a model, on real processes.

**Cause.** libsrt's latency of 120 ms could not be changed. Nothing counted what a feed lost. libsrt refuses a wrong passphrase without telling its user.

**Fix.** The latency is 1 s, or what the address says (../ingest.md). Damage is counted where packets are decoded, so it shows for any kind of live feed, and not only
SRT. libsrt now lets every caller through its handshake, and the door hangs up on one whose key it could not unlock, before any read, and logs it.

**Test.** `test_e91_…` in tests/sources/test_ingest.py and test_switcher.py.
