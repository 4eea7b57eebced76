# W2240: a restarted head-end airs a stopped live HLS source again

**Found by** a tester (a model), with `finds/crowds/ended-hls-loops-after-restart.py`. **Open.**

A restarted standby took the air from the backup, and looped the playlist's last 12 s.

**Cause.** Only the process remembers that a playlist was live, and how far it had been played (`Hls._live`).

**Not tried.** Hand that on as W2241's frozen sources are.

**Test.** tests/test_open_finds.py, expected to fail.
