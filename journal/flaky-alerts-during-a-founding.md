# The alerts' test once saw no majority beside a dead shard

**Found by** a run of the tests on loaded cores. It was not repeated, even with an etcd that takes 2.5 s to start, so the cause is reasoned.

**Likely cause.** The test restarts two controllers, and took one healthy scrape for the end of that. But a wait is told only after 1 s, and a member is listed only after 2 s, so
that scrape can come while the store is still being founded. The next then rightly says that there is no majority. W42's rule needs 3 s behind a commit, and does not fit.

**Fix.** The test goes on only once every scrape has been healthy for 11 s, after which no earlier trouble counts toward a listing.
