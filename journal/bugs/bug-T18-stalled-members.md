# T18: a returning controller now and then stalled for 5 to 7 s

**Found in** the project's own documents, from `benchmarks.store_faults`.

**Causes.** The logs of two stalls showed a cause that had not been suspected. Two founders with no head-end cannot announce their cluster, and cannot admit the third
controller before they have. They waited 5 s to start again. The suspected cause, that etcd repeats a lost first proposal only after 5.4 s, did not show in 256 restarts.

**Fix.** Such founders start again 0.4 s after everyone is there. A member that has not opened 2 s after the others have a leader is replaced, and each further try gets
twice as long.

**Tests.** The two that name T18 in `tests/store/test_rules.py`.

**Cost.** On a very slow machine a member may be started a few times before it serves.
