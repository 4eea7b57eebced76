# F24: a gateway's 4 Mbps line delivered no base layer at all

**Found by** an independent tester, a model, on real processes: all 32 access points were dark for 11.8 s of 12, though they asked only for 0.4 Mbps.

**Cause.** Every feed held all the layers and the whole slot table, whatever the line could take. The stamp and the base layer waited in the same queue, so leases arrived expired.

**Fix.** A feed carries its frame, and a gateway reports the age of the freshest. If that has stood 6 frames above the line's own least for 0.1 s, and has reached 12, the gateway gets the stamp and the base layer,
and the table only when it changes or twice a second. Layers then return one at a time. A line that is merely long, or is catching up after a cut, loses nothing.

**Not built.** Dropping upper layers by the length of the socket's queue would keep a router's queue full, and the simulator could not test it. Sending only the layers that the plan uses would not help a city that asks for them.

**A first try** began the 0.1 s only at a lag of 12 frames. A line cut to a quarter of the stream was then dark for 3.16 s, since the queue drains only at the line's spare rate.

**Tests.** Those named F24 in tests/head_end/test_slow_lines.py. The tester's script now gives a longest wait of about 1.5 s.

**Cost.** Two small fields on the cables. A thin line drops to the base layer for a second or two once a minute, when the next layer is tried.

## A line that falls to little more than the base layer

That was still dark for over 3 s, for three reasons.

- The queue drained only at the line's spare rate. Now, once it is so long that every stamp is useless, only ten bare stamps a second follow, until one of them has arrived. Then a keyframe is sent.
- The leader took the queue for the line's length ([T50](bug-T50-far-standby.md)), and committed leases of up to 1.9 s, so that the rescue took seconds to end. It now takes only a lag whose least is steady.
  A first rule, that the lag must not double within 20 reports, let the top of a long queue through.
- With two head-ends the gateway's grants came late to both, and the standby forwarded copies into the same queue. It now forwards only if its own claims get further.

In the simulator a fall to 0.45 to 0.8 Mbps is dark for 1.4 to 2.7 s. On real processes, with `tc tbf` at 0.8 Mbps, it was dark for all 15 s that were watched, and now for 2.7 s.
The next try of a second layer made it dark again for nearly 2 s.

On a real network 0.65 Mbps was still dark for 6.7 s, and another tester had seen 0.8 dark for good. A feed of the base layer went both as a datagram and on the connection, which takes about 1 Mbps.
So there is now a step below that, in which it goes only once. The tester's script gives one wait of 2.1 s. The layers return a second later for it, and a lost packet at that step costs a round trip.

At 0.65 Mbps the outage was then 4.2 s, since the flood's lost datagrams were all sent again on the connection. A line that drains now gives those up, and it is 2.0 s.

That tester also saw, by reading, that any one late report began the wait for the next layer anew, so that a line with jitter might never get it. Only a queue that stands does so now.

A third tester found two head-ends still dark for 3.6 and 3.9 s at 1.2 Mbps, and at times for good at 0.8. A router's drops hold up the active one's claims more than the standby's, so the standby forwarded
whole feeds into the same queue. A forward now carries the active one's step, and the standby goes no higher. In five runs at 1 and 1.2 Mbps the wait was then 0.7 to 1.6 s.

At 0.8 Mbps two head-ends still stayed dark, in three runs of three. The base layer and both head-ends' claims and beats overfilled the line, since each claim and beat went both as a datagram and on the connection.
They now go only once to a gateway that reports the lowest step, and such a line carries 0.68 Mbps. In four runs the longest wait was 1.8 to 2.3 s, though one ran at only 0.94 of real time. The test is `test_f24_…` in tests/testbed/test_routes.py.
On such a line a lost claim now costs a round trip. Sending the base layer in every second frame would save perhaps 0.1 Mbps more, but would age every stamp, and was not built.

**What was left at first.** Each of these is an expected failure. With two head-ends a line of 0.62 Mbps was dark for 8.2 s of 18.
What a router has taken must still pass: with 1 MB of buffer, a fall to 0.8 Mbps was dark for 3.25 s. A bound on what is in flight would cure that, but would touch every healthy line, and was not built.

## Showing the line

Only the head-end's log named the line, so the audit took what it does to a switch for the system's fault. `LineWatch` now reads the gateways' reports and grants, and the page and `lines.jsonl` name each line that is thin, far or too far.

It does not look inside the logic that thins a line, since a restarted head-end also begins with the base layer. A cut-down feed is a thin line only if it was late, or has stayed cut down for longer than a climb takes.
A `cut` in `events.jsonl` was rejected: it would make the gateway unreachable, and so excuse outages on the head-end's own word. A slow line excuses none. It bears only on the rules that hold while nothing fails,
only if it crosses a network, and what it alone would excuse is *not shown*.

## The rest

Both expected failures now pass, in the simulator. Neither was tried again on a real network.

- **The large buffer.** A lag was known only once a feed had arrived, and behind a full line each takes 0.12 s. Reports now name the newest feed, so the head-end sees at once that feeds are overdue.
  It then keeps the upper layers [in arrears](../resending-over-cables.md). That is the bound on what is in flight, and behind the delay a false alarm costs nothing.
- **No room for claims.** At the lowest step a feed goes in every third frame, which saves more than both head-ends' claims take. Its stamp is up to two frames older for that.
