# W620: a film on the web whose tracks take long turns stuttered

**Found by** an independent tester, a model, on real processes. An MP4 in fragments of 2 s, from a server that answers in 60 ms, played at 60% of its speed.

**Cause.** W119's fix. FFmpeg goes to and fro between picture and sound, and `WebFile` made a new request each time that it went back.

**Fix.** It keeps what it has just read. Once it has had to go back four times, it reads through up to 16 MiB and keeps twice that. Doing so from the start was rejected, since finding an index at the end of a film would then fetch much of the film.

**Test.** `test_w620_…` in tests/sources/test_films_go_on.py.

**Cost.** Up to 32 MiB for each reader of such a film.
