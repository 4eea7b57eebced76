# W5: the label said Live with a dead camera, a broken cable, a crash-looping member or a run that kept restarting

**Found by** earlier checks from outside, by models.

**Cause.** The page knew only what events had done to the world, and none of these has an event.

**Fix.** The first build of 0.3.0 made it: nodes report what works, and the conductor expects that of every live node (live-while-it-is-not.md). T32 was one more case.

**Tests.** Those that name W5 in `tests/web/test_operator_monitor.py`, which failed once the monitor ignored the source, the ailments and the restarts.
A new one in `tests/testbed/test_stopped_servers.py` checks that a controller's cables to a gateway, a head-end and another controller are each named.

**Cost.** A cable or member is listed after 2 s.
