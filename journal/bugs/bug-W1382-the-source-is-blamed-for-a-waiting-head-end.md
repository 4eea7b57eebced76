# W1382: without the emulator, the source is blamed for a head-end that waits (open)

**Found by** a tester, which is a model, on a network over plain IP. The page's log said "Source down" after the head-end was killed and restarted at once, after both gateways were killed, and during the wait that follows a changed mesh.
With both gateways killed and one restarted, it also listed the other's cable as cut. When the active head-end and a gateway were frozen together, it charged the takeover's 0.8 s to a backhaul link that was not cut.

**Cause.** Not traced. The page seems to take any head-end that makes no pictures for a source that is down. It has no test yet.
