# W2247: after a live HLS encoder's early restart, the standby stands still

**Found by** a tester (a model), with `finds/crowds/standby-stuck-after-encoder-restart.py`. **Open.**

A takeover then aired the backup for 4.7 s.

**Cause, by reading.** `FeedSource.follow` looks the new stream's place up among the old connection's segments, which have the
same numbers. It thinks itself ahead and waits, and `Freezing` takes the waiting picture for a frozen one.

**Test.** tests/test_open_finds.py, expected to fail.
