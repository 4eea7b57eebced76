# F105: other sites' pages could not always load HLS

**Found by** an independent tester, a model, on real processes. Chromium blocked a request with a header of its own, a redirect after a move, and a 503.

**Cause.** Neither port answered a preflight, and only the stream's own answers had `Access-Control-Allow-Origin`.

**Fix.** Both ports grant a preflight for `GET` and `HEAD` under `/hls/`, and for nothing else. Redirects and refusals have the header too.

**Test.** `test_f105_…` in tests/hls/test_faults.py.

**Cost.** None.
