# E28: HLS over https was refused after a redirect, with a password or with no suffix

**Found by** an independent tester, a model, on real processes. One missing segment also started the stream again.

**Cause.** E2's fix fetched segments in Python only for a typed `https://….m3u8`, told FFmpeg of no redirect, and let any failed fetch end the connection.

**Fix.** All HLS goes through video/hls.py, whatever its address. It makes a playlist's names absolute, sends passwords and cookies, and passes over a segment that cannot be had. Since plain http now takes that way too, it also does byte ranges and AES-128, which FFmpeg did there.

Looking at the first bytes of every URL was not chosen: a camera that serves one connection would have lost it to the look. So an address with no suffix is given to FFmpeg first.

**Test.** `test_e28_…` in tests/video/test_hls.py.

**Cost.** It brought E37 and E39. A URL that FFmpeg calls invalid is fetched once more.
