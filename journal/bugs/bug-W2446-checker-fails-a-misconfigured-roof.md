# W2446: the outside checker fails a sound run

**Found by** a tester (a model), with `finds/second-viewers/checker-fails-a-misconfigured-roof.py`. **Open.**

After a roof on backhaul restarts `misconfigured`, `dead-backhaul-carries-nothing` names some 2,500 packets. No viewer is harmed.

**Cause.** The checker counts the roof as not live, and wants each packet to it marked `lost`. The air delivers them, since its process runs.

No fix has been tried.

**Test.** tests/test_open_finds.py, expected to fail.
