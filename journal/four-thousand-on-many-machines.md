# 4,000 lossy relays and 100,000 viewers on many machines

## The question

Do 4,000 relays on real, one-way links and 100,000 real viewers keep real time when a relay machine, and then a site with the active head-end and one of three controllers, is lost at the peak?

One machine cannot answer it. The city alone takes 24 of its 32 cores ([where the time goes](where-the-time-goes.md)), and the viewers and the check of their bytes need about 50 more.
Nor does one machine run the same code: shards on other machines are played a second time by the recorder, and their borders are packed and sealed.

The smallest cluster for it has a machine for the air, one for each of two head-ends and three controllers, and one for each of the 16 districts, with its share of the viewers and their generator.

The viewers' own clocks judge it. The targets are a factor of 0.98 in every 5 s, no freeze over 1 s for those with a path, and a picture within 1 s for 99% of newcomers.

My guess beforehand is that the recorder's copy fails first. Eight districts took it 8.3 ms a frame ([deputy-hubs.md](deputy-hubs.md)), and here it has sixteen.

## The second question

The first run had a third of real time. Which of the recorder's copy, the hub's own work, and the borders' trip through the hub must go before sixteen far shards keep time?
Only real round trips and real network stacks can say. It needs no viewers and no standby, so 19 machines with half the cores will do, for one short run of each variant.
