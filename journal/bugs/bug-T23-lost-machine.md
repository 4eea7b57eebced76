# T23: a lost relay machine froze other viewers, and loss made healthy machines count as paused

**Found by** earlier outside checks on several machines, as the project's list of known bugs has it.

**Cause.** The air waited 0.45 s for a silent machine. Beats and frames went by TCP, where one lost packet holds up all behind it.

**Fix.** The first build of 0.3.0 sends them as datagrams too, and gives a far machine 0.3 s (lines-between-machines.md).

**Measured** in network namespaces, with 30 relays on three machines and 19 viewers whose relays stayed reachable. With one machine frozen the longest gap
was 0.25 s, and with it cut off 0.35 s, in two runs. With 1% of all packets lost for 60 s, nothing was paused. Jitter was not tried, since the kernel had no
netem, and nor was a large city.

Later, through a router that lost 1% of packets and held each for 0 to 10 ms, 30 relays on two machines ran for 60 s at 0.996 of real time, and nothing was paused.

**Tests.** `tests/testbed/test_silent_machines.py`.

**Cost.** The ports must be open for UDP too. Without it the lines work as before.
