# F2226: a controller that started on a frozen disk ended its command

**Found by** a tester, a model, on real processes. The head-end in the same command never started.

**Cause.** On real roofs the controller's folder was claimed once, before any role began, and nothing caught the timeout. The emulator's keeper tries again at each start.

**Fix.** The claim is now a check that holds up only its own role, and is repeated each second. A folder that cannot be used at all still ends a controller that is alone, but not a command that has another role. One that another run holds ends either.

**Cost.** A second copy of a controller is refused only after its code has loaded.

**Test.** The one named F2226 in tests/standalone/test_frozen_disks.py.
