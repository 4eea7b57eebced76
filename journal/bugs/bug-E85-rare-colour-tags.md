# E85: a file with a rare colour tag was refused

**Found by** an independent tester, a model, on real processes, with a logarithmic transfer and with YCgCo. Reserved values did the same.

**Cause.** FFmpeg's scaler refuses a transfer or primaries that it does not know, even where it converts neither.

**Fix.** Both tags are cleared unless the picture is HDR, or a cinema's XYZ.

**Test.** `test_e85_…` in tests/sources/test_fitting.py, which failed without the fix.

**Cost.** None.

**Left open at first** for matrices that the scaler lacks. Taking them for BT.709 would air wrong colours. That case is an expected failure.

## The matrices

**Fix.** sources/matrices.py works out R'G'B' for a grid of 49 codes a side by H.273's formulas, and FFmpeg's `lut3d` applies it. That one way serves YCgCo and its two reversible forms, constant luminance,
matrices that follow from the primaries, and ICtCp. A reserved value counts as unstated.

**Weighed.** The wheel has no `zscale`. `colorchannelmixer` covers only the linear ones.

**Test.** `test_e85_…` in tests/sources/test_fitting.py. Bars that the test codes by the standard come within 4 levels of the same bars in a usual matrix, or 10 in HDR. Test pictures that zimg coded as YCgCo or with a derived matrix
differ from its BT.709 ones by under 0.7 levels on average. With constant luminance they differ by 3 to 9, with ICtCp in PQ by 3 to 6, and with ICtCp in HLG by 13 to 15. That was not traced: the pictures are fully saturated,
and zimg may use other curves, and PQ's coefficients for HLG. Through a running cluster, a YCgCo film of 32, 192, 64 reached the viewer as 31, 193, 65.

**Cost.** The table takes 0.1 to 0.4 s to make, and a 720p picture 9 to 23 ms. Dolby Vision's IPT needs each picture's reshaping data, and no file in SMPTE ST 2085 was at hand. Both are refused by name.

## The 14 levels in HLG

They were the reference's. FFmpeg's `zscale` uses approximate curves unless it is given `agamma=0`. On colour bars, our R'G'B' from its ICtCp is off by 11.5 levels on average with its default, and by 1.8 with its exact curves. The guess of PQ's coefficients was wrong: they give 23 to 26. The product is unchanged, and `test_e85_ictcp_in_hlg_…` now compares it with zimg.
