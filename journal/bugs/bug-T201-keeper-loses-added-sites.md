# T201: after a restart of the air's command, a keeper could lose its added roofs' site configurations

**Found by** a developer, a model, by reading. Shown with stand-ins for the keepers.

**Cause.** A command knew only the configurations that it had issued itself, and told a returning keeper just those. A keeper that then restarted under a deputy would have left the added roofs off.

**Fix.** A command issues them also for the roofs that it finds running.

**Test.** The one named T201 in tests/faults/test_order_client.py.
