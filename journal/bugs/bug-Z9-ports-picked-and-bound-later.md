# Z9: tests picked ports that another worker could take before they were bound

**Found by** a developer, a model, by reading the fixtures. No run of the suite was seen to fail for it.

**Cause.** `free_port` of the video tests asked the kernel for a port and gave it back at once. Until a source listened there, which can take seconds, the kernel could give it to another worker's cluster. The outside checker's `free_port` drew from the ports that runs give to viewers.

**How often.** Of 3,000 ports picked the first way, 20 were among the next 40 that the kernel gave to listeners. A run of the ladder asks for about ten.

**Fix.** Both draw from below 20,000, where neither the kernel nor a run hands out ports. In the video tests each worker has a share of its own.

**Test.** tests/test_free_ports.py.

**Cost.** None.
