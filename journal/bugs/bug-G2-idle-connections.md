# G2: idle connections to the front port used up the launcher's files

**Found by** an independent tester, a model. With 1,024 files, 1,200 silent connections stopped the record and wrote 100 MB of log.

**Cause.** The front port lived in the process that writes the record, took any number of connections, and logged each failed accept or malformed request.

**Fix.** The first build of 0.3.0 made it (crowds.md). The port has a process of its own, the kernel keeps silent connections, the oldest of 2,000 are cut, and strangers' faults are not logged.
A stalled POST holds only one of those places, since its body is read before it takes the actions' lane. The tester's script now sees 40.1 s of air in 40.1 s, and no log.

**Tests.** Those that name G2 in `tests/web/test_front_door.py`. Each failed with its limit or filter taken out.

**Cost.** One more process. A connection carries one request.
