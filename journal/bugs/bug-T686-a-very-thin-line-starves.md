# T686: a line that still carried the base layer starved viewers for over 3 s

**Found by** an independent tester, a model, on real processes in network namespaces. With two head-ends and a fall to 0.7 Mbps, viewers starved for 4.4 s.
With one and 0.55 Mbps, outages were 3.1 to 4.1 s. `audit` often added `ragged-switch` and `running-rows-rise`.

**Why the simulator missed it.** Its throttled line charged only a message's own bytes. tests/head_end/wires.py adds parity, copies, headers and beats. With those, 0.55 Mbps starved viewers for 3.2 s.

**Cause.** The head-end answered every queue by dropping video, and too late. It sent whole feeds until they were 12 frames late, which is seconds of such a line. It then dropped the base layer while that drained.
The first step back up added a copy of every feed at once, which flooded the line again. Switches were stamped into the queue. With two head-ends, the late grants also caused a hand-over.

**Fix.** The queue is kept at the head-end (head_end/rate_limiter.py), where stamps pass it. [W685](bug-W685-a-dip-freezes-viewers.md), [F684](bug-F684-two-dips-hold-back-a-guarantee.md) and [F280](bug-F280-layers-flap-on-a-thin-line.md) share this.

- The upper layers wait from the first overdue feed, and the base layer once a queue stands. Both are owed, and follow at a pace that doubles.
- A lag that stands with no video in the line is its length. The tester was right to doubt the old test for that, which was 3 s at the base layer.
- The second layer, swelling in lean feeds, tries the line for the copies.
- No switch is announced while every line is full or overdue, and a gateway's silence causes no hand-over while its arrears get through.

**Wrong turns.** A small swing of the lag was once taken to explain a flood, and the line went straight back to all layers. It is now compared with the flood's peak.
On real processes, reports came again by a detour, and old feeds came by the standby. Each looked like a new queue, so both are now ignored.

**Tests.** `test_t686_…` in tests/head_end/test_dips.py. All but the case of 3 Mbps failed without the fix.
In 24 random simulated timelines of three dips, to between 0.65 and 7 Mbps, nobody was dark and the audit found no breach.

**Cost.** On a line with little to spare, the base layer stays up to 1.75 s old for some seconds, so the delay hides less of another failure. A repair waits for the queue of a city's only line.
What is in the line before anybody can know must still drain: 2 s of starvation at 0.55 Mbps.
