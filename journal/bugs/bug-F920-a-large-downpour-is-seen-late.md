# F920: a large city's downpour is seen too late

**Found by** a model that traced [F810](bug-F810-disasters-on-new-seeds.md): `downpour` 7301004 with `--radios`, which has 900 relays and frames of 20 ms.

**Cause.** A downpour needed 3% of the links to be reported unusable, here 132. Of the 770 that were, the leader had heard of so many only after 2.8 s, and the rescue started a lease later.
It had known after 2.1 s that half that many lost over 45%.

**Fix.** That half is now enough, if it is at least 50 links. The 50 was chosen and not tuned. Meshes of up to 1,666 links behave as before.

| Longest starvation in `downpour`, s | Before | After |
|---|---|---|
| 7301004, `--radios` | 3.68 | 2.76 |
| 9204 | 1.75 | 1.80 |
| 9206 | 3.23 | 3.03 |
| 9207, `--radios` | 1.52 | 1.28 |
| 9210 | 1.48 | 1.52 |

Seed 9206 still breaks promise 4, and is counted under F810. The new rule never decided anything in `downpour` 9202 and 9208, or in `loss` 9201 and 9202.

**Test.** tests/controller/test_large_downpours.py.

**Cost.** In a large city, heavy loss on 1.5 to 3% of the links can now put everybody on the base layer for a rescue.
