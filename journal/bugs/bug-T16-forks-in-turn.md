# T16: "restore all" stopped the air and blamed a healthy relay

**Found by** an independent tester, a model, which restarted 449 relays of one group and then resumed another. The air stood for 2 s, and that relay
was recorded as stalled.

**Cause.** The keeper forked all its nodes in one turn of its loop. The SIGCONT waited behind them, while the relay's radio was already on.

**Fix.** It forks one node in each turn. A kill or pause of one that still waits its turn takes effect as if it had been forked.

**Tests.** `tests/testbed/test_keepers.py`.

**Cost.** On 4 cores of a busy machine, forking 449 relays took 9.0 and 9.6 s, against 10.7 and 11.3 s in one turn. The tester's run still exits 1,
with or without this fix, since that is longer than promise 4 allows. Such a group is over three times the size that docs/running.md advises.

## Where the time goes (the rest is open, as part of Y3)

The tester's case was run once before and once after a second fix, on 4 cores of a busy machine. The figures count until the last of 448 relays had been forked.

| | Before | After |
|---|---|---|
| Wall time | 15.6 s | 9.6 s |
| CPU of the keeper, nearly all in `fork` | 4.6 s | 3.2 s |
| CPU of the relays | 17.7 s | 15.2 s |
| CPU of the controllers and the head-end | 15.2 s | 12.1 s |
| Longest outage, in air time | 6.48 s | 5.62 s |

**The second fix.** The launcher loaded numba, for one constant of the hub's, and PyAV before it forked the relays' keeper. So each fork copied 904 mappings, and now 577. A test in `tests/testbed/test_this_machine.py` holds that.

**Why it is still open.** All processes together take about 35 s of CPU, of which forking is a tenth. Four cores cannot do that in 3 s, and this city already takes 2.7 of them while nothing fails. The promise is broken,
not merely unshown, because the air waits for a relay that thinks but not for one that boots. Holding the air for boots was weighed and not built: it would freeze every other viewer, and only change the verdict's name.

**The outages that grew** with the first fix, from 5.3-6.9 s to 5.8-10.7 s, were not traced. They are in air time, and the air used to stand for 2 s of the forking, which is the likely reason.

**What forking ahead could gain** was measured later, without building it. A generated city of 220 relays ran on 3 cores of an overloaded machine, where it took about 1.9 cores while nothing failed.
All but the gateways were killed and then restored. For the second row they were restarted while the gateways were paused, and the time counts from resuming those, so it is no exact stand-in.

| Until all were lit | Runs | Wall, s | Air, s | CPU, s |
|---|---|---|---|---|
| As it is | 4 | 5.0 to 9.4 | 2.5 to 5.0 | 12.6 to 23.5, of which the keeper took 1.3 to 2.3 |
| Already forked and booted | 2 | 2.6 and 4.8 | 1.1 and 1.2 | 7.9 and 10.0 |

So a spare process for each killed relay might halve it, and the air would still slow. It would also move hundreds of forks to just after a mass failure, when the repair needs the cores, and do nothing for a restart that follows at once.

**Test.** `test_a_crowd_of_restarts_is_forked_within_the_3_s`, an expected failure.
