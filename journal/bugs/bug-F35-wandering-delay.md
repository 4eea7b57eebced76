# F35: a far head-end whose delay wanders left the city on the base layer

**Found by** an independent tester, a model, who tried T67's fix on real processes, with 20 to 90 ms each way on a wide line. Before that fix the same line slowed the air to ten pictures a second, in all layers.

**Cause.** head_end/lines.py takes a lag well above the least for a queue. A step back up needs a whole second without one, and nothing notices that sending less did not shorten the lag.

**Fix.** A lag that rises and comes back with nothing done about it is a *swing*. The second highest swing of the last 10 s is the line's own wander, and only a lag above that is a queue.
One swing teaches nothing, since it may have been a cut, and nor does one [longer than the slack in a lease](bug-F43-spikes-hide-a-thin-line.md). A step that was given up at a lag which turns out to be wander is tried again at once, not after a minute.

**Tests.** Those that name F35 in tests/head_end/test_slow_lines.py. The first was a strict expected failure. The tester's script gave 1.0 layers of 5 before, and 5.0 after.

**Cost.** The first swing can still be taken for a queue, and the layers then return over some seconds. A line that wanders and then becomes thin is noticed later, by as much as it wanders.

**What was left at first.** Wander of over 0.17 s is still taken for a queue, and leases allow only for the least lag. That is an expected failure beside the other tests.

## Wide wander

The limit of 0.17 s was there to keep [spikes](bug-F43-spikes-hide-a-thin-line.md) from hiding a queue. What tells them apart is not height but length. Of a higher swing, the part that stood for three reports now counts.
The measure moved to messages/lag.py, and the controllers use it too, so leases allow for the wander. In the simulator a line that wanders between 0.04 and 0.34 s has all its layers after 16 s, and then needs no commit.

**Cost.** A line that wanders past 0.1 s lengthens every switch by as much.
