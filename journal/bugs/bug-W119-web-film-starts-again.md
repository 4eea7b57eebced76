# W119: a film on the web began again after a broken connection

**Found by** an independent tester, a model, on real processes. The server was away for 4 s, hung, or had no ranges.

**Cause.** Resuming was left to FFmpeg's `reconnect`, which tried for a second, never after a timeout, and only with ranges.

**Fix.** sources/web_file.py fetches a film of known length, and FFmpeg reads it as a file. It goes on from the same byte for as long as the source is open, and reads through to there if the server has no ranges. A film whose length or first bytes have changed begins again.

**Test.** `test_w119_a_film_on_the_web_…` in tests/sources/test_films_go_on.py.

**Cost.** One more request at the first opening. A server that takes over 3 s to answer is still read by FFmpeg, with no resuming.
