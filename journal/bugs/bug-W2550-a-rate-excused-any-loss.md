# W2550: in the audit, any rate of loss excused any number of losses

**Found by** a model that read W2036's new clause.

A link that was told to lose 10% could be on record as losing everything. In bursts that counts as a cut, and so excuses an outage.

**Fix.** Each direction of each link has a cumulative-sum score: how much likelier its latest draws are with four times the odds of loss than with its rate. A packet is a draw, or in bursts a stretch of `burst_ms` is. A score over 35 is `loss-without-cause`. A sound draw reaches that with a chance under 1e-15, so a night of 4,000 relays raises no false alarm.

**Not chosen.** A count for each window would miss a short blackout in a long window, and would depend on where windows end.

**What still passes.** At 10%, about 30 lost draws in a row, or a lasting loss of up to about 19%. Thirty bursts of 600 ms are 18 s. A loss within 1 s of a change of `burst_ms` is not scored. Too few losses are no breach.

**Cost.** None. The check is now two compiled passes, with no sort. On 600 relays with real rooftop loss for 8 s it takes 0.73 to 0.82 s of CPU, and took 1.64 to 1.68 s.

**Test.** The one named W2550 in tests/simulation/test_judges_of_causes.py. Its four cases passed the audit before.
