# 100,000 viewers, and two lost machines

## The question

Do 100,000 real viewers of metropolis-2k, on fair links, keep their pictures when a relay machine, and then the air's machine, is lost at the peak?

One machine cannot answer it. The city alone takes 12 of its 32 cores, and the viewers draw over 200 Gbit/s, every byte of which is checked. Nor can one machine be lost in parts: namespaces share a kernel and have no round trip, and under a deputy the borders cross the network in every frame.

The smallest cluster for it has one machine for the air, one for the head-end, three for controllers, and sixteen for relays, each with about 6,250 viewers and their generator.

The viewers' own clocks judge it: no freeze over 1.5 s for those who have a path, and a picture within 1 s for 99% of newcomers.

## The answer, from one run of 36592e8

The viewers arrived over 15 s, during the festival's own faults. A relay machine was cut off silently 40 s after the first came, and the air's machine 20 s later.

| | Measured | Target |
|---|---|---|
| First picture, for 99% | 0.13 s | 1 s |
| Longest freeze with a path, after the relay machine | 0.93 s | 1.5 s |
| The same after the air's machine | 0.94 s | 1.5 s |

No copies differed in 1,027 GB, and 9,666 distinct pictures decoded to the source. All other freezes over 0.5 s were at the three access points of a relay that the scenario paused. The guess of 200 Gbit/s was too high: it was about 105.

So the freezes are met, but the run does not count as real time:

- Under the deputy the air played 2,400 frames in 30 s. Each frame's borders go to the deputy and back before the next begins, so the slowest shard, the round trip and sixteen sends are in series. No gap is long, but a real player would run dry again and again. The air's own hub avoids this with a second copy of every district beside it. A deputy could do the same, at about 3.5 cores.
- Before any fault the air fell to about 0.8 for 5 s, and then caught up. It waited most for a gateway's shard. Three machines lost 11 to 22% of their time to their hosts.
- The lead changed hands 19 times in two minutes, once by the scenario. On one machine the leader's longest turns took over 150 ms, which is when followers suspect it. Those turns have since been shortened, and this was not run again.

Newcomers after the air's loss were not tried here, and the record was not audited.

## The question, a second time

Does the air now keep real time under a deputy, on the same 21 machines, and does the lead stay put? A replay on one machine says that it should ([deputy-hubs.md](deputy-hubs.md)). But there a byte costs no network anything, and the deputy's copy does not share eight cores with 6,250 viewers.

The hub notes the time of every tenth frame. Another 3,000 viewers arrive half a minute after the air's machine is lost.
