# E1: ordinary feeds lost their sound, picture or speed

**Found by** an outside check, a model, with made-up files.

**Cause.** The timeline followed the pictures alone. It stood still when they paused, waited 1.5 s for sound that had stopped, ended with the last picture, and took a long slide for a splice. It also believed AVI's made-up times.

**Fix.** `video/timeline.py` gives each track its own place on one clock. A file is read until the next tick is known. A live feed is played a tick at a time from whatever has come, and waits only if a track that flows has come late.
At a splice a track takes the other's new clock, or else goes on from where it was. Times of decoding serve where those of showing are out of order.

**Test.** tests/video/test_feeds.py, with the live cases on a clock of its own.

**Tried or weighed.** Sound that came far too late was moved to the present. One stale packet then shifted all that followed by 6 s, so a track that jumps now tries the other's clock first.

**Cost.** A camera whose pictures stop while its sound goes on is held, and no longer replaced by the backup, unless it is also silent.
