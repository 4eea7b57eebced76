# F24: a gateway's 4 Mbps line delivered no base layer at all

**Found by** an independent tester, a model, on real processes: all 32 access points were dark for 11.8 s of 12, though they asked only for 0.4 Mbps.

**Cause.** Every feed held all the layers and the whole slot table, whatever the line could take. The stamp and the base layer waited in the same queue, so leases arrived expired.

**Fix.** A feed carries its frame, and a gateway reports the age of the freshest. If that has stood 6 frames above the line's own least for 0.1 s, and has reached 12, the gateway gets the stamp and the base layer,
and the table only when it changes or twice a second. Layers then return one at a time. A line that is merely long, or is catching up after a cut, loses nothing.

**Not built.** Dropping upper layers by the length of the socket's queue would keep a router's queue full, and the simulator could not test it. Sending only the layers that the plan uses would not help a city that asks for them.

**A first try** began the 0.1 s only at a lag of 12 frames. A line cut to a quarter of the stream was then dark for 3.16 s, since the queue drains only at the line's spare rate.

**Tests.** Those named F24 in tests/head_end/test_slow_lines.py. The tester's script now gives a longest wait of about 1.5 s.

**Cost.** Two small fields on the cables. A thin line drops to the base layer for a second or two once a minute, when the next layer is tried.

**What is left.** The queue drains only at the line's spare rate, so a line that falls to little more than the base layer is dark for over 3 s. That is an expected failure. Only the head-end's log names the line, and not the page or the record, so the audit takes what it does to a switch for the system's fault.
