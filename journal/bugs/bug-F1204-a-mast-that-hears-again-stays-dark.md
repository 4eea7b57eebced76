# F1204: a mast that could hear again stayed dark

**Found by** `lanterncast compare`, in rough night 2031. A mast was deaf for 5 s, and its 101 roofs then stayed dark for up to 5.9 s more.

**Cause.** The plan had kept one slot for the mast, so no table listed its row, and it had missed the epochs that would carry that row on. With only its turn to speak in, and a hundred roofs reporting to it,
neither its request for rows nor its reports arrived. The leader thus heard of no darkness.

**Fix.** The table lists the row of each sender at a link that has come back. A patch gives a dark mast up to three times the base layer's slots before its roofs get any.

| From the same state | Outage, s | Starvation, s |
|---|---|---|
| Neither | 4.95, when the run ends | 4.95 |
| The row is listed | 1.97 | 3.83 |
| And the patch gives the mast slots | 1.61 | 1.49 |

**Not covered.** If a sender's return calls for no new epoch at all, it must still ask for its row.

**Test.** `test_f1204_...` in tests/simulation/test_masts_in_a_rescue.py.
