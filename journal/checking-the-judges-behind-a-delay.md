# Checking the judges and fault tests behind a delay

**Question.** Is any judge or fault test kinder than at 84ce0e3, beyond what the contract's new clauses require? **Yes, in the places below.**
The checker is a model, and wrote none of these changes. It read the differences from 8b350e1, which only moved packages, up to **eb21857**. Lines are as of that commit.
*Measured* means that it forged a record with tests/audit/stage.py, or simulated the story once. The simulations and the record of K3 were made at 0cdf958. The rest is from reading.

## Judges that are still kinder

| | Where | What | The smallest change that is as strict |
|---|---|---|---|
| K2 | audit/playout.py:51, tests/outside/playout.py:22 | **A relay can excuse its own missing pictures by playing sooner.** The contract allows that after a start, restart or reconnection. The audit allows it after any row with no layers, and the outside checker after any row. Measured: r3 never hears 2 s of the base, and writes a break of no length, `(950, 0, 175), (950, 2, 225)`. Darkness and the worst-served rate are a clean run's, 1.80 Mbps. Honest rows give 1.53 and an outage of 2 s. Only starvation shows it. The product waits 1 s, but after any break, so under bursts it reported an outage of 1.0 s beside a starvation of 4.31 s. | Count skipped pictures as outage, unless the record shows that the relay was restarted or unreachable. |
| K3 | audit/outages.py:150 | A restarted head-end with no majority is presumed to wait for the delay and 0.3 s, where it was 1.3 s. That is used for starvation too, which has no buffer. Measured: its video airs at once and one relay starves for 5.04 s. That is excused, and is a breach in a record with no delay. With a delay of 5 s, 7.04 s is excused. The clause on outages still caught both. | For starvation, keep 1.3 s, and go by when relays were fed. |
| K4 | cluster/live_run.py:377, audit/schedule.py:126, audit/steadiness.py:44, benchmarks/nights.py:28 | Between machines, a head-end's own word that its line is slow turns a ragged switch, or too many layer changes, from *broken* into *not shown*. `ok` stays true, and `run` exits 0. No clause allows it. It never gives *kept*, and excuses no outage. | Put it in the contract, or keep the breach. Have `nights` read the verdicts. |
| K10 | simulation/stories.py:14, benchmarks/disasters.py:42 | Runs still end 3.5 and 4.5 s after the last fault, so viewers are shown 1 and 2 s of what followed. Starvation covers the air. A relay that holds those pictures and cannot play them no longer reaches 3 s. | Wait for the delay before the count ends. Raising the constants would change what the swarm's seeds draw. |
| K11 | cluster/conductor.py:280 | An interrupt leaves 1.2 s uncounted unless viewers have been dark for 3 s. A break that began 3 to 4.2 s before it was a breach (W74), and is now kept. [The author says so](process-tests-behind-a-delay.md). | Let the air run on at every interrupt. |

## Tests that are still kinder

Paths are under `tests/`.

| | Where | What | The smallest change |
|---|---|---|---|
| K1 | simulation/test_heavy_loss.py:46 and :60 | The first passed at 84ce0e3. It went on passing on a run that broke promise 4 (measured: starved for 4.31 s), since it read only the outage. It is now an expected failure, as both seeds of the second are. None is strict or has a ceiling on starvation. | Fix Y4. Until then, `raise_if_late` with a ceiling. |
| K7 | controller/test_rescue.py:270 | F39 now has those behind the down links say that they are dark. It called the rescue on their silence, which is all that a cut-off relay can offer. | Keep the silent case, with the longer wait as its limit. |
| K8 | controller/test_beliefs.py:211 | Links that return with 2% loss had to delay no later failure. The test now demands that they delay it by 0.4 s. | Restore it, or name the cost as a decision. |
| K9 | head_end/test_necessary_waits.py:34, :52, :61 | Y6, twice, and F19 were expected failures. They are now plain tests that let promise 4 be broken. The contract has no new exception for them. | Keep an expected failure for each, or add the exceptions. |
| K12 | simulation/test_loss.py:41 and :70 | At 20% leaves may dip to the base, where at 13% all had to hold two layers; the 13% case is stricter than it was. Beside weak leaves, the others' changes are not counted. | Count the changes at :70, as :41 now does. |
| K13 | simulation/test_rescue_on_the_air.py:120 | "Back in two seconds" now looks at 4.5 s. Nothing says when the air recovered. | Limit `delay_ms_max`. |
| K14 | controller/test_controller.py:349, controller/test_beliefs.py:172 | Loss is planned for once a relay is overdue, and not once it is dark. The rise that must be followed went from 15% to 28%. These follow the new design, and no clause. | None, if that is meant. |

## Found, and mended by eb21857

- `simulate` believed every head-end that called its line slow. Now only a story that slows one does (simulation/simulation.py:105). Two benchmarks now ask that all be kept.
- A row could skip pictures with no break at all. The audit now calls that a breach; K2 is what is left.
- K5: the test that a standby hides a death passed with no standby (measured). It now limits starvation to 0.3 s, between the 0.01 s with one and the 0.41 s without.
- K6: "leaves the others steady" and F9's "at most four changes" counted no changes. Both do again.

## Kinder only as the contract requires

- The limit of four changes binds no minute in which a path's loss changed. So it binds no such path in a story that sets a loss and lasts under a minute, and **a test must count for itself**.
  The path is the running tree's, so a plan could free an access point by routing it over a bursty link for a moment. Nothing suggests that one does.
- Steadiness resumes 5 s and the delay after an event. A raise may wait the delay longer.
- "No darkness" after a short cut or flap is easier to meet, since a break that is made good in time costs nothing.
- Lossless leaves may pay for a weak one's base layer. A block in one direction counts as a cut.

## As strict, or stricter

- Starvation is judged to the last counted frame, since the air runs on for 1.2 s. A killed relay loses what it heard. An XOR gives one packet at once, or none.
- Long bursts no longer suspend the rule on layer changes for other paths. A viewer server's darkness now counts.
- record/blame.py decides who is charged, and no verdict. simulation/costs.py charges more. simulation/random_runs.py is unchanged.
- In tests/store, tests/messages, tests/cluster and tests/faults no limit was widened, and no seed changed. T1 and T18 became plain tests of waits; they were expected failures.
- The outside checker has no excuse for slow lines. The plants that it now runs only on a record of 0.3.0 have successors by name in tests/outside/test_delay.py, or are outdated by the clause on bursts.

## The authors' lists

[The fault tests' list](fault-tests-behind-a-delay.md) says that every limit on the outage now covers starvation; K1's did not. Its row on Y4's seeds is out of date.
[The process tests' list](process-tests-behind-a-delay.md) says that the times between faults are as they were. In cluster/test_standby.py they can be shorter, which is no kinder.
[The unit tests' list](tests-of-the-new-transport.md) owns up to K7, K8 and most of K14.

## Not read

The transport itself. The tests in tests/mac, relay, stream, air, planner, viewers, machines and web, so the successors claimed for their removed tests are unchecked.
In tests/outside: districts.py, test_districts.py, test_draw.py, and the bodies of test_delay.py. The new tests of recording, and those of tests/audit other than test_delay.py.
Of files that changed, mostly only the changes were read. No test suite was run, and nothing on real processes.
