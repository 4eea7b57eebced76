# E39: HLS was refused for what FFmpeg had borne

**Found by** an independent tester, a model, who tried the fix of E28 on real processes. A dead or stopped variant that was never played, a first answer of 4 s, and a gzipped playlist each kept the source off the air.

**Cause.** E28's fix took the fetching from FFmpeg without its allowances.

**Fix.** A variant that fails is left out, opening has its 10 s again, and a gzipped playlist is unpacked. Variants that are not played count as having grown with the one that is, so that a stopped stream is not replayed from them.

**A first attempt** waited for the stopped variant each time FFmpeg asked for it again, and so played one segment in six.

**Test.** `test_e39_…` in tests/video/test_hls.py.

**Cost.** A stopped variant delays each connection by four segments' time.
