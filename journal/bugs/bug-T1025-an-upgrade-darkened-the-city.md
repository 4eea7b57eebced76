# T1025: an upgrade darkened the city

**Found by** a model as tester. Every node had to be stopped together, since nothing said what a newer release might write.

**Fix.** The store names the format in use, every node states what it speaks, and `lanterncast restart` takes the roofs one by one. [The journal](../upgrades-during-a-show.md) has the design.

**Tests.** `tests/standalone/test_formats.py` and `test_restart_command.py`. `python -m benchmarks.upgrade` upgrades real processes to a build whose format number is higher.

**Left.** Under the emulator all machines are still upgraded together.
