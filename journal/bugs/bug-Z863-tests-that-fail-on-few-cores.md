# Z863: three tests have failed on few or shared cores (one cause known, two not)

**Found by** the developers, who are models. All three tests are unchanged, and pass on two cores. The runs below were on a machine whose other cores were busy.

## The trial's test

It failed 2 of 4 times on two cores beside a load on memory, as the store kept losing its majority.

**Cause.** The trial needs 1.8 to 1.95 cores. Relays and transmitters take about 1.3 of them at a real-time priority. The controllers and etcd get what is left, so slightly slower cores starve them.
Ordinary load does not show it, since it yields to the relays: the test passed 3 of 3 beside two processes that churned memory on its cores, and 5 of 5 alone. A process of higher priority that took a fifth of each core gave the old failure at the first try.

| Change | Saves | With 15% of each core taken | Kept |
|---|---|---|---|
| A keeper reads a child's state once a look, and not through psutil as well | 0.06 cores | 1 of 2 passed | Yes |
| That, and controllers and head-end at niceness -10 | | 0 of 2: the video paused for 9 and 35 s, probably as the viewer server starved instead | No |
| That, and [a relay hears in batches](../paths/hearing-in-batches.patch) | 0.1 to 0.2 cores more, and half its wakes | 2 of 2 | No |

Batches put the work of hearing just before a slot. On a slow roof, or under a flood, that should cost slots or overflow the socket, and neither was measured. The relay's profile is otherwise flat.
So the test still needs two whole cores, and docs/field.md says so. `make test` gives it four where there are four.

**Tried again** after the store's waits began to follow the load ([T2051](bug-T2051-starved-controllers-kept-founding.md)). A real-time process took 15% of each of the two cores, and other work shared them too.

| | Passed | The failure |
|---|---|---|
| 0.5.0 | 2 of 3 | The store kept losing its majority, and the video paused for 14 s. |
| This release | 5 of 6 | The store went on committing. Relays lost video for 2.6 s, so the page took the drain back. A run of a whole city was on the same cores. |

So the store's trouble has not recurred, on little evidence. tests/store/test_crowded_cores.py guards its cause.

## A frozen head-end's machine

`test_a_frozen_machine_is_left_behind_and_comes_back[head-end]` failed once in a `make test` on two cores, and its output was not kept. It did not fail again in 12 runs on two cores: 2 alone, 3 beside the RTMP test, 4 beside four processes that churned memory, and 3 beside ten.

A freeze 8 s longer passed too, and so did a thaw of one process every 0.7 s. A *freeze* of one process every 0.7 s failed, with a second pause on record. That record was true, since the watchdog had continued the command.
So a stall of half a second in the test's own loop would fail it. The watchdog is newer than the first failure, and cannot explain that.

## A late track over RTMP

`test_e1_a_track_that_begins_late_over_rtmp_is_played[mp3]` failed once with an OSError, among six workers on a shared machine. It passed 500 times on two shared cores, 100 of them in turn with the test that precedes it.

**Wrong guesses.**

- A stalled reader: a stall of 1.2 s at each of 30 points of the exchange changed nothing.
- An error that PyAV had kept from an earlier test, or a leak of descriptors: after each of the 588 tests of sources there was no such error, and at most 53 were open.

Another program may have taken the port between its choice and its binding, as in Z9. Nothing shows that.
