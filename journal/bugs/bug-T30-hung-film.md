# T30: a film on storage that hung stopped the air

**Found by** an independent tester, a model, on real processes: 27.6 s dark, with a healthy backup.

**Cause.** The studio's thread opened each file, and waited for each moment with no deadline.

**Fix.** Only the file's own thread touches it (`video/film.py`). After half a second with no moment it is down, and nobody waits for it until it answers. The longest gap was then 0.4 s.

**Test.** `test_t30_…` in tests/video/test_loops.py.

**Cost.** A machine that takes over half a second to decode one picture shows a held picture or the backup. A keeper that restarts in replay while the storage hangs still waits for it.
