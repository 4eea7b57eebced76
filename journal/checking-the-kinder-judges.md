# Checking 7de563e..f061c24c for kinder judges

Two models each read a part, and neither wrote what it read. The standard: *kept* means checked, and an excuse is in the contract, rests on the air's record, and covers only what it touches.

## c5b91e6c..f061c24c

This checker's own entry was lost. Its findings are given here as they were passed on, so what else it read is not known.

| Kinder, with the old not shown wrong | Now |
|---|---|
| Storing an `apply` sufficed if the air lapsed | [W520](bugs/bug-W520-stored-was-enough.md) |
| An ordered guarantee outlasted a file's higher one | [W521](bugs/bug-W521-an-order-hides-a-higher-guarantee.md), which the product broke too |
| A loss up to 1 s after a late switch excused it | [W522](bugs/bug-W522-a-later-loss-excused-a-switch.md) |
| `Shortfalls` | [W523](bugs/bug-W523-shortfalls-excused-by-other-frames.md) |
| "Not judged" changed no verdict or exit code | [W524](bugs/bug-W524-not-judged-was-called-kept.md) |
| X7's test had another fault in place of its first | It has both, and both pass. |
| The test of rebooted wards first emptied the neighbours' pieces | The first case is back, and passes. The old control cannot be: neighbours now keep pieces, so nobody stays dark. |

It also thought two cases of J3 wrong, which [was mistaken](bugs/bug-W442-a-blank-row-erases-a-loss.md).

## 7de563e..c5b91e6c

Read: the changes to the audit, the simulator, the outside checker, the benchmarks and every test that existed. `faults/` did not change. New test files were not reviewed, and nothing was planted.

| Change | Verdict |
|---|---|
| Two tests of playout were replaced, with the wait among lossy links | **Kinder.** A relay whose video came late no longer waited for repairs. The tests and the wait are back, at up to 0.35 s of darkness, which is [why it went](lateness-spreads.md). |
| An `apply` is judged though another follows, and may be met by that one | Stricter, in both judges |
| A head-end's wait ends when its pictures reach a relay | Stricter |
| Loss excuses an order's harm or a shortfall only near the path | Stricter, but for a link that is set to lose and lost nothing. Such time is now named as not judged. |
| The swarm plays for the delay longer | Stricter. The tests of disasters did not follow (K10), and now do. |
| F5's ceiling rose from 7.3 to 9.8 s | Equal: the run is as much longer. It bounded only the starvation's start. |
| F60's and M4's expected failures became tests, and M7's has a successor | Stricter |
| A flapping link may stay out for 20 s, not 10 | **Kinder**, and it follows the product's own constant. It is by design, for as long as the link's ends excuse silences, and no promise rests on it. That stands. |
| Tests of facts ignore the tag's bits for radios | Equal, for a new format. One test pins those bits. |
| The outside checker expects no loss at a booting radio, no freeze before the count, and no upper layer of a mesh whose plans never had one | Kinder, against three false alarms. The last also passes a mesh that is wrongly kept on the base layer from its `apply` on. That stands. |
| The audit's threads and moved tables, and the simulator's warm-up | Equal |
