# F2942, F2943, F2945: a small allowance of lateness let no packet through the gate

**Found by** a tester (a model), on real processes. The fix of [F2203](bug-F2203-time-runs-out-on-a-detour.md) caused it. Behind 22 hops of backhaul, or on a detour of 17 hops with a guard of 640 µs, no radio sent at all.

**Cause.** A deep plan takes a packet's allowance down to 20 µs. The gate still shut 20 µs before the deadline, since its margin came from the site file's allowance. The virtual clock's test has no gate.

**Fix.** The transmitter opens a new gate when a packet's allowance calls for another margin, which is at most a quarter of it. That loses one packet.

The same tester showed that a frame which fills the interface's MTU had no room to state its allowance, so F2203 remained there (F2945). Such a frame now states it in the field for its length, which it does not need. Release 0.5.0 reads all the rest of the frame then.

**Left as it is.** The plan's `hops` count backhaul too, so radios behind many such hops allow themselves less than they need to. In the detour's script the gateway dropped about 2% of its packets as late.

**Tests.** `test_f2942_f2943` in tests/trial/test_links.py, and the last test in tests/standalone/test_reach_of_time.py. All three scripts pass.
