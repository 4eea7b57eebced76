# F36: a far standby neither forwarded nor took over when the active one's cable was cut

**Found by** an independent tester, a model, on real processes. With a round trip of 0.2 s the city was dark for 14.6 s of 15, and Hand over did nothing.

**Cause.** [T50](bug-T50-far-standby.md)'s mistake, in a second place. The other head-end's word counted only while its own frame was at most 15 old. A far head-end learns the time one trip late, so its word is a round trip old on arrival.
T50's simulated standby knew the true time, which hid this.

**Fix.** Words and grants now go stale by one rule.

**Tests.** Those named F36 in tests/head_end/test_slow_lines.py, which failed without the fix. The tester's script now gives 0.9 s.

**Cost.** A far standby's death is noticed up to 0.07 s after its last word has arrived.
