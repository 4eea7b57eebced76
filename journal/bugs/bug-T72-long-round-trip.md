# T72: machines more than 0.5 s of round trip apart never connected

**Found by** an independent tester, a model, on real processes. With 0.7 s between the head-end and its only gateway from launch, the city never lit.

**Cause.** Each try at a connection is given up after `CONNECT_S`, 0.5 s. With 2 s the same script lit the city, though it still broke a promise on the way, which was not traced.

**Fix.** A longer wait would slow every return after a cut, since the kernel repeats its first packet only after 1 s. So the tries overlap: one begins every 0.5 s as before, and each lasts 2 s.
The handshake's first wait was 0.5 s too, though it takes two round trips, so a dialler could hang up just as it was admitted. That wait now grows by three times what the connection took.

**Test.** The one that names T72 in tests/testbed/test_transport.py was a strict expected failure. It now calls `dial`, as the cables do. The tester's script lights the city.

**Cost.** Up to about four sockets for each silent peer, in place of one. Such a line takes three round trips to connect, and its lease must then be lengthened, so a launch is slow.

**Left as it was.** The store's own questions between controllers, and a relay's line to its shard, still give up after 0.5 s, which is [T84](bug-T84-far-controllers-never-connect.md). The store's elections and the air's frames need far shorter round trips than that.
