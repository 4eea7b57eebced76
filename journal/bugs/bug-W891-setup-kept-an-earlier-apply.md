# W891: `setup` and a restart left an earlier `apply` in force

**Found by** a tester, a model, on real processes.

**How it showed.** `apply` moved the cable from r0 to r1. The tester edited the file from `GET /mesh` back to r0, ran `setup` and restarted, as the manual says. r1 was still the gateway, and nothing said so.

**Cause.** What was applied is stored with the installed mesh's digest, and is dropped once the digest differs. The edited file had the same digest.

**Fix.** The file that `GET /mesh` gives of an altered mesh names the installed mesh's digest in `follows`, which is part of its own. Files without that field keep their digest, so stores open as before.

**Not chosen.** Dropping what was applied at every `setup`. That would lose confirmed orders whenever it is run only to add a machine.

**Test.** `test_w891_…` in tests/cluster/test_setup_after_apply.py.

**Cost.** One more optional field in mesh files.
