# Making the tests quick

**The problem.** `.ci/run` took 1,004 s on 32 cores, and there was no shorter command. Every test's wall and CPU time was logged in that run, and in one after the changes, which took 713 s with 6,620 tests in place of 5,978.

| Part | Before | After | What changed |
|---|---|---|---|
| Installing | About 155 s | 35 s | apt, pip and conda run at once, and byte code is made on every core. The second run found apt's packages installed; they take 49 s. |
| Linting, conda's two tests, compiling | 85 s, with no compiling | 51 s | They run at once. |
| Tests that only need CPU | 313 s | 184 s | 24 workers each compiled the same code for a minute. Now it is compiled beforehand, there are 32, and the slowest tests start first. |
| Tests that need real time | 435 s | 433 s | Their eight workers are pinned. |

The changes were measured together, so only these parts can be told apart. The tests of real time are 3,300 s of mostly waiting, on eight workers, and they are now most of the gate.

## Which tests need real time

| Option | Verdict |
|---|---|
| By folder, as before | 514 pure tests waited for few workers, and 214 that can wait ran among the simulations. |
| By fixture, or by hand | Many tests start a thread or a server through a helper or the product. A forgotten mark is a rare flake. |
| By a list of tests that were seen not to wait | It goes stale, and a new test is missing from `make quick`. |
| Failing an unmarked test that sleeps or forks | The product does both only when its cache is cold, so the check itself would be flaky. Only the use of the network is checked. |
| By what the test's code can reach | Chosen. It takes about 1.4 s of collection, and errs towards real time. |

With no walls the search marked over half of the CPU tests, since the planner's budget and the record read the clock. `TIMELESS` lists what it does not look into.
One of its first results was wrong in another way: `time.monotonic` names `time`, which it took for `time.time`. The date is not on its list now.

A test that names `sys.modules` reaches everything, and is marked. Of the 514 that left, two had taken 0.15 s more wall time than CPU time, and both are pure models.

## Four cores each

Pinning cost the four longest cluster tests between -6% and 11%. Four is the least at which the product still encodes live and carefully, so fewer would change what is tested.
The places for HLS transcoders also follow the affinity, but each cluster has its own. CPU workers are not pinned, since the planner and `simulate` would then use one core.

These were worked out and not built:

- Two cores each for the tests that start no cluster would save about 35 s, for a third run of pytest.
- The CPU tests could run at idle priority beside the others, which use a quarter of their cores. That would save three minutes, but the two kinds would share caches, memory and the disk.

## The check for refactoring

`benchmarks/same_records.py` compares rows and lines, and not hashes, so that it can say where two runs part. Its 22 runs were the same for a commit and its checkout, in 187 s on four cores for both sides.
A change of `REFRESH_S` from 10 to 9 showed as one packet's size in frame 1072 of the one run that was tried. The cities are drawn by each side's own generator, so a change there shows too, and is named first.

## The rules in 0.5.0

A test is marked `real_time` if its code can reach a process, a socket, a thread or the wall clock. `tests/harness` works that out as the tests are collected, and fails an unmarked test that uses the network.
Each worker of real-time tests has four cores of its own, or all that there are. The slowest tests start first, by a list that `PYTEST_ADDOPTS=--note-durations make test` renews.
