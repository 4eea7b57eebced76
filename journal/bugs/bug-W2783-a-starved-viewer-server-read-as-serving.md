# W2783, T2782: a starved viewer server read as serving, and was killed as hung

**Found by** the roofs' outside checker, whose `notices` story broke in three runs of three on cores with no idle time. One record was kept. After its power cut, nine of ten viewer servers were restarted about 6 s after their start, video took up to 16.5 s, and the page said Live for 2 s while some viewers still had no picture.

**Causes.** A viewer server gives way to every node, and fifteen machines' processes were starting on the same four cores.

- T2782. On real roofs it had a timer of 6 s on the wall clock, which [T32](bug-T32-stopped-viewer-server.md) had found to be the wrong tool. The log does not name the signal, but the times fit it, and the server's start takes only 7 ms of CPU once it has given way.
- W2783. A roof counted its viewers as served from when its line to the server opened. The kernel opens that before the server has accepted it, and keeps it open while the server does not run.

**Fixes.** The timer spares a server that has spent half of its time waiting for a core. A roof counts its server only once that has read from the line, and no longer once it has read nothing for 1 s.

**Afterwards.** Seeds 1, 2 and 7 ran side by side, each on four cores. In none did the page list anybody wrongly or a process restart, and video was back 6.2 to 8.2 s after the power cut. Seed 1 kept every promise. Seeds 2 and 7 broke others while no core was idle: waits of up to 3.5 and 6.4 s after both head-ends had restarted, which is T101, and shorter ones with no fault. In seed 7 one order also had to wait just after the power cut. Those are not traced further.

**Cost.** One system call in each frame of a real roof. The timer now needs the interpreter, so it misses a server that blocks while it holds that. The roof then reports that it has no server.

**Tests.** `test_t2782_...` in tests/standalone/test_keeping.py, and `test_w2783_...` in tests/standalone/test_accounts.py.
