# Going on after a power cut: the head-end as the store's witness

Times are from real processes and etcd 3.4.16, on a shared 32-core machine at a load of 15 to 40, so they are noisy.

## The problem

Two of three controllers' machines lost power, and one came back with its disk. Nothing was committed until the third
returned, and 29 relays were dark for 27 s. Call the one that returns A, the absent one B and the survivor C.

To A and C, these two histories look exactly alike:

1. A and B lose power at time T, and A returns with its disk.
2. C is cut off at T. A and B commit epoch 8 and then lose power. A returns with a copy of its disk made at T.

So nothing that A or C holds can decide it: not C's memory, not a lease, not a heartbeat on A's disk. Someone else must
have heard of epoch 8. And the argument applies again to any third party that A and B can commit without, since it
could have been cut off along with C. **A witness is worth something only if commits wait for it.**

## Options

| Option | Result |
|---|---|
| Ask the head-end for the newest epoch that it has run | Unsafe. An epoch can be committed and on record, but not yet delivered. It would be lost and its number used again. The model finds this (`WitnessNotAwaited`). |
| The same, and leap over the epoch numbers that may have been used | Not built. The leap needs a bound on commits that the head-end has not heard of, which is again waiting for it, and a commit would still be gone. |
| The gateways | Not built. They hear of an epoch only through the head-end, so they know less, and any of them may be dead. |
| Every commit waits for the head-end | Safe, and simplest. Not built, because a dead head-end would then stop three healthy controllers from electing a leader. |
| Every commit waits for the head-end or for all controllers' watermarks | Not built. It needs a survivor, so it still waits when one rack takes all three controllers and two return. |
| **Every commit waits for the head-end, or for a mark on every disk** | Chosen. A majority has at least one disk that is not old, so it knows whatever the head-end missed. |

The price is that nothing is committed while the head-end and a controller are both down. No epoch can run without the
head-end, so no viewer pays it. One case is left in which nothing can prove that going on is safe, and there the store waits and says for whom:
the head-end's machine loses power along with a majority of the controllers', and one controller stays away.
The proof also assumes one keeper for each role at a time.

## Three things that the first idea got wrong

Each was found by writing out the argument, and is now a mutation that the model catches.

- **The order matters.** Telling the witness and the watermarks at once has a race: A rises, reboots, and founds with C
  while the word to the witness is still in flight, and then B shows the commit. The Paxos cure is for the founder to fence the witness,
  but an abandoned founding would then lock a working cluster out. Telling the witness *first* needs no fence: whoever rose
  did so before it began to wait, so the witness knew before it was asked.
- **Generations need the witness too.** With no watermark left, two foundings could take the same generation, and a later one could
  not tell their revisions apart. A cluster now announces its generation before its first write.
- **A rebooted witness must not say zero.** It says nothing until a member has caught up, after the connection was made, and tells it so.

## The model

`benchmarks/store_model.py` visits every state of three controllers and the head-end, calling the product's `founding` and
`offered_founding`. The announcement's steps are written again there, and Raft is taken on trust. It checks that nothing shown
is lost, that generations rise, and that a majority with its disks and the witness never waits.

| Crashes | Commits | Foundings | States, all without a breach |
|---|---|---|---|
| 2 | 1 | 1 | 68,199 (in the tests) |
| 4 | 0 | 2 | 797,653 |
| 2 | 2 | 2 | 1,057,868 |
| 3 | 1 | 2 | 2,443,438 |

It catches all ten mutations, one of which is the rule of release 0.1.0, for waiting. The first version tracked backups, announcers and
the names of waits, and did not finish two crashes in a minute. Letting an old disk hold any version ever written, and announcers never die, allows
more behaviour in far fewer states. Five controllers are covered only by the real faults and the swarm.

## What it costs and gains

| `benchmarks/store_speed.py --commits 300`, median (worst) | Before | After |
|---|---|---|
| A commit of 900 rows | 17.5 ms (39) | 15.4 ms (32) |
| From restarting all controllers to a commit | 0.45 s (0.61) | 0.39 s (0.48) |

The extra round trip is lost in the noise of one machine. Between machines it is one more, to the head-end.

| `benchmarks/store_faults.py --seconds 300` | Commits | Lost | After a power cut, until each of a bare majority has committed |
|---|---|---|---|
| 3 controllers, seed 2 | 3,298 | 0 | 0.84 s (worst 1.82, of 21) |
| 5 controllers, seed 3 | 3,183 | 0 | 0.91 s (worst 2.00, of 16) |

## The simulated store

It used to hand every returning member the true contents, so no rule could lose anything. Now each member has a disk, and the
product's `reason_to_stop` and `founding` decide. Two things followed. Overlapping stories could have taken a majority of disks, which
promise 2 does not cover, so only a fixed minority loses them. And a rollback needs an isolation, a commit, two deaths and an old disk in
that order, so one seed in eight ends with that story. It is appended, so that known seeds still replay.

With a store that trusts any disk, 13 of the first 24 such seeds break promise 2 (cities of up to 12). With the real rules none does.
The simulator charges about 0.55 to 0.75 s from restarting all controllers to a commit, and an election timeout more when a survivor must first
notice that the others have gone.
