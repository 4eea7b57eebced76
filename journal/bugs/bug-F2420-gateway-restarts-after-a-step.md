# F2420: after a step of all clocks, a second gateway that restarts stays dark

**Found by** a tester (a model), with `finds/second-links/gateway-restarts-after-a-step.py`. It is what remained of T2206. The gateway was still dark after 50 s.

**Cause.** The running nodes keep the old time. A gateway that started beside another dropped that for its wall clock, and only a roof with both radio and backhaul could move the others.

**Fix.** A gateway with no radio needs the time only to within 0.2 s. So it keeps its last process's, and after a reboot it takes the head-end's, if their wall clocks agree (`head_end/wall_time.py`). Nobody else notices.

By reading, a gateway with a radio had the same bug. It needs the time to microseconds, which nobody can tell it. So while one waits on the new time beside another gateway, the feed has them all follow the step, as for D2200.

**Ruled out.** Having everybody follow in both cases is one rule fewer, but would stop a whole show over IP for one gateway's restart.

**Cost.** With radios, that restart darkens everybody once, as in D2200. In a row of four it was for 3.6 to 5.9 s, with no overlap on the air. S3 keeps that open. The feed's fields belong to format 2. In format 1 only a quick restart of a gateway with no radio is cured.

**Tests.** `test_f2420` in tests/standalone/test_rooftop.py, and tests/standalone/test_wall_time.py. In the script the gateway's viewers wait 0.9 s, and 1.4 s after a reboot.
