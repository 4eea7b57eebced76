# W2036: the judges could pass a breach

**Found by** models that checked the judges in earlier releases, and left these open.

| What passed | Cause | Fix | Planted |
|---|---|---|---|
| A roof that was switched off for an `apply` that was then refused | Its kill looked like a scenario's, so it counted as unreachable | The record does tell them apart: the `apply`'s kill follows a stored mesh that lacks the roof. Both judges call that a breach if a refusal follows. | A refusal is added to the record of a removal that was undone. A roof that fails during a refused `apply` is still no breach. |
| 12 doctored records, each with a loss that no event explains | The audit never asked why a packet was lost, though a loss excuses a late switch | The new clause `loss-without-cause`, on the air and on backhaul, for each direction | The event of a loss is deleted, made one-way, or put off by 3 s. The 12 records themselves were not kept. |
| Darkness read `maintenance` when the way round a drain had failed (W1155) | Only the page had the rule | It moved into `World`, where the page and the audit both use it | A cut before or after the drain |
| A roof stayed dark for 12 s after a launch, and was then killed (fd975626) | Only a roof that was reachable as its wait ended was owed video | Any reachable stretch of over 10 s counts too | That story, and a removed roof, which is still owed nothing |
| A burst spared a packet two frames before a fault (966c9fee) | The check skipped two frames, though a packet is handed over at most one late | It skips one | A spared packet in each of the two frames, before a kill and a cut |

The other half of fd975626 is sound. The page may list a roof whose viewer has just waited 0.4 s, since that is darkness. A listing after a gap of 0.2 s, or 5 s after the wait, is caught.

**What is still allowed.** A rate of loss explains a loss within 1 s of it. A loss on backhaul is not judged if its frame was nearly full, or its far end was silent for 8 frames around it. Records of version 1 are not asked for causes, and most of the audit's hand-written stages, which plant losses with no event, are such records. The burst check still skips a record's last two frames. [W2550](bug-W2550-a-rate-excused-any-loss.md) says how many losses a rate explains. A roof that a refused `apply` switched off breaks the verdict, but its darkness is still not in `longest_outage_s`.

**Read again** by a model that wrote none of it. The change from `maintenance` to `cut off` excuses nothing more than 0.5.0 did. A roof is reachable exactly while its reason is `outage`, and that is decided before either of the two is. They only say to whom darkness is charged, and a failure now gets what a drain got.

An `apply` that was taken back with no cause still passed, which is [W2784](bug-W2784-a-take-back-needed-no-cause.md), and so did some that a later one had replaced ([W901](bug-W901-a-replaced-move-is-called-late.md)).

**Tests.** tests/simulation/test_judges_of_causes.py, and those named W2036 in tests/outside.
