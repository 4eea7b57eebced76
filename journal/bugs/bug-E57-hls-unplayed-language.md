# E57: a language that was not played restarted an HLS film, or kept it off the air

**Found by** an independent tester, a model, on real processes. The first half came from the fix of E43.

**Cause.** Every sound that was left out was awaited, and only pictures could be left out for their segments. After the end, each later request raised again, and PyAV printed each.

**Fix.** A sound is awaited only if it is a default, or its group has no other, and is back only when its newest segment can be had. Any track can be left out. A connection raises once.

**Test.** `test_e57_…` in tests/video/test_hls_faults.py, which failed without the fix.

**Cost.** A sound whose segments come but cannot be read stays out until the next connection. A lesser variant's own default sound is still awaited.
