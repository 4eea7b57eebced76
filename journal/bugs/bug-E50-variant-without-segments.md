# E50: a variant whose segments could not be had kept its whole master off the air

**Found by** an independent tester, a model, as a lead.

**Cause.** FFmpeg reads the start of every variant as it opens, and gives up on all if one gives nothing. E39's fix left out only those whose playlist fails.

**Fix.** When an opening fails at a variant's segment, and there is another, it is made again without that one.

**Test.** `test_e50_…` in tests/video/test_hls_faults.py, which failed without the fix.

**Cost.** Such a variant delays each connection by up to 10 s, and a live one by three segments more.
