# Checking the judges of unjudged time

A model that wrote none of them read the changes since b2881be9 to the audit, the outside checker, the simulator, the benchmarks and existing tests.
A verdict comes from reading, unless it names a run.

## As strict as before, or stricter

- The verdict *not judged* replaces *kept*, and a head-end's word that its line is slow excuses nothing (K4).
- A loss just after a switch no longer excuses it (W522), nor does a moment off the air excuse an `apply` that never runs (W520).
- The audit searches for room at every look (W523). The changes to blame (W527), to guarantees (W521) and to the outside figures (W284) excuse no breach.
- Each expected failure that became a plain test asks as much as before. F54 and the crowded cut (F8) play longer and have gained ceilings.
- No test that passed at b2881be9 became an expected failure. K14's two bring back checks that had been loosened earlier. Each new one names its exception and has a bound.

## Kinder

- **The ladder after a stopgap** (outside checker). Accepted: a head-end that restarts with no majority cannot know the ladder. The contract lets it wait, but does not name this excuse.
  It rests on events and on the epochs on the air. A whole layer that was planted after the rescue is still caught.
  It first missed two head-ends that both restart, as a run showed, and now covers them.
- **An outage after both an order and a failure on its own path** is now the failure's, and promise 4 judges it. Accepted, once a cut that is mended in the same frame no longer counted.
- **Full disks (W643).** A late order is *not judged*, where it was *broken*. That is not in the contract, and rests on the controllers' own word. Tolerated, since it never gives *kept* and ends 3 s after the disks are back.
  It first also covered a base picture that an order cost, which was taken back.
- **No head-end, and a controller down (W644).** The old check was right by the contract, so this is no fix. On objection the outside checker stayed strict, and the bug is open with an expected failure.
  The audit is still kinder than the contract here: it says *not judged*.

## What a pass does not show

- `run`, `simulate` and `swarm` exit 0 for *not judged*, and tests that ask only for no breach pass it.
- Two tests of reboots keep the old cost of a start, by the fixture `own_machines`. They ask what they asked before, but three of their cases fail at the new cost. Those are W529's expected failures.
- That no start takes over 0.9 s is assumed beyond 120 relays. Y3 has taken longer on too few cores.

## Tests that could fail now and then

A search found no test of real processes that needs exit 0 from `audit` on a record that it has just made in real time.

These passed ten runs of ten on two shared cores: X2's added roof, the upgrade of a cluster from 7de563e, T60, T581, D223's forked relay, the slow store, W424, W620, W623, W625, W640 and W681.
Ten runs cannot rule out a rare failure. The new strict expected failures use no wall clock.
