# Z502: a standalone relay waits for a core

**Found by** a developer, a model, who ran the trial beside load in search of Z500. ffplay paused for up to 48 s, and the gateway often filled under 200 of its usual 500 slots in 10 s.

**Cause.** Only the transmitter had a real-time priority. The relay that fills its slots works just 10 ms ahead, and took turns with planners, players and everything else.

**Fix.** The relay has one too, below the transmitter's, and logs a refusal. Ten trials in a row then passed on four cores, some beside tests and compilation. On two cores, one of two passed without it, and two of two with it.

**Test.** `test_z502_` in `tests/standalone/test_rooftop.py`.

**Cost.** Twelve relays and their transmitters take about 1.5 cores before anything else runs. On two cores that also had other work, a trial's controllers starved once. A flood of packets now takes a roof's core from its viewer server.
