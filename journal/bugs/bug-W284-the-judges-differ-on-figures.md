# W284: the two judges differed on some figures

**Found by** a model, which gave 36 runs of the swarm to the outside checker. The audit found no breach in any.

| `swarm` | The outside checker said | Who was wrong |
|---|---|---|
| Seed 7, `--maintenance --lossy` | `asks_unmet_share` is 0.44, not 0.33 | The checker. It followed a raise only at one relay, though `apply` moved the access point. |
| Seed 12, `--head-ends 2` | `delay_ms_max` is 1,050, not 2,180 | The checker. It timed a picture by a relay's earlier life, which had not served it. |
| Seed 0, `--maintenance --lossy` | A change of ladder cost a picture. | The product: [W526](bug-W526-a-thin-ladder-after-the-stopgap.md). |
| The same | The encoder did not follow the ladder. | The checker. A head-end that restarts with no majority cannot know it, and its rescue airs no upper layer. It now has until the rescue ends, or 3 s with a majority. |
| Seed 2, `--maintenance --growth --head-ends 2` | An outage is in no failure's cost. | The audit: [W527](bug-W527-an-order-blamed-for-a-failure.md). |

**Tests.** tests/simulation/test_judges_agree.py.
