# W2446: the outside checker failed a sound run

**Found by** a tester (a model), with `finds/second-viewers/checker-fails-a-misconfigured-roof.py`.

After a roof on backhaul restarted `misconfigured`, `dead-backhaul-carries-nothing` named some 2,500 packets. No viewer was harmed.

**Cause.** The checker counts the roof as not live, and wanted each packet to it marked `lost`. The air delivers them, since its process runs.

**Fix.** A link may deliver to a misconfigured roof that runs. It still may not if it is cut, or the roof is paused or dead, and what such a roof is sent still counts as unheard.

**Test.** The one named W2446 in tests/outside/test_backhaul.py, which also pauses that roof and sees the clause fail.
