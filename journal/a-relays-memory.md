# A relay's memory

## The problem

metropolis-4k took 26.5 GB against a target of 24. Each relay had a PSS of 3.8 MB, and the kernel held about 0.6 MB more for it, in page tables and in its list of 843 mappings.
Nearly all of that is pages of its keeper's, in which it has changed a reference count. These are a relay's own pages as it starts, in a run of that city.

| After | MB |
|---|---|
| `fork` has returned | 1.15 |
| Signals and descriptors have been reset | 1.46 |
| The shell has been made | 1.72 |
| The shard has been dialled | 2.14 |
| 100 wakes | 3.2 |

A relay that I forked once more, just before its first wake, ended with 2.45 MB in place of 3.79. So 1.3 MB were touched only on the way up.

## What each change gains by itself

These are PSS in MB, in a town of 260 after 13 s of its festival. Each is one run, and each kept change stays in the rows below it.

| Change | Before, after | Kept? |
|---|---|---|
| Signals are reset without their enumerations | 4.03, 3.94 | Yes |
| The fork leaves out Python's handlers (`system/bare_fork.py`) | 3.94, 3.42 | Yes |
| 32 forks at a time in place of 8 | 3.42, 3.34 | No. Orders would wait four times as long behind them. |
| The keeper makes the shell too | 3.42, 3.43 | No |
| The shard is dialled without an `ExitStack`, and its own release's greeting is not parsed | 3.43, 3.32 | Yes |
| It is dialled with bare system calls, as an upper bound | 3.43, 3.18 | No. It would be a second way to dial. |
| No `suppress` or enumeration in two more places | 3.32, 3.31 | No |
| The checks that make the bare fork safe | 3.31, 3.41 | Yes |
| The keeper fills its heap's holes, as below | 3.41, 3.34 | Yes |

An earlier trial had put the handlers at 0.26 MB, and not worth the risk. The risk is another thread, which may hold a lock or be waiting for the interpreter. So the fork is bare only while the kernel counts one thread, and only up to Python 3.12.
Every keeper had a second thread for good, which wrote its briefing. That now ends when all is written.

## The heap's holes, for the sixth time

[Long naps](long-naps.md) make inboxes of up to 240 kB, and the C heap of a replayed relay then grew by 0.9 MB in 20 s. I took that for old inboxes, which a few records keep alive. It was not.

| Variant, in plain Python | The C heap's own pages after 4 and 22 s, MB |
|---|---|
| As it was | 1.21, 1.66 |
| Records copy what they need, and the inbox is read in one piece | 1.24, 1.70 |
| The keeper fills the heap's holes before it forks | 1.03, 1.17 |
| All three | 1.02, 1.22 |

`malloc` puts each inbox in the free stretch that fits it best, so a relay comes to touch every hole that its keeper left. Earlier trials had looked before there had been many inboxes.
Trimming the heap eight times as often saved 0.2 MB, for four times the page faults, and was not kept.

## The scenario

The launcher reads the scenario before it forks the keepers. The 177,000 events of a large festival take 57 MB more as objects than packed, and each relay has page tables for them.
I kept them packed until the conductor needed them. A relay's page tables fell from 0.44 to 0.35 MB, but its PSS was 3.58 MB in place of 3.46, in one run of each. So it is only [a patch](paths/packed-scenario.patch). Freeing the events may leave holes in Python's own heap.

## Added roofs

`run --state` read a store with added roofs through the planner, and so loaded numba before it forked the keepers. A process of its own now does that. I did not measure the gain.

## What is left

Late in metropolis-4k's festival a relay had a PSS of 3.46 MB with long naps, and 0.44 MB of page tables. That is 13.8 GB of PSS for the relays, beside 8.3 for all else: shards had 2.4, viewers' servers 1.6 and the recorder 1.0.
With the kernel's share the run then took about 25 GB, so 24 is not shown. The machine's own figure was of no use, since it ran other work too.

A keeper that was started afresh, with no scipy and none of the launcher's mappings, might save 0.35 MB of the kernel's for each relay. That is an estimate, and it was not built.
