# W3: steadiness and switches were not judged on a lossy mesh

**Found by** outside checks of 0.2.0, by models.

**Cause.** One link with any rate of loss ended "calm" for the whole city and the whole run.

**Fix.** The first build of 0.3.0 judges layer changes under standing loss. Ragged switches and running rows are now judged too, unless a reception was really lost in the last 5 s. A rate alone excuses nothing.

**What stays.** A link that carries video and loses 1% loses something every few seconds, and then those two clauses are not judged. That is the promise's own condition: all switch together "while nothing fails or is lost". I weighed
judging only the relays whose own path lost nothing. But tables and requests share slots, so a loss elsewhere can delay them, and the audit would then call broken what the promise allows.

**Tests.** `TestSteadyUnderLoss` and `test_a_lossy_link_excuses_a_ragged_switch_only_if_it_has_lost_something`.

**Cost.** None.
