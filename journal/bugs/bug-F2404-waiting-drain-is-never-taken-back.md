# F2404: a drain that had to wait is never taken back (open)

**Found by** a tester, a model. A drain was given with no majority, and was stored later. Its way round was too thin for video, and the roof behind it stayed dark.

**Cause.** It is [the command that takes a drain back](../safe-to-switch-off.md), and that has exited by then.

**Not fixed.** No fix was tried before the release. The page would have to watch the detour of each order that it carries out late, and give the opposite order itself. Until then `undrain` brings the picture back.

**Test.** `test_f2404_...` in tests/web/test_detours.py is expected to fail.
