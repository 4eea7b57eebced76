# T3: a leader that could not hear one gateway never repaired its district

**Found by** an independent tester, a model, on real processes: 7 reachable access points were still dark 20 s after a trunk failure.

**Cause.** Only a node's own cables counted. The leader took the gateway for dead, though every other node heard it.

**Fix.** `net/routes.py`. Each node beats on its cables and spreads the list of peers that it hears. A cable works if each end hears the other. Reports, statuses, commits, alarms and heartbeats
take the shortest path of working cables, and what was sent while a cut went unnoticed is sent again. The protocol already allowed any message to be lost, repeated or late, so its logic is unchanged.
Heartbeats pass only through controllers: a leader that reaches none cannot commit, and must not keep the others from standing.

**Test.** tests/testbed/test_routes.py: all 14 cables of six machines, each cut one way, the other way and both, on the production `Cables` with no sockets. One more test uses real connections.

**Tried or weighed.** Sending everything by every path needs no detection, but multiplies the reports by five. Having the leader resign cures one cut, but not two that leave no controller with every cable. Neither was built.

**Cost.** 33 small messages a second on each cable between machines, and none on one machine. The cables' protocol has two new messages, so all machines must be upgraded together. Video and the store's own connections are not routed.
