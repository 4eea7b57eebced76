# W1382: without the emulator, the source is blamed for a head-end that waits (open)

**Found by** a tester, which is a model, on a network over plain IP. The page's log said "Source down" after the head-end was killed and restarted at once, after both gateways were killed, and during the wait that follows a changed mesh.
With both gateways killed and one restarted, it also listed the other's cable as cut.

**Cause.** Not traced. The page seems to take any head-end that makes no pictures for a source that is down. It has no test yet.
