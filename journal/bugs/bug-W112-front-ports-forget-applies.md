# W112: front ports forgot every `apply`

**Found by** two testers, both models, on real processes.

**Cause.** A joining command told them the founding mesh's access points until it had read the store. And a relay machine's front port that restarted under a deputy had nobody to ask.

**Fix.** A front port keeps the last access points that were surely stored until it is told others that are. On a relay machine it keeps them in its launcher's memory, and in a file for a reboot.

**Tests.** Those named W112 in tests/faults/test_order_client.py and tests/web/test_changed_mesh.py.
