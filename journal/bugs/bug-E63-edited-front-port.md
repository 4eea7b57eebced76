# E63: after the front port was edited to 80, `setup` moved every role to the ports above it

**Found by** a developer, a model, from a lead.

**Cause.** E42's fix takes the front port for the first port. So the hub got 81, which only root may use, and which no firewall had been opened for.

**Fix.** Without `--first-port`, the page keeps its port and the others begin where they began.

**Test.** The one that names E63 in tests/testbed/test_setup_again.py, which failed without the fix.

**Cost.** None.
