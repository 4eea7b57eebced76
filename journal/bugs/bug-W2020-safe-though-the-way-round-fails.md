# W2020: `drain` and `apply` said "safe to switch off", and roofs went dark

**Found by** models as testers, on real roofs over IP. A page that went on saying so while it was cut off is part of W2024.

**How it showed.** The only way round carried 0.24 Mbps, or took 2.8 s by its own file, or was dead in one direction. The command exited 0, and viewers
behind the roof were dark for 6 to 29 s at a stretch, with the roof still on.

**Cause.** "Safe" followed from the file, the graph and the plan, and from no word of those concerned. The leader's trial ignored delay, and believed a link that
passed small packets, or passed them one way.

**Fix.** See [what "safe to switch off" rests on](../safe-to-switch-off.md). Those behind must say that the new path works, the page must be in touch, the trial counts a
late or thin way round as none, and the command takes its order back if the way round brings no video.

**What each part gained.** With only the take-back, and a leader that did not know the link to be thin, the longest wait at a viewer's socket was 0.5 s after a drain, 0.8 s with a policer,
and 2.0 s after an `apply`. Each is one run, and the delay was 2.5 s. The late way round and the one-way link are refused by the trial, with waits of 0.1 and 0.3 s.

**Cost.** `drain` answers after the delay and about a second.

**Tests.** tests/web/test_detours.py, and `test_w2020_...` in tests/simulation/test_ways_round.py. The judge of real roofs (tests/outside/roofs/truth.py) now reads
a drain that was taken back as one that held for a time.
