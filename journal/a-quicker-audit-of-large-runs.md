# The audit of a large run: what is left after its end

The audit of 4,000 relays took 50 to 59 s on a full machine, where 0.5.0's took 36 to 46. The follower gets no CPU there, so all of its work comes after the end.

I profiled the audit of 25 s of that city, with 29 million transmissions, on two shared cores. A quarter of the main thread's samples were [the check of each loss's cause](bugs/bug-T2561-the-audit-of-causes-was-slow.md), which 0.5.0 does not make. It ran after the window's other checks, though its compiled loops need only the collisions.

They now run in the thread that finds the collisions, beside the delivery of packets. Only the excuses of backhaul and the findings stay on the main thread, since they share its state.

The audit then took 30 s. Before, under the profiler, it took 40 s, of which 6 were compiling. Those are single runs, and the reports were the same byte for byte. It does no less work, so it gains only where a core is free. I did not time it against 0.5.0 again.

| What is left, of the main thread's samples before the change, less compiling | Share |
|---|---|
| Delivering packets | 26% |
| The figures, of which the blame for falls is a quarter | About 20% |
| Reading the logs, and checking 76 plans | 16% |

`prepare` does not compile the audit's loops, so the first audit after an install does, for about 6 s or more.
