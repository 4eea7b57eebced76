# E42: running `setup` again moved the front port

**Found by** a tester's lead, which a developer, a model, confirmed. A folder that was set up with `--first-port 7000` went back to 8800, so every printed link and QR code led nowhere.

**Cause.** The option's default did not depend on the folder.

**Fix.** The default is the folder's own. `setup` warns when it is told to move the front.

**Test.** The one that names E42 in tests/testbed/test_setup_again.py.

**Cost.** None.
