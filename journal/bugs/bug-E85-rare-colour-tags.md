# E85 (partly open): a file with a rare colour tag was refused

**Found by** an independent tester, a model, on real processes, with a logarithmic transfer and with YCgCo. Reserved values did the same.

**Cause.** FFmpeg's scaler refuses a transfer or primaries that it does not know, even where it converts neither.

**Fix.** Both tags are cleared unless the picture is HDR, or a cinema's XYZ.

**Test.** `test_e85_…` in tests/video/test_fitting.py, which failed without the fix.

**Cost.** None.

**Still open** for matrices that the scaler lacks. Taking them for BT.709 would air wrong colours. That case is an expected failure.
