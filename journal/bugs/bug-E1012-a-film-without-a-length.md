# E1012: a finished film that was sent with no length was taken for a live feed

**Found by** a tester, a model. Of a 60 s MP4 in chunks, viewers got single pictures up to second 43.

**Cause.** Only the server's stated length told a film from a camera, and a camera's backlog is skipped.

**Fix.** A stream that states its own duration is opened as a `WebFile`, which no longer needs a length. One that states nothing is not skipped through while it outruns the clock. [The decision](../films-on-the-web.md) has the options.

**Test.** `test_e1012_…` in tests/sources/test_web_films.py.
