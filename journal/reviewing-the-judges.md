# Whether the judges had grown kinder

Between 0.2.0 and 3f64cc9 the outside checker was loosened after false alarms, and the simulator's charge for an improvement was
halved, each by someone who wanted a run to pass. Every changed line of `audit`, the costs and `tests/outside` was then read against the promises.

| Change | Verdict |
|---|---|
| Pooled slots; a twin that does not replace the committed ladder; a resumed store's twin; a plan's file read only when whole | They follow the promises as written. |
| A relay killed and restarted within one frame is no fault of the ladder | Right. The same blind spot was still in the count of viewers. |
| Any failure within 3 s may own an outage | Too kind. A failure that takes a relay off the running plan must now own its outage, also one dated before it. |
| A viewer's pictures may be 1.2 s behind, not 1 s | Right. I first allowed it only at relays that were mending losses. A real run showed a relay waiting as long for an upper layer with nothing to mend. |
| A viewer server's crash left no trace | Too kind, and the product's fault. The commands' check now crashes one. |
| The halved charge | Right. At a load of about 40 on 32 cores, none of 848 improvements took its charge. The closest was 644 ms in nycmesh, where about 720 is charged. Of 606 repairs, two in small cities ran over, by 10 and 13 ms. |

## False alarms that fresh cities found

Most had one cause. A break is dated from when a picture was due, which can be up to 1 s before whatever spoiled it, so any window
that ends at a fixed frame takes in the start of the next event's damage.

| Seed | Alarm | Why it was the checker's |
|---|---|---|
| 3310007, 119 relays | A repair hid an outage of 0.63 s | The relay was waiting for a picture when it was paused. The report charges that to the pause. Seed 2081110 had this alarm once with real processes, and neither a real run nor three simulations brought it back. |
| 2310019, 163 relays | A ladder cost pictures | A later plan took the layer on purpose. |
| 4310026, 142 relays | A takeover froze viewers for 11 s | A trunk died 3.1 s after it. |
| 2030006 | A rescue stayed too long | A launch was not counted as a fault, so every rescue at launch was overdue from its first frame. |

The rules for a rescue are the design's and no promise. Three were widened: its cause is judged by the plan that each failure
struck, it may begin in a storm in which it was already allowed to stay, and a head-end that has only just restarted may take over through it.

## Two head-ends

The record does not say which head-end is active, and the checker does not ask. It owes the base layer while either is live with an
uncut cable, and allows no jump in picture numbers to share a packet. The limit of 1.5 s is judged only where both had been up for 5 s
and no relay or link changed, and under loss only at the gateways. The figure `takeovers` says how many were judged, so an empty check shows.

## A second review, of everything since 0.2.0

It covers what changed in the judges after 3f64cc9, and every test that was removed or whose limit, wait, workload or seed changed since 0.2.0.

| Change | Verdict |
|---|---|
| `audit` excuses a restarted head-end only while each working one is waiting | It follows the contract. |
| `audit` does not judge what a size cap removed | Right, since the report then says that it is not whole. |
| The costs, the stories, the swarm and `benchmarks/disasters.py` | No charge fell but the one above. Two head-ends add stories, and an old seed draws what it drew. |
| The outside checker's faster search for clashes, and its sizes for chains of layers | The first finds the same pairs. The second left a false alarm, which is below. |
| `test_restraint`: only announced trouble frees a change, and no longer any epoch | Stricter. |
| `test_neighbours` reports a burst as 10% loss for 8%; `test_headroom` wants 10 slots for 9 at 20% loss; `test_lossy_search` wants 1.4 Mbps for 1.5 | These pin the planner's margin, which grew. They cost rate and excuse no fault. The case with two senders went from 20% to 15%, and is back. |
| `test_stream` skips a gap after 85 silent frames, not 45 | It follows the design: a gap of 0.45 s is now fetched, and `test_loss` holds that a burst costs no picture. |
| The deep takeover's xfail also takes a breach of promise 4 (bcdf949) | Honest, since it still fails on promises 1 to 3. But it recorded a new breach, and no fix. |
| Under churn, a step may change over 80 rows if it lifts the lowest rate | **Kinder.** Four of its 20 steps change 159 to 223 rows. Local steps keep the limit, and nobody may lose a layer. |
| The worn plan starts from 100 steps of search, not 20 (cc99199) | **Wrong.** It failed either way, because the search mends the order before a renewal can. It has 20 steps again, and is only repaired before it is renewed. |
| The district fallback's tests are gone, with the one that spared the far side of town | They went with the fallback. The rescue takes the whole city's upper layers by design, and its tests limit when and for how long. |
| `audit` leaves a picture out of `delay_ms_max` if its relay was killed on the way (70c3042) | Right, for it had joined packets from two lives. It also leaves out one that was fetched whole after the restart, which the outside checker counts. |
| `audit` frees layer changes for 4 s before a head-end's pause or a cable's cut from `outside` (ac78cef) | **Kinder**, on purpose: real partitions reach the record 2.2 to 4.1 s late, and something had failed. It excuses no outage. The outside checker does not follow, since by the contract a cable is broken only while the record shows it. |
| Four known breaches became tests, and the xfail for head-ends that flap has a gap of 0.05 s for 0.1 | All four kept their seeds, timing and limits. The mass failure in a crowded frame had passed by luck, and is an xfail again. The flapping is a new, harder case. |
| Starved upper layers no longer return at once in `test_restraint`, unless the leader announces trouble; `test_weather` has a longer window | Both leave fewer changes free, so they are stricter. |
| Large switches under loss are paced, and no longer rationed | The ration's tests went with it. `test_switching_under_loss` moved its body to a benchmark, with the same city, loss and 2 s. |

The fault tests that had been weakened before 0.2.0 are back, and pass.

| Test | Where it is | Against the original |
|---|---|---|
| 55 relays reboot; all listeners reboot | `test_reboots_stay_local` | Unchanged. |
| The waits of 20 and 30 frames | `test_promptness` | Unchanged. |
| A layer moves over 36 hops | `test_moving_a_layer` | The same limits. Its first plan is now passed in, since relays are installed with their turns. |
| Thinned repairs' rows, floor and determinism | `test_thinned_repairs` | Stricter: a median of 10 rows, not 20. |
| One relay cannot keep calling | `test_reboots_stay_local`, and `rescue once-for-one-relay` | As strict. |

Fresh cities found the checker wrong four times.

| Seed | What was wrong | Now |
|---|---|---|
| 613003 | It was kinder than `audit`. A picture that a relay fetched after its restart hid a break of 0.07 s before its death. | No picture bridges a restart. |
| 2459280, real | It took two pictures of one time and size for the same. Since viewers get only their top layer's chain, three layers and four can both be 4,317 bytes. | There may be one version for each chain of that size, and no more. |
| 2614000 | It counted a change 4 s after the launch of a lossy mesh. The contract makes loss no failure only once it has stood for 5 s. | Loss from launch has those 5 s, as in `audit`, and not one frame more. |
| Records from several machines | Without a witness it took every record for one in real time. | It takes the report's pace. |

## What the last check left

At 879b06d, 4 of 48 fresh cities raised an alarm, and none broke one of the four promises.

| Seed | Alarm | Cause |
|---|---|---|
| 2623001 | A rescue had no cause | It began 0.95 s into 10% loss in bursts of 0.1 s, while nobody was dark. It is an xfail. |
| 1622003 | A rescue stayed too long | It began 1.3 s after 97 links were cut, and ended after 2.15 s. It is an xfail. |
| 622004 | A repair left out an outage | The report gives all 0.65 s of it, but to a failure 0.64 s after the one that took the relay off the plan. It is an xfail. |
| 2622004 | A ladder cost pictures | The blame is wrong, since the fall came 0.86 s before that ladder was committed. But a sender did hold a keyframe's top layer that its listener never got, over a clean link. The check was left as it is. |

With real processes, 1459280 restarts 381 relays at once. On 13 cores its longest outage was 1.94 s. On 5 it was 6.5 s, since the
processes took up to 6.2 s to start while the air went on.

Two corrections to the outside checker (1832225, d326680) were read by someone who wrote neither. The first allows a second version of a picture only where two chains of layers have
the same size. The second gives loss from launch the 5 s that the contract gives any loss, with a planted case on each side. Neither excuses anything that the contract forbids.

## A third review, by a model that wrote none of it

It covers what judges in 3cb89ac to bfa7e87 and in 5547bd6 to 3d72930. Where it says *planted*, a breach was written into a record and the judge was run on it. The rest was read against the contract.

| Change | Verdict |
|---|---|
| D23: the first commit may be a rescue; `check_resumed` | As strict as in 0.2.0, and it also compares every plan that both runs have. Being a rescue only narrows an excuse. |
| W35: a leap makes promise 2 not shown | **It could not fire** after a real leap: [W36](bugs/bug-W36-a-leap-of-999.md). Planted. |
| Plans that a cap removed | **Kinder**, twice: [W37](bugs/bug-W37-plans-that-a-cap-removed.md). Planted. The second review passed it. |
| A viewer who leaves while pictures are coming | **Kinder**, with no bound: [W39](bugs/bug-W39-a-viewer-who-falls-behind.md). Planted. |
| A restarted head-end's excuse | No kinder than in 0.2.0, but kinder than the contract: [W40](bugs/bug-W40-a-head-end-that-had-aired.md). Planted. |
| The outside checker's excuse without a majority | It had not followed F15, and excused what the rescue could end. Neither judge does now, with or without a controller. Planted. |
| `test_capped_record` compares two records without transmissions | Right. a1 is killed in frame 157 while a keyframe of 12 packets is on its way. Its last picture came in frame 149, so the break dates from 153, which only transmissions show. The test now bounds that difference too. |
| `test_simulated_store` lets one crash through | Right: it is the simulated store's own report of a lost commit, which is the breach that the test looks for. |
| The swarm and `benchmarks/disasters.py` read only breaches | They would pass a promise that is not shown. The simulated store fails a lost commit itself, and no other doubt arises in an uncapped simulation. |
| `test_commit_dates` | Its four cases keep their answers. The new one takes a follower's earlier date only if the writer had proposed by then, and the contract dates a commit by its first sighting. |
| `test_shard`, `test_rejoining`, `test_watching`, `test_watermark` | Set-up and new cases. No limit, wait or workload changed. |
| `test_relighting`'s street has 26 relays, not 18 | Harder. It passes with 18 too. |
| `test_improve`, `test_controller`, and `running` in tests/simulation/stories.py | Stricter. |
| Pooled slots, bursts that block a link, misconfigured relays, cables, standing loss, launch | Each follows its clause of the contract. The 4 s before an `outside` fault has gone. |
| The costs | A write is 16 + 6*k* ms, which rounds up to no less than the 20 ms of before. `benchmarks.planning_costs` on 2 cores: none of 730 improvements or 395 searches took its charge, and one of 470 repairs took 35 ms for 31, which is charged as 40. |
| The stories, and the draws of the disasters and the outside checker | Only added to. |
| The district's checks gave way to the rescue's | Kinder than 0.2.0's documents, since the whole city now drops to the base. That is the design which keeps the 3 s, and the contract has no clause on it. |
| A viewer who falls sees "about as much", not the same pixels | Kinder, because the product changed: [chains](chains.md). The contract asks that what is served be decodable, and the test still asks for every picture, and the same pixels from the next keyframe. The worst fall measured 1.98 dB below a steady viewer. |
