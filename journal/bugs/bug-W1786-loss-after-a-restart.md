# W1786: after a rolling restart, the page shows loss on a sound link (open)

**Found by** a model as tester, in two of two runs on loopback. The page stayed degraded for over 30 s, with 18% loss one way on a leaf's backhaul link. Its viewers had every layer.

**Likely cause.** Packets that were sent during the neighbour's restart count as lost, and the quiet direction renews its sample slowly. It was not traced, and there is no test.
