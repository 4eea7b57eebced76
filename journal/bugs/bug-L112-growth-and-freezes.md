# L112: growth in the front port and the launcher, and a freeze at the air's SIGTERM

**Found by.** Independent testers, models, in long runs.

**How it showed.** The launcher gained three descriptors and a process for each added roof, and kept them when it was removed. `lc front` grew by 26 MB. Once, a paused relay froze others for 3 s as a deputy took over.

**Cause.** Nothing ended an added roof's viewer server. The front port does not leak, but collects rarely: under 80,000 requests for missing pages it grew from 60 to 88 MB in the first 30,000, and then stayed at 90. The freeze is [X3](bug-X3-stopped-relays-under-a-deputy.md).

**Fix.** The servers of one `apply` end 30 s after the last of their roofs has been removed.

**Tests.** `test_l112_` in `tests/machines/test_added_servers.py`.
