# F35 (open): a far head-end whose delay wanders leaves the city on the base layer

**Found by** an independent tester, a model, who tried T67's fix on real processes, with 20 to 90 ms each way on a wide line. Before that fix the same line slowed the air to ten pictures a second, in all layers.

**Cause.** head_end/lines.py takes a lag well above the least for a queue. A step back up needs a whole second without one, and nothing notices that sending less did not shorten the lag.

**Fix.** None was tried.

**Test.** An expected failure in tests/head_end/test_slow_lines.py.
