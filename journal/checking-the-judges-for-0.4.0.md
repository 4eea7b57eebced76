# Checking the judges for 0.4.0

**Question.** Is any judge or fault test kinder than the contract requires? **Yes.** Six holes were shown by planted breaches and closed, and those under "Still kinder" remain.

The reviewer is a model, and wrote none of the code that it reviewed. It read the changes from 84ce0e3 through **41183882**. Another model checked the reviewer's own changes.
To *plant* is to forge a small record, or to put a bug into a small simulation. Each plant was run once.

## Verdicts

| Judge | Verdict |
|---|---|
| The audit | Sound on promises 1 to 3, but for late switches behind a drain. It had one wrong verdict on promise 4, and three on orders. Those four are fixed. |
| The outside checker | As strict on the promises, with the same exception. It missed two kinds of ignored `apply`, and had three false alarms. Those are fixed. It has no clause on guarantees. |
| The swarm and `benchmarks/disasters.py` | They draw the faults that they drew at 84ce0e3, but ended too soon for viewers behind a delay. That is fixed. |
| `benchmarks/nights.py`, `local_failures.py` | Equal, and new and sound. The second shows viewers 3.5 s after its blow, and redraws only a blow that darkens nobody. |
| `faults/` | No kinder. An action that cannot reach every node is now refused whole, where it was carried out in part. |
| The simulator's costs | Planning is now priced by counted work. The other costs are unchanged. A relay still starts in 0.1 s however many restart, which is kinder than a busy machine (Y3). |

## Holes that were closed

Each has a test that failed before the fix.

| Planted | The verdict was | Fix |
|---|---|---|
| A head-end restarts with no majority, and its video airs at once. One relay is starved for 5 s, and dark for 3.5. | Kept. The wait was presumed to last until viewers saw that video (K3). | 44e75ed3 |
| A guarantee that fits is ignored, while another link, or every link, has a changing loss | Kept ([M7](bugs/bug-M7-loss-hides-an-unmet-guarantee.md)) | 44e75ed3 |
| A drain costs base pictures, while a link on another branch loses 5% | Kept | 44e75ed3, in the audit only |
| Two applies, 2 s apart, are both ignored | Kept, by both judges | 44e75ed3 |
| An `apply` that sets a guarantee is ignored | Kept, by the outside checker | 44e75ed3 |
| After the last fault of a swarm's run, relays hear pictures but never play again | Kept, since viewers saw only 1 s of it (K10) | 61c4cbf2 |

**The last fix showed that F5 is worse than was stated.** The 6.64 s of its test were all that the run had left. Played for 2.5 and 15 s more, it gave 9.14 and 21.64 s. So it lasts as long as the loss does.

The new rule on guarantees was tried in twelve towns of 80 relays, with changing loss on all links. It accused none of the honest runs. With the guarantee ignored, seven runs were short throughout, and it failed two.
It found no witness in the other five, though the honest controller met four of them. So it is sound, and far from complete.
In 40 new runs of the swarm, with orders, growth, loss or two head-ends, the stricter audit found nothing.

The outside checker's false alarms (cb9153b2) were these. It expected losses at a radio that had yet to boot, took a one-layer plan of an earlier mesh for a rescue, and took the launch for a takeover's freeze.

## Still kinder

| What | Evidence |
|---|---|
| No judge fails a run that denies the base layer to an access point behind a weak link, though there is airtime. | Planted: 3% of the time with the base, in an empty frame, is kept. Only `weak_base_share_min` shows it. |
| A relay behind a drained one may switch epoch late, though a drain is no failure. | Planted: a lag of 1 s passes both judges. The honest run had none. |
| After a break of 1 s a relay may skip pictures, which the contract allows only after a restart or reconnection (K2). | Planted: 2.9 s of missing pictures count as 1 s of darkness. Starvation shows all of it, so the verdict is right, but rates and darkness are flattered. |
| The audit stops an `apply`'s clock in a rescue, and while nobody is reachable (M4). | The outside checker fails M4's test, and the audit passes it. |
| An interrupt leaves the last 1.2 s uncounted (K11). A head-end's word that its line is slow gives *not shown* (K4). | From reading. Both are as [first found](checking-the-judges-behind-a-delay.md). |
| Both judges credit a restarted relay with what was sent while it booted. | From reading. It can shorten a starvation by the time of the boot, but no outage. |
| The tests that replay a disaster still end 4.5 s after it, to save time. | From reading |
| Two tests of Y6 and one of F19 pass with promise 4 broken (K9). | From reading. They are stated limits, for which the contract has no exception. |

## Edits that nobody had checked

| Edit | Verdict |
|---|---|
| 52ba028, the edges of a deputy's time | Stricter, and right. It doubts an outage that is under way at the join, but not a starvation. |
| d3a8f36, a new roof within 3 s | Stricter. It left all else unchecked in applies that follow each other closely, which is fixed above. |
| 1e095fd, a guarantee set by `apply` | Right. It follows the same rule as the run, by which an unchanged file leaves a live guarantee standing. |
| `audit/maintenance.py` | Its last change alters only the figure `stranded_aps`, and rightly. The whole file was read, and its holes are above. |
| The retry of a "not yet" order in `tests/cluster/test_growth.py` | **Kinder than the contract.** It accepts an `apply` that takes over 7 s, and neither test that uses it audits that run. So they show that growth works across machines, and not that it takes 3 s. The file's first test does audit that, on one machine. No earlier test was loosened. |
| `tests/planner/test_rescue.py` | As strict. What matters is that the rescue has the turns of the plan that runs, and both ways to a first plan are now checked. |
| F15's three expected failures, now limits | The contract allows all three waits. The successors are audited, and demand light within 3 s of a majority. Nothing was cured. |
| Districts of 500 relays | The contract allows any size, but the change made two fault tests easier. Both are also run with 320, and both now pass there. |
| `test_a_revision_only_appends` | **It had no whole successor**: nothing tested that another radio is refused. `tests/model/test_alteration.py` now covers all of it. |
| The roof that is switched on early | The story that replaced it has no rescue, and passes a roof that speaks in one (planted). `tests/messages/test_growth_model.py` catches that, so together they are as strict. |

## Expected failures

All sixteen name their exception. Run with the marks off, fourteen failed, each on the bug that it names. The two in `test_backlog_in_a_rescue.py` passed.

## Edits made for this release

| Edit | Verdict |
|---|---|
| 393b7e7c, the audit's speed | Equal. The threads share no table, and only one reports collisions. |
| 9ec99bae, the simulator's warm-up; 47714c52, 55fd4bf5, 70aedfe6 and d3aa4851, pointers and rigs | Equal |

## Not read

The product, but for what a judge's rule depended on. In `faults/`: `notes.py`, `roofs.py` and `service.py`. In `tests/outside`: the changes to `figures.py`, `repairs.py`, `orders.py`, `coding.py`, `plants.py`, and its own tests.
The simulator's crews and rooftops. The tests K7, K8 and K12 to K14 of the earlier review, and the trial's, were not looked at again.
