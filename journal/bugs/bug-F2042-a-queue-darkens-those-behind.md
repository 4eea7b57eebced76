# F2042: a queue, or a way round that is slower than its file, darkens the roofs behind it

**Found by** a model as tester, on real processes. One TCP download left them 17 to 26% of their pictures. A thin link with a deep queue did the same by itself.

**Cause.** Stamps had run out when they arrived, so a relay forwarded nothing, though it had the video in time. A sender backed off only at 40% loss, which came once the queue was full, and each probe filled it again.

**Fix.** Video goes on over backhaul while stamps of its epoch keep coming. A sender backs off as a queue grows, ends a probe that builds one, and behind a long queue sends only the base layer and copies of it. Leases allow for the measured delay where radios lie beyond. [ip-links-as-they-are.md](../ip-links-as-they-are.md) has the designs that failed.

**Cost.** Behind a queue of over 0.3 of the delay, the link's far end now gets only the base layer too.

**Test.** The three `test_f2042` in `tests/standalone/test_real_links.py`, and `tests/controller/test_late_stamps.py`. In the three scripts no roof now starves for over 0.1 s.
