# Planning beside the simulation

## The problem

`simulate` ran each planning job on its main thread while the crews waited. That was 4.8 of the 17.3 s that it took to play 12 s of lantern-bay-real. A city of one district also used
the plain relay, even where the compiled one had been made.

## The design

A job's answer is due after a charge that depends on its counted work, which is known only at its end. But the charge only grows. So the job's process shows its count in shared memory,
and the simulation waits only when its clock has caught up with the charge so far. The answer keeps the place among its tick's tasks that it would have had, so the record is the same.
A fixed charge would have been simpler, but would have changed the simulator's costs.

- The processes are forked at the start, before the progress bar's thread. A job that finds none idle runs at once.
- A user's own scheduler may keep state, so it stays on the main thread.
- The end of a run waits for jobs that will never be due. Otherwise one that raises would be noticed only on one core.

One core uses the compiled relay from 1,000 relay-seconds, if it is there. Loading it takes 0.04 s, and the limit keeps short runs, such as tests', from depending on the cache.
It is compiled for that only from 25,000 relay-seconds, where by an earlier trial's figures it saves more than the 40 s that compiling takes.

## What each change gained

These are seconds on three cores of a shared and busy machine. The records of the first row were the same, and so were those of the last.

| Case | Neither | The compiled relay | The planners | Both |
|---|---|---|---|---|
| 30 s of old-town-real, the whole command, two runs | 18.2, 22.0 | 13.5, 15.2 | 17.1, 22.9 | 11.3, 20.5 |
| 12 s of lantern-bay-real, playing only, one run | | 17.3 | | 15.2 |
| The same, the whole command, two runs | | 41, 42 | | 41, 41 |
| 25 s of lantern-bay-real, the whole command, one run | | 121 | | 74, with [the leader's paths](paths-kept-up-to-date.md) too |

The planners gain little on three cores, and I had expected more. The main thread's time in them fell from 4.8 s to 0.1, but two crews and the main thread already nearly fill those cores.
An earlier trial on four cores went from about 28 s to 18. More cores were not measured. The start and the audit are untouched, and are over half of the short run.
