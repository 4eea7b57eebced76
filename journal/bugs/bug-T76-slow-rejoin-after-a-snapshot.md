# T76: after 1,000 commits a restarted member of the store takes up to 12 s to serve

**Found by** a developer, while measuring [what the simulator should charge](bug-W67-charges-below-the-measured.md).

**How it showed.** On real processes and a busy machine, 119 restarts in a row each served within 1.4 s. Of the next 21, 14 took 2.4 to 12.4 s.
In a second store, given 1,100 commits first, 5 of 10 did. A commit adds one entry to etcd's log and a restart about nine, so both had just passed `--snapshot-count=1000`. On one core, 3 of 12 restarts before that point took 2.6 s.

**Cause, in part guessed.** The log says that the member is "slow to start". etcd serves no client until it has applied its own first proposal, and repeats that only after 5.4 s. The guess is that
a newcomer's snapshot often holds that proposal already, so it never sees it applied. Its controller replaces the member after 2 s, and again after 4 s. Each try takes the same chance, which makes 2 + 4 + 5.4 s.

**What it costs.** That controller cannot lead meanwhile. Its disk probably counts toward no commit either, so the loss of another would hold up repairs; that was not tried. No commit is at risk.

**Tried,** with 14 restarts each, on real processes. As it is, after 1,100 commits, 7 took over 2 s, and 6 of those about 12 s.

- With `--snapshot-count=100000` all took under 0.9 s, and with 20 the fault shows after 30 commits. So the snapshot is the cause. But a larger count only puts it off, while every member keeps that many plans in memory, and a newcomer must replay them.
- Replacing the member after 0.25 s, and doubling that, still left 6 restarts of 2 to 9.9 s. It would also end members that are only slow, on a busy machine.

Neither was kept.

**Not taken.** Starting the same member again on its own data should cure it, but the store's safety rests on never reading a member's data again.

**Fix.** Such a member already votes and replicates, and lacks only its service to clients. So a newcomer that does not serve 0.25 s after the others have accepted it makes its calls on another member's etcd,
until its own answers (`controller/store/borrowing.py`). That also covers a first proposal that is simply lost.

**A failed first version** asked one lender for each call, and a member that was itself borrowing let the call hang. With a restart every second, 11 of 75 still took 1.8 to 4.6 s.
Such a member now declines at once, and each call tries every lender. If there is none, the members end and found the store anew.

**Measured** on three cores of a busy machine, with `--snapshot-count=20`: 75 restarts in turn each committed within 0.86 s, with a median of 0.44 s.

**Cost.** For up to 5.4 s each of the newcomer's calls takes a round trip more. An etcd that hangs in just that time is replaced after 12 s and its three probes, and not after 2 s.

**Tests.** `tests/store/test_long_logs.py`, whose expected failure now passes.
