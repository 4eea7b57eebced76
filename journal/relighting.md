# Relighting a dark district

## The problem, and my wrong guess

With the lifeboat built, thirteen known runs still broke promise 4. I had written that the lease was the largest part of each, and that a
switch which need not wait for it was the thing to try. This time I traced them first: for every relay on the path to the worst victim, the
frame in which it had the time, a turn, a lease, the table and video. In most, the lifeboat had started in good time, and then *crawled*.

| What the traces showed | Cause | Change |
|---|---|---|
| A one-packet table took 5 frames a hop | A relay with no stream slots dozed until its turn, and nothing woke it | One with no video sleeps lightly, and a chunk wakes it |
| An ordinary table took 9 to 11 frames a hop | Chunks used only the top layer's slots, to protect pictures that nobody beyond had | A sender that has just caught up uses all its slots |
| A relay beside a gateway took 45 frames to get the table | It asked once chunks had stopped for 6 frames, and the gateway offered one every 6 | A chunk puts the request off by 2 frames, and no longer restarts the wait |
| A rebooted relay waited 1.4 s for its turn | Eight pages of turns, at three bytes a relay | One byte, so three pages |
| In crowded cities each new lifeboat changed 170 rows, and dark relays fell ten epochs behind | It was rebuilt from a repaired ordinary plan each time | The lifeboat itself is repaired: 1 to 27 rows |
| ...and its table was long | If one old sender did not fit, all slots were packed round the old plan's | The backbone displaces only whom it must |

The first two and the last two, together (623b271):

| Run | Before, s | After, s |
|---|---|---|
| mass 6082, 6121, 6244 | 3.39, 3.36, 3.52 | 2.47, 1.72, 1.62 |
| swarm 141070, 150207 | 3.56, 3.50 | 2.20, 2.59 |
| swarm 150296, 150343 (crowded) | 4.15, 5.60 | 3.12, 4.64 |
| The launch of swarm 120376 | 11.3 | 4.3 |

## When to give up on repairs

The leader used to wait a fixed 0.4 s for repairs, whatever the lease. What matters is whether a repair *and then* the lifeboat still fit
in 3 s, so the wait is now a constant less two leases. Each line is 180 mass failures and 40 blips in rings, rivers and strips, and 72 storms.

| Version | Mass: p95, worst, s | Storms: worst outage, s | Storms: worst-served Mbps | Lifeboats a storm |
|---|---|---|---|---|
| 1.5 s less two leases (1dff8e8) | 2.15, 2.73 | 2.00 | 3.23 | 1.21 |
| The same, staying 0.25 s and not 0.5 | 2.18, 2.73 | 2.00 | 3.25 | 1.25 |
| The same, without the triggers for broken links, reboots and returns | 2.18, 2.97 | 2.00 | 3.26 | 0.99 |
| 2.0 s less two leases | 2.18, 2.73 | 2.37 | 3.33 | 0.75 |

I had chosen 1.5 so that a city like lantern-bay would behave as before. It launched three lifeboats in the average ring's storm and bought nothing in the
tail, so it is 1.9. Then each older trigger was switched off alone. Without the one for returning districts, 285 runs came out no worse, and it is gone.
Without the one for rebooted relays a blip took 3.2 s, and it stays.

I also exempted this trigger from the rule that one relay may cause a launch only once in 30 s, so that a second disaster would get a
lifeboat as promptly as the first. An independent check found the price: in a ring with a long lease, one roof at 80% loss launched five a minute, and
the worst-served rate fell from 5.1 to 2.0 Mbps. The rule is back, and such a roof now launches none.

The wait was at first counted for each relay. In mass 20029 each repair uncovered a few more stranded relays, none of whom waited long *by the leader's
count*, and one was dark for 3.85 s. It is now counted from the first of them: 1.65 s.

## The clock, again

What was left in the standard radio was one kind of run: everything reboots, in a city over 50 hops deep. Beyond 15 hops the front moved at
2.2 to 3 frames a hop, each relay holding the table and waiting for its clock. Spare slots were meant to steady the clock, but an idle slot is
silent, and a sender that was sure enough of its own rate slept, so its neighbours got one reading in four frames.

Frames for the front to cross six deep cities:

| For its first | A sender | Frames |
|---|---|---|
| | As before | 138, 98, 90, 88, 80, 103 |
| 30 frames | Fills its slots when it wakes | 123, 98, 90, 84, 83, 101 |
| **30 frames** | **Also wakes in every frame** | 113, 72, 79, 76, 77, 92 |
| 150 frames | The same | 108, 72, 79, 76, 77, 91 |

Adding the unknown rates in quadrature would let the front run at a hop a frame. But that assumes independent oscillators, which the
contract does not promise, and it is dishonest in an island of relays that have just booted. Promise 1 should not rest on it.

## Tried, or thought through, and dropped

| Idea | Why not |
|---|---|
| A restarted head-end waits out only the leases committed before it began (in 623b271) | It gained nothing: in the deep cities the older lease was as long. Removed. |
| It counts that wait from the gateways' boot, not its own | Worth 0.4 s only because the simulator starts a head-end more slowly than a relay, and a feed that is still in a socket makes it unsafe. |
| Cap the lease in seconds, and stretch it on demand | It helps only the first failure, and makes a cut ring go dark when there is no majority to stretch it. |
| Carry stamps in the base layer's payload, which crosses many hops in a frame | A detour runs against the slot order, and the table must still cross at a hop a frame. |
| Leave the degrees out of a rebooted city's table | Faked, to measure it: 3.15 s became 3.04 s. The clock is the limit. |
| Charge the store's founding what it now really takes | It would have passed the remaining runs by easing the test. |

## What is still out of reach

One try costs the report, a lease and a keyframe. With 20 ms frames a ring of 900 has a lease of 2.3 s, so even one try is too slow. And where the
frame cannot give most relays a base slot, the lifeboat needs reports like any other plan, and a dark district makes them a turn at a time.
