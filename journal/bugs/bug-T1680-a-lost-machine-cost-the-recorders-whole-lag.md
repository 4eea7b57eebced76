# T1680: a lost machine stopped the air for as long as the recorder was behind

**Found by** [4,000 relays on 22 machines](../four-thousand-on-many-machines.md). The air should go on 0.3 s after a relay machine is cut off, and it stood still for 2.24 s.

**Cause.** The recorder plays a copy of every far district, and might be 100 frames behind. Once a shard is lost, only that copy can give its district's borders, so it must first play them all. With sixteen districts each took 22 ms.

**Fix.** Its lag is bounded by work: 400 frames of one district. That is 100 frames up to four districts, 50 at eight and 25 at sixteen.

**Tests.** tests/air/test_recorders_lag.py.

**Cost.** In a city of eight or more far districts, a shorter pause of the recorder holds the air up.
