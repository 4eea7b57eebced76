# How the store takes back a controller whose disk may be old

Figures are from real processes on a shared 32-core machine at a load of 40 to 100, with etcd 3.4.16 unless stated.

## The problem

Raft assumes that a member never forgets. One that returns with an old or empty disk can form a majority with a member that
lags, and the newest epoch is gone. It cannot know that its disk is old, so every restart must be treated as the bad case.

## Rejoining: as a learner, or as a voter

Either way the leader removes the old member and adds a new one with a new identity, which starts empty. The usual advice
is to add a learner and promote it. With three controllers, though, the cluster has two voters until the promotion, and one
more death stops it. A new voter is as safe: it has promised nothing, and Raft's proof for changing one member covers it.

We tried both. A follower was restarted empty, and etcd's leader was killed a little later. Trials, of 10, in which the other
two went on committing:

| leader killed after | 50 ms | 100 ms | 150 ms | 250 ms |
|---|---|---|---|---|
| learner, promoted as soon as etcd allows | 0 | 0 | 1 | 4 |
| voter (kept) | 3 | 8 | 10 | 10 |

The learner version and this trial are `benchmarks/store_learner.py` in commit e85b49b. In earlier trials it also stuck twice. The one
log that we kept suggests why: a learner never stands for election, so it goes on reporting a dead leader.

One trap is common to both. A joining etcd takes its id from whichever peer it reaches first, and a lagging peer would give it
the id of its forerunner, which is exactly the forgetful voter. So until it has an id, its tunnels open only to members that
list its admission. This was found by reasoning, not by a failure.

## With no majority: found a new cluster

Restarting the old members and letting Raft sort it out does not work, because an old disk holds an identity that has since been
removed, and an old disk and a lagging one could still outvote the rest. Instead every controller reads its old data by running
etcd alone with `--force-new-cluster`, and all start a fresh cluster on the highest revision. That one path also covers the first
start, a single controller, and any tangle left by a death in the middle of a change of members.

**It lost the last commit nearly every time.** `--force-new-cluster` drops the entries after the disk's commit index, and etcd
syncs that index only with the next entry. Killing all three just after an acknowledged commit:

| | commits lost | a commit of 900 rows |
|---|---|---|
| acknowledged when etcd answers | 29 of 30 | 15.7 ms |
| acknowledged after one more, empty, entry under the same leader (kept) | 0 of 30 | 24.6 ms |

Not built: patching the commit index in a copy of the log, which depends on etcd's private file format; and a second, file-based
copy of the state acknowledged by a majority, which would have been a replication protocol beside etcd's.

## A bare majority

At first the store waited for everyone. "A is back with its own disk and B is away" looks to A and C exactly like "A is back
with an old disk, C lagged, and only B has the last epoch". But the contract lets an outage wait only for the *majority*. The
outside checker measured a 6.8 s outage, and the swarm met the case in 4 seeds of 2,200. We called it a known limit, which was
a name for a broken promise.

No rule that reads only disks can tell the two apart, so something else has to remember, or the difference must not matter.
Only the last of these was built; the others fell on paper.

| Option | Why not |
|---|---|
| Leap: never let an epoch's number pass the frame's, and after a doubtful founding jump to the frame | The only one that also covers power cuts. But an old disk would vote without catching up, and a commit would really be gone. The lost epoch's lease length is gone too, and a restarted head-end must wait that out. |
| The head-end or the gateways as witnesses | A restarted head-end is one of the two things that need the store, and it has forgotten. Any gateway may be dead. |
| A survivor that holds a lease on being up to date | It must also prove that the others died before the lease ran out, and it is no help when all three die. |
| The identity of the files (inode, ctime) | Tells a copied folder from a kept one, but not a rolled-back volume. Unsafe in just the case that matters. |
| **A watermark in the keeper's memory** | Chosen. Memory can be lost but not restored, and a lost one is known to be lost. |

A commit is shown only once a majority of watermarks have risen to it, so any later majority contains one that knows. The extra
round did not show in the time of a commit: medians of 5.7 and 6.1 ms with it, 7.9 ms without, each on a machine of its own.

Founding without everyone brought in Paxos's problems, which we found by writing out the argument and not by test. Two
foundings from rolled-back disks could use the same revisions, so watermarks also keep a generation. A founding could show an
unsettled commit that an absent disk's later one would outrank, so the seed is renumbered. And with more than one possible
founder, an answer no longer proved that a wait was still going on.

The first torture of it showed 49 s to heal. We suspected the new round, but it was three tortures sharing four busy cores: on
machines of their own, old and new healed alike (medians of 0.18 s and 0.14 to 0.16 s). It did find a real stall, 9.85 s, in which
the founder waited for the salvage of a controller that had just been paused. With the proof switched off, so that any majority
founds, one of two 8-minute tortures lost commits; with it, none of ten did.

That left one case: if a majority of *machines* lost power and one stayed away, the store waited for it. [store-witness.md](store-witness.md)
closes it, and takes back the table's verdict on the head-end.

## Founding sooner

When everything restarts at once, the founding comes out of promise 4's 3 s. Medians of 9 restarts of a generated 300-relay city, a minority's
disks kept, old and empty in turn, at a load of 30. Seconds from the event:

| | Controllers run | Old data read | Store writable | The head-end has an epoch | Longest outage |
|---|---|---|---|---|---|
| 3 controllers, before | 0.05 | 0.47 | 0.65 | 0.68 | 1.41 |
| after | 0.07 | 0.16 | 0.37 | 0.42 | 1.42 |
| 5 controllers, before | 0.05 | 0.50 | 0.72 | 0.79 | 1.43 |
| after | 0.07 | 0.19 | 0.41 | 0.48 | 1.33 |

The etcd that reads the old data was sitting out an election timeout with nobody to wait for, so it now has one of 10 ms. Waiting controllers also ask
each other every 5 ms just after a change. The outage did not move: the head-end must sit out a lease of about 0.5 s anyway, and relays then wait for
a keyframe. The founders' own election, 0.1 to 0.2 s, was left alone, since the same timeout must bear a busy machine.

## What the random faults found

`benchmarks/store_faults.py` never found a lost commit, though it does within seconds if settling is switched off. Its recovery
times pointed to three faults:

- Foundings took 4 to 7 s. The first guess, that seeding key by key was slow, was wrong: one write changed nothing.
  Each starting etcd asks its peers whether it
  has run before, and they were all listening but not yet answering: a second for each peer. Founders now open no tunnel until they
  have a log. Five controllers' first start went from 4.5 s to 0.5 s.
- Two of five, rejoining together, blocked each other for 7 s. etcd makes a member's id from its address and the current second,
  and refuses an id that it has removed. So a seat refilled within a second stayed empty, and the other newcomer refused to start
  with a seat missing. The leader now waits for the next second before it removes.
- Left alone: a new member now and then answers its own controller only after 5 to 7 s, which fits etcd's fixed 5.4 s for
  repeating its first proposal. It votes meanwhile, so the other controllers are not held up.

Another wrong guess: that `--force-new-cluster` panics on 3.4 if a learner is in the log. Neither 3.4.16 nor 3.4.23 did.

## The rules in 0.5.0

Restoring every controller from a backup gives up the later commits, and begins a new line of history. A disk of another line, such as the one that was given up or a rehearsal of a restore,
never overrules a commit that most disks have. Its controller logs that, keeps the file as `salvage.overruled`, and catches up.
Where the disks leave it open, the line that was founded last wins, so most controllers' clocks should be right at the first start after a restore.

`nothing proves` usually means that a head-end and most controllers have lost power together, so keep head-ends off the controllers' machines.

Two empty disks do not prove that the third is empty, which is why a first start needs every controller.
