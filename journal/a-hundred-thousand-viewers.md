# 100,000 viewers, and two lost machines

## The question

Do 100,000 real viewers of metropolis-2k, on fair links, keep their pictures when a relay machine, and then the air's machine, is lost at the peak?

One machine cannot answer it. The city alone takes 12 of its 32 cores, and the viewers draw over 200 Gbit/s, every byte of which is checked. Nor can one machine be lost in parts: namespaces share a kernel and have no round trip, and under a deputy the borders cross the network in every frame.

The smallest cluster for it has one machine for the air, one for the head-end, three for controllers, and sixteen for relays, each with about 6,250 viewers and their generator.

The viewers' own clocks judge it: no freeze over 1.5 s for those who have a path, and a picture within 1 s for 99% of newcomers.
