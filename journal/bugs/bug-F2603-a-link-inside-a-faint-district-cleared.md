# F2603: roofs stayed dark beside a link that had cleared inside a faint district

**Found by** a tester (a model), on real processes, with `finds/third-orders-and-air/cleared-link-inside-a-faint-district.py`. **Fixed.** A hamlet's way in lost 50%, and two links inside it 90 and 95%. The way in and the idle link cleared together, and roofs with a usable path stayed dark for 3.3 to 5.3 s.

**Cause.** [F2041](bug-F2041-a-cleared-link-is-not-used.md)'s fix made the ends of each bad link send, but only where one end was outside the district. Inside it the idle link was measured by one packet a cycle.

**Fix.** `Draft.idle_ways_in` takes every bad link to a faint relay that is not in the tree, wherever its other end is.

**Cost.** One or two free slots at more relays. On 12 new rough nights (seeds 8301 to 8312) all kept every promise, and no figure differed beyond its interval: the rate by -0.015 ± 0.039 Mbps, and the longest outage by +0.07 ± 0.14 s. The worst night was worse, with 1.27 Mbps against 1.47, and an outage of 2.38 s against 1.60. That was not traced.

**Test.** `test_f2603_...` in tests/simulation/test_hopeless_links.py failed before the fix. With `--few-slots` the script's outage was then 0.42 s, in a run at 0.977 of real time.
