# W103: the documents contradicted each other

**Found by** the model that listed the promises of 7de563e. It numbered them 14 to 28.

| Number | Subject | State |
|---|---|---|
| 14 | The contract excuses two waits of two head-ends, and `audit` neither | [Fixed](bug-W103-two-waits-were-called-breaches.md). |
| 15 | Repeated takeovers: 0.13 s or 1 s | Both hold: no picture, and no unbroken second (Y6, open). They now stand together. |
| 16 | `apply` in force or refused in 3 s | Fixed as M4 and W604. W644 is open. |
| 17 | With no majority an order waits, but `apply` is refused | Both hold. One is refused if the majority is known to be lost, and waits if it is lost afterwards. |
| 18 | What `apply` refuses | `link_loss` is taken. The rest is F100, open. |
| 19 | Four layer changes a minute | Fixed as M1, F682, F280 and K4. |
| 20 | Guarantees under loss | Fixed as M7, but for very tight frames. |
| 21 | Plans of 8 MiB | Fixed as T60. |
| 22, 27 | A relay's disk, the header's bits, a late report | The manual no longer has both statements. |
| 23 | "Every run ends by auditing" | Reworded, since after SIGTERM the next run does it. |
| 24 | Processes go with their command | T54 is open, and the manual links to it. |
| 25 | A lost machine holds up the air for 0.3 s | Stated. A slow air under a deputy is lead L103, which has not been tried again. |
| 26 | The costs of `simulate` | Fixed as W67. |
| 28 | "12 such hops" | The row names its links and cause. |

**Test.** tests/test_documents.py checks links, some limits, and that each known issue has a test and a journal file. Nothing tests the rest.

**Old figures.** Those that predate signed plans and the stricter audit stood in the manual until 0.5.0. They are now in [the journal](../figures-before-0.5.0.md).
