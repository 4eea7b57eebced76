# T883: a backup camera that once answered with a placeholder was never asked again

**Found by** a tester, a model, on real processes with a mock camera.

**Cause.** W428's fix kept any backup that gave a single picture as a slate, whatever it had given before.

**Fix.** A backup that has been live, or has ended after moving pictures, never becomes a slate.

**Test.** `test_t883_…` in tests/sources/test_changed_servers.py.

**Cost.** None. W428's own cost remains: an address whose very first answer is one picture is taken for a slate.
