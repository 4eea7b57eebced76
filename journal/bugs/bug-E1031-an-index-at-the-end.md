# E1031: an MP4 with its index at the end, from a server with no ranges, was refused as "Invalid data"

**Found by** a tester, a model.

**Cause.** FFmpeg read through to the index, and could not go back.

**Fix.** `WebFile` looks at the first boxes. If the media come first and there are no ranges, it reads through once, keeps the index for all laps, and lets FFmpeg seek. See [the decision](../films-on-the-web.md).

**Test.** `test_e1031_…` in tests/sources/test_web_films.py, also with no length, with ranges in name only, and with a film too long to read through in an opening.
