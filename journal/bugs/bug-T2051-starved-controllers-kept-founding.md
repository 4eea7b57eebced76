# T2051: controllers that are short of CPU founded the store and left it, over and over

**Found by** a tester (a model), from [Z1760](bug-Z1760-starved-controllers-found-no-store.md). Five controllers shared
one core with 40 busy loops and all restarted. Nothing was committed in 120 s, in 4 runs of 4.

**Cause.** Every wait in the store stretches with the round trip between controllers, and none did with the time that
a controller waits for its core. So slow members took each other for gone, and etcd's elections of 0.2 s never ended.

**Fix.** The kernel says how long a thread was ready to run without a core (`system/crowding.py`). Past half of the
time, that feeds the same `stretch`, which now also covers etcd's probes and the witness. etcd keeps its election
timeout for life, so that grows only past five sixths, and a busy launch does not slow later failovers.

| `leads/starved-controllers-do-not-found.py` | The next commit came after |
|---|---|
| Before | Over 120 s, 4 of 4 |
| Only the store's own waits stretched | 118 s, after one founding that could not elect |
| etcd's elections too | 53.0, 53.1 and 51.6 s, and no member left |

What remains is the work itself: a start of five controllers and their etcds on an eighth of a core.

**Cost.** A member that was started on such a core takes up to 1.1 s, not 0.2 s, to stand for election until it next
restarts. A controller that is not itself starved still waits no longer for those that are.

**Test.** tests/store/test_crowded_cores.py.
