# Taking the disk off the store's start

## The problem

A reboot of everything was dark for 4.2 s in two real trials of nine, and a disk capped at 300 operations a second did the same every time
(judging-the-rescue.md). The head-end may send nothing until the store has proved the newest epoch. `strace` showed why that is slow: between
the restart and the first commit each controller waited for about 70 syncs in a row. Fifteen were for reading the old member's data, fourteen for
making an empty database, and the rest for the election, the seed and the empty entries that settled each write.

## Options

| Option | Verdict |
|---|---|
| Read the old data from an unsynced copy | It saves 15 syncs of 70. Not built. |
| Hand the head-end the seed before the new cluster runs | The seed's last commit may never have been shown, and a second founding could then replace it. Not built. |
| The head-end's keeper remembers the last epoch | A power cut loses it, and that is the case in hand. Not built. |
| **etcd syncs nothing, and the controllers keep the contents themselves** | Chosen. |

store-recovery.md had turned the last one down as "a replication protocol beside etcd's". That was wrong by the time it was written. No member runs
twice, so Raft needs no disk at all, and the announcement already asks a majority. The change is one more question in that round, "have you
written revision r?". It deletes the two empty entries under one leader, which rested on how etcd happens to sync its commit index.

Seconds from restarting every controller to the first commit, three runs each at a load of 30 to 50, with
`strace -e inject=fsync,fdatasync:delay_exit=N` slowing each sync:

| A sync takes | 3 controllers, before | After | 5 controllers, before | After |
|---|---|---|---|---|
| No longer | 0.81, 0.73, 0.47 | 0.42, 0.43, 0.39 | 0.94, 0.81, 0.84 | 0.76, 0.62, 0.65 |
| 30 ms longer | 1.91, 1.96, 1.98 | 0.80, 0.82, 0.84 | 2.56, 2.49, 2.55 | 1.06, 1.00, 1.07 |
| 100 ms longer | 6.34, 6.36, 6.68 | 1.62, 1.51, 1.47 | 6.47, 6.73, 6.37 | 2.23, 2.24, 2.72 |

Eleven syncs remain: three of etcd's that its flag does not cover, and two each for the mark and for three writes of the salvage. So a disk that takes
0.2 s for a sync would still break promise 4 in a reboot of everything.

## What it costs

Each commit rewrites the whole salvage, which holds 32 plans. SQLite would write only the change, with one sync in place of two. I kept the file because
both releases already write and read it, so there is no new format.

I forgot that etcd's log had checksums and the salvage had none. The independent checker saw it, and also that no test failed if the majority's
write was left out. Both are mended.
