# T15: a crowd's arrival slowed the air, and after a mass restart most viewers stayed dark

**Found by** earlier checks from outside, and by an independent tester, all models. 40,000 arrivals in 10 s took the air to 0.2 of real time on one machine, and to 0.03 on 17.

**Cause.** The front port ran on the conductor's event loop, and each viewer server in its relay's process, and the air waits for both. A restarted relay's viewers all came back through the front port, which refused them until it had a new address.

**Fix.** The first build of 0.3.0 made it (crowds.md). Both have processes of their own, for which nothing waits. Links are answered without the conductor, addresses are fixed, and viewers stay connected while their relay restarts.

**Checked** at a small scale only, with the cluster and the crowd on the same 4 cores of a busy machine. 4,000 viewers of the base layer came to 40 relays in 2 s (`benchmarks.viewers --come-back`), and 99% had a picture in 0.71 s.
Every relay was then killed for 3 s. The longest freeze by the viewers' own clocks was 3.91 s, nobody had to reconnect, and the factor was 0.99. After a restart of 200 relays, none of the tester's 54 requests got 503.

**Not measured** since: 900 relays, 40,000 viewers, a crowd that wants every layer, or several machines. The only figures for those are the first build's own, in crowds.md.

**Tests.** Those that name T15 in `tests/web/test_front_door.py`. Two were seen to fail, without the quick answer to links and without the ration of refusals.

**Cost.** More processes. When cores are short, viewers lose pictures before the air loses time.
