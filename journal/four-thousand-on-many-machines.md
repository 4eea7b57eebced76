# 4,000 lossy relays and 100,000 viewers on many machines

## The question

Do 4,000 relays on real, one-way links and 100,000 real viewers keep real time when a relay machine, and then a site with the active head-end and one of three controllers, is lost at the peak?

One machine cannot answer it. The city alone takes 24 of its 32 cores ([where the time goes](where-the-time-went-in-0.5.0.md)), and I guessed 50 more for the viewers and the check of their bytes.
Nor does one machine run the same code: shards on other machines are played a second time by the recorder, and their borders are packed and sealed.

The smallest cluster for it has a machine for the air, one for each of two head-ends and three controllers, and one for each of the 16 districts, with its share of the viewers and their generator.

The viewers' own clocks judge it. The targets are a factor of 0.98 in every 5 s, no freeze over 1 s for those with a path, and a picture within 1 s for 99% of newcomers.

My guess beforehand was that the recorder's copy fails first. Eight districts took it 8.3 ms a frame ([deputy-hubs.md](deputy-hubs.md)), and here it has sixteen.

## The answer is no

**The air runs at a third of real time before anything is lost.** Every byte was right, and one promise was broken.

The machines were virtual EPYCs of family 25, 2 ms apart, with packets of 60,000 bytes. The air's had 8 cores, which is the most that one of many could have. Their network is a tunnel that uses their own cores, and their hosts were often busy.
Each relay machine ran `benchmarks.viewers --viewers 105000 --latecomers 5000 --ramp 20 --come-back --cluster FOLDER --group N --log FILE`, and `benchmarks.viewer_logs` judged the logs. The audience follows Zipf's law. The losses were silent cuts.

The first run, of 24be7714, had 0.33 of real time. I gave its machines back before I saw that the viewers' logs had been too large to fetch, and its site was lost while the scenario had another controller down.
It showed [T1680](bugs/bug-T1680-a-lost-machine-cost-the-recorders-whole-lag.md), which stopped the air for 2.24 s at the loss of a machine.

The second, of 4ad75418, played metropolis-4k's festival with the weather of seed 7702. The machine of district 5 was lost at 33.7 s of air, and the site, which also had the leader, at 38.5 s.

| By the viewers' clocks | Before the losses | After the relay machine's | After the site's, for 6 s | Target |
|---|---|---|---|---|
| The factor in the worst 5 s of air | 0.28 | 0.26 | 0.27 | 0.98 |
| The longest freeze of those with a path, s | Under 2 | 7.9 | 15.1 | 1 |
| Freezes over 1 s | 23,134 | 5,642 | 79,201 | None |
| Newcomers | 103,462 | 634 | 240 | |
| A picture for 99% of them within, s | 0.91 | 1.12 | 2.14 | 1 |
| The air stood still at the loss for, s | | 0.22 | 0.18 | |

- The first column leaves out the longest freeze of two viewers, which matches the relay that the scenario kills. One relay machine lost a third of its time to its host, and its viewer servers fell silent three times.
- At this pace a second of air lasts over three. So the long freezes are the 2.67 s for which the audit found the lost district's neighbours dark, and the 0.5 s of the standby's takeover lasted over 1 s for most viewers.
  A viewer also hangs up after 5 s of silence, and waits a second.
- No copies differed in 646 GB, and 4,570 distinct pictures decoded to the source. There was no collision in 63 million transmissions, the record is whole, and the lead changed only when its holder was lost.
- Promise 4 was broken at 33 relays, for up to 3.55 s: [T1682](bugs/bug-T1682-repairs-lead-through-a-lost-district.md).
- Six seconds after the site's loss, the air's host began to take two thirds of its time, and the factor fell to 0.04. Nothing after that counts. About 17,000 viewers had no picture when they left, those of the lost machine among them.

## Where a frame goes

These are from the first run, where the air's host took under 1% of its time.

| Who | CPU for each frame of 10 ms | Of which |
|---|---|---|
| The recorder | 55 ms, on threads that gave it about 22 ms of wall time | The physics of 16 districts, and packing borders that are seldom used |
| The hub | 15 ms | Sending a frame to 16 shards, 40%. Reading datagrams, 15%. Deflating the batch, 7%. |
| The tunnel on the air's machine | 17 ms | 800 kB out and 290 kB in |
| The conductor and the page | 16 ms | The page goes by the wall clock, so this would not triple in real time. |
| A shard | 6 to 7 ms | 4 ms of physics. In later runs district 5, which carries a trunk, took 7 to 8 ms for that and 12 in all. |

The guess was right, but the copy is only the first of four things that each exceed a frame.

## The second question

Which of the recorder's copy, the hub's own work, and the borders' trip through the hub must go before sixteen far shards keep time?
Only real round trips and real network stacks can say. It needs no viewers and no standby, so it had 19 machines with half the cores. [The patch](paths/far-shards-without-the-copy.patch) has a switch for each change.

Each row is one run of about 15 s of air on the same machines, from the bottom row up. The hosts grew busier as they went, which favours the lower rows.

| Change, with those above it | Mean factor | The hub's sends, ms | The hub's CPU, ms a frame | The most that a host took from a relay machine |
|---|---|---|---|---|
| None | 0.31 | 4.3 | 16 | 47% |
| `NO_COPY`: the recorder plays nothing, and shards send it their rows | 0.27 | 4.3 | 17 | 46% |
| `ZSTD` and `NO_DATAGRAMS`: the batch is packed ahead, and goes by TCP alone | 0.34 | 2.5 | 10 | 31% |
| [Borders are two frames late](late-borders.md) | 0.67, and 0.61 in the worst 5 s | 2.5 | 8 | 8% |

The last row had 0.47 before I replaced the three slowest relay machines. On an earlier cluster, where hosts took up to half of some machines, the second row had 0.20 and the last 0.36.

So the factors mostly measure the busiest host, and only the CPU can be compared. Without the copy, the hub waits as long for the slowest of sixteen shards as it had waited for the copy.
Even with all three changes the heaviest shard needs more than a frame, and the hub and the recorder each need four fifths of one.

## The choice

None of the three is in the product. Together they do not reach real time, and a show at 0.67 is of no more use than one at 0.31. Each also has a price: a cut-off shard's last frame would be missing from the record though its relays had heard it, a lost packet would stall the air, and late borders cost 6% of the rate.

What real time on such machines would take, none of it tried:

1. Districts of equal work, or twice as many. They are now cut by the number of relays.
2. Borders and rows that do not pass through one process.
3. Machines that are not paused, or late borders.
4. Another measure for a loss. Telling that a machine is gone takes 0.2 to 0.3 s, which alone is 4 to 6% of a window of 5 s. So 0.98 throughout cannot be met while the air waits for every shard.

`tests/air/test_cost_of_far_districts.py` holds the recorder's share as an expected failure. All of this took 60 core-hours.
