# F2420: after a step of all clocks, a second gateway that restarts stays dark

**Found by** a tester (a model), with `finds/second-links/gateway-restarts-after-a-step.py`. **Open.**

It is what remains of T2206. The gateway was still dark after 50 s.

**Cause.** The running nodes keep the old time. `_WaryUplink.check_time` drops it for the wall clock once it sees a second gateway, and over plain IP nothing moves the others.

No fix has been tried.

**Test.** tests/test_open_finds.py, expected to fail.
