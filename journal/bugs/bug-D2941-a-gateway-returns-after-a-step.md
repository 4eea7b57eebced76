# D2941: after a step of all clocks, a radio gateway's return collides for 3 to 4 s (open)

**Found by** a tester (a model), with `finds/fifth-links/gateway-restart-after-a-step-collides.py`. All clocks step by 1 ms, and one of two gateways is later off for 11 s. Their streets interfere, but no radio link joins them. There were 21 to 26 overlaps, in 4 runs of 4.

**Cause.** It hears no air and has no peers, so it goes on the air at once, on its wall clock. Only then is the other told to follow the step ([F2420](bug-F2420-gateway-restarts-after-a-step.md)), and that one's roofs keep the old time for 3 s more. By reading, the two kept different times for good before that fix.

**Not tried.** A gateway could wait out the others' old air before its first packet, if a feed told it that any had been stepped. A step of under a frame is not in the feed now.

**Test.** tests/test_open_finds.py, expected to fail.
