# W64: the page said Live while the recorder was dead

**Found by** an independent tester, a model, who killed each new recorder for 45 s. Nothing of `sent` and `lost` was saved, and no metric moved. A new recorder that hung before it had its snapshot was never replaced.

**Cause.** W57's fix passed on only what a live recorder said. A hang was noticed by the air's standing still, and the air does not wait for one that has yet to join.

**Fix.** The conductor compares the recorder's last frame with the air's. Past the lag that the hub allows and 2 s more, the record is listed as not being saved, until a recorder has worked for 10 s.
Without that wait, each short life would have reset the alert's 15 s. After 30 s with no progress, a recorder that is not using the CPU is replaced.

**Tests.** tests/testbed/test_recorder_watch.py.

**Cost.** The page is up to 10 s late in saying that the record is saved again. A recorder that dies every few seconds and is back within 2 s each time is not listed, but the wait between its starts soon passes that.
`collisions` and `running_epoch` still stand still while there is none.
