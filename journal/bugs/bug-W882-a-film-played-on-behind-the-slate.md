# W882: a film on the web lost 5 s behind the slate after each failure

**Found by** a tester, a model, on real processes.

**Cause.** A source that is back must work for 5 s before it returns. A film on the web was played for that time, like a live feed.

**Fix.** Behind a slate it pauses for those 5 s.

**Not chosen.** Pausing behind a moving backup too. A film that is not read proves nothing, so a failing server would take the air from a healthy backup every 5 s. There the film still plays on.

**Test.** `test_w882_…` in tests/sources/test_changed_servers.py.

**Cost.** A film whose server keeps failing now alternates with the slate.

## Files, and gaps

A local file with a gap in both tracks still lost 4.9 s. It cannot pause, since its place follows the clock so that any head-end finds it.

**Fix.** A gap is part of the film and says nothing of its health, so no film is doubted for one, behind a slate or a moving backup. And behind a slate a file is not doubted at all, which covers a disk that hung.

**Cost.** A film with many gaps or damaged stretches alternates with its backup.

**Test.** tests/sources/test_film_gaps.py.
