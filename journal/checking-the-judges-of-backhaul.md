# Checking the judges of backhaul

Video began to cross backhaul while the audit was being rewritten for speed. So the outside checker had to learn the new clauses, and somebody had to ask
whether the audit, the fault generators, the simulator's costs and the changed fault tests were still as strict. A model that wrote none of them did both, from 741fd2e5 to e33605a1.

## The outside checker

Its backhaul checks were written from the contract and the record's format, before the audit's code was read. Backhaul links follow the air's in one list, so cuts, loss and
reachability needed no second copy. Plans are read by direction, since a row can send on one link and not on another. Both tables of packets pass through the same checks of epochs and of hearing.
`tests/outside/test_backhaul.py` has 35 cases, which plant a breach of each new check or try each side of a limit.

It judged 28 runs of `swarm --backhaul` and 4 cities of its own beside the audit. They disagreed twice, and the outside checker was wrong both times.

| Run | What it said | Cause |
|---|---|---|
| Seed 29, `--maintenance --growth` | A roof served what it had not heard. | The roof's links came with an `apply` that another replaced. It now reads `mesh_sizes` and `backhaul_sizes`. |
| Seed 18, `--lossy` | The air lost 34,302 receptions where 38,561 were due. | A burst blocks both directions, and a child forwards mostly in the stretches in which it heard. So 7% of one child's packets to its parent were lost, and 15% of the parent's. The tally assumes that traffic ignores bursts. **Still open**: it is a false alarm, and its limit was not widened. |

A wrong guess: a new capacity was first dated from its epoch, as a draft of the format said. It holds from the `apply`.

The same runs found a crash of the controller, in 6 of 10 seeds with drains and growth: a repair left a drained relay sending on backhaul (1263). Two of those seeds were run again after the fix, and are clean.

Both judges were given 100 records of backhaul that were doctored at random, and time ran out after at least 86. They differed on 12, which broke a promise for the outside checker alone, all by a loss that no event explains. The audit does not ask for the cause of a loss, on the air either.

## The audit

370 records were doctored at random, in `sent`, `lost`, `served`, events and plans. The audits of 741fd2e5 and e33605a1 gave the same report for every one, figures included.
214 broke a promise, under 17 clauses, and both refused 16. None reached `ragged-switch`, `running-rows-rise`, `seq-repeats`, the clauses of commits, guarantees or weak links, or a size cap.
Their changes were only read, and those of dc295662 and e66e67fe only in part.

Reading found one hole. Under a size cap the audit threw away what it found in 30 s or more of air that was still on disk, because a chapter covered it (1280, mended).
Starvation in those frames may still be taken from the chapter.

## Costs and generators

Planning was charged by the air's links, though a job with backhaul runs on ports. With all of Lantern Bay's links as backhaul, on a busy machine:

| | Repairs took, in CPU ms | They were charged | Jobs that were undercharged |
|---|---|---|---|
| Before 4d975c6c | 153 to 253 | 108 to 111 | 8 of 19 |
| After | 240 to 330 | 586 to 765 | 0 of 11 |

The generators only gained cases. By reading, a mesh without backhaul draws what it drew before.

## Fault tests

The tests of F810, F1036 and F1172 kept their seeds and faults, and now allow no breach. `test_reach.py` compares with a full search, as the test that it replaced did.
Three successors of rescue tests fall short.

- Two stories with one blind relay assert that no rescue ran, but the rule is that nobody else loses a layer. In that story the patch takes layer 5 from two other relays of 120, one of which has access points
  that ask for it. Without the fault they keep it. That lasted to the end of the run, and since 4bbb2a2e lasts 3.5 s. **Open.**
- 4bbb2a2e cut the trouble in `test_under_a_tenth_of_the_city_is_patched_ever_harder_and_never_rescued` from 5 s to 2.6 s. So nothing there shows that 12 dark houses call no rescue once their patch is given up. **Open.**
- `test_an_overdue_relay_gets_its_patch_first_and_then_the_rescue_in_time` allows 2.2 s where its predecessor wanted the rescue at once. Its relay is a seventh of the city, so the new rule does not ask for that.
  Promise 4 allows it. Its two cases now expect the same.

The outside checker's `rescue has-a-cause` still accepts one relay that is dark for a second, so it does not hold the product to the new rule either.
