# Time: copy the best neighbour, and keep an honest bound

## The problem

Clocks start 24 slots apart and the guard is 8 µs. Time has to cross 30 or more hops, at launch within a second or
two, and an island must notice that it has lost the gateways.

## Options considered

- **A filter or control loop at each hop** averages the noise, but a chain of loops amplifies whatever their gain
  peaks at, and its variance is dishonest because neighbours' errors are correlated. Not built.
- **A worst-case bound** adds 400 ns a hop, so it passes 4 µs at hop 10. Useless.
- **Copy, with a statistical bound.** Take the offset outright from the neighbour that leaves the smallest bound.
  Add reading noise in quadrature at 4 sigma, and time since the copy linearly. Measure the rate separately, over
  4 to 8 s, and use it only between copies. Built.

The linear term is what kills islands: along any chain of copies the bound grows by at least the time since a
gateway times the best rate bound. I tried on paper to put that term in quadrature too, for depth. Then an island
takes about 30 s to reach the limit, while a shared rate error of 0.3 ppm has carried it 9 µs off.

## Numbers

On lantern-bay the largest true error in sampled frames was under 0.9 µs during a cold start and about 0.5 µs after it, against
bounds of up to 1.7 µs. The bound is about three times the truth, and depth pays for that.

The first version reached only 43 hops of single packets; I had guessed 100. The noise term allows that, but I had
ignored the linear one. It counted a frame twice (the beacon gave the bound at the end of its frame, and the
receiver started from the time of reception), and a 2 to 4 s baseline left the rate bound at 2 ppm. A mid-frame
bound and a 4 to 8 s baseline reach 50 hops. A sender of nine packets a frame has a third of the noise, because
the radio averages their arrival times, and by the same arithmetic reaches well over 100.

The deepest generated city, a 900-relay ring, has a radius of 41. A mesh that is both deeper than 50 hops and
carries only the base layer would leave its far end silent. That is the safe way to fail, and it is a stated limit.

## A cold start was limited by the rate, not the offset

With the slot table made short (lifeboat.md), a rebooted city with 20 ms frames, a 6 µs guard and 40 ppm clocks still lit at 110 ms a hop,
and a band of relays had the table but not the time. A relay that does not know its rate adds 0.8 µs a hop. It measured the rate against the
copied time, whose bound near the front is almost the whole limit, so that took a fifth of a second to beat the prior.

The copied time's true error barely changes, but the listener cannot know that. So a young sender now says what correction it applies, and the
listener compares bare oscillators, with only reading noise between them. Swarm seed 84039 went from 5.8 s to 3.04 s. A least-squares fit in
place of first and last readings, with the short table, made it 2.92 s. Adding the wander in quadrature gained nothing that I could measure.

The danger is a sender that reboots between two readings, with a new oscillator. Each note therefore names its sender's first frame.

A newborn sender now also fills its idle slots, to give more readings: relighting.md.

## Near senders spent the far end's bound

A line of 75 hops went dark at its far end for 5.5 s with no fault at all. We had put that down to a takeover, and swarm seed 700107's
slow launch to its 20 ms frames. Printing the bound along the line showed both: 110 of 255 steps were gone by hop 20. Each sender let its order age
the time by a 64th of what was left, but a hop costs that, half as much again for the listener's sleep, and two frames of thinking.

The figures are the fewest hops that had the time in 10 s after a launch, on lines with one or four slots a relay, and senders' wakes a frame in lantern-bay's first 6 s.

| Change | 60 hops, 1 slot | 85, 1 | 75, 4 | 100, 4 | Wakes |
|---|---|---|---|---|---|
| None | 54 | | 65 | 80 | |
| A 128th, by itself | 59 | | 75 | 100 | |
| Orders of one frame, by themselves | 55 | | 75 | 100 | |
| A second fit over only 1 s, by itself | 60 | 80 | 67 | 83 | 35 |
| That fit, and a 128th | 60 | 85 | 75 | 100 | 63 |
| That fit, and long orders only in the first half of the bound | 60 | 85 | 75 | 100 | 52 |
| **That fit, and a share by the depth that the table gives** | 60 | 85 | 75 | 100 | Not counted; its share there is a 66th |

I had expected one-frame orders to be the limit of what is possible. With one slot they were worse, because a reading is then a single packet, and after
2 s wander had made the 4 s fit useless for the offset. The losers were one-line changes of a constant, and were not committed.

A launch still crawls past about 75 hops (3.3 s there, 7.8 s at 100 and 11.3 s at 120). The rate's bound adds each hop's wander in quadrature, though the true errors cancel along
a chain. Passing on the offset at one common instant would remove that term. It needs room in the header, and I did not build it.
