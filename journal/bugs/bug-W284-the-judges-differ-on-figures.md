# W284: the two judges differ on some figures

**Open. Found by** a model, which gave 36 runs of the swarm to the outside checker. The audit found no breach in any.

| `swarm` | The outside checker says | Known |
|---|---|---|
| Seed 7, `--maintenance --lossy` | `asks_unmet_share` is 0.44, not 0.33 | So did the judges before this round. |
| Seed 12, `--head-ends 2` | `delay_ms_max` is 1,050, not 2,180 | The same |
| Seed 0, `--maintenance --lossy` | The encoder did not follow a ladder, and a change of ladder cost one relay a picture. | Not traced, and it may be the product's fault. |
| Seed 2, `--maintenance --growth --head-ends 2` | An outage of 0.21 s is in no failure's cost. | A kill and an `apply`'s cut came in one frame. Since W116 the audit charges it to the order, which the checker does not expect. |

Which judge is right in the first three was not worked out.

**Test.** `test_w284_...`, expected to fail, has the first.
