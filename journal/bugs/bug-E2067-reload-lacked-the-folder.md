# E2067: a head-end's unit reloaded without its folder

**Found by** two testers, both models, who read the unit beside the manual.

**Cause.** `ExecReload` ran `prepare` alone, so a replay was encoded at the restart, while the city waited.

**Fix.** The unit of any machine with a head-end gives `prepare` the folder. It costs nothing. Units that are already installed get it when `setup` is repeated.

**Test.** The one named E2067 in tests/standalone/test_setup_again.py. No unit was run under systemd.
