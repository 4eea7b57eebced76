# W2247: after a live HLS encoder's early restart, the standby stood still

**Found by** a tester (a model), with `finds/crowds/standby-stuck-after-encoder-restart.py`.

A takeover then aired the backup for 4.7 s.

**Causes.** The standby looked the new stream's place up among the old connection's segments, thought itself ahead, and waited. While it waited it read no further, and so never came to the new stream. It also took its own waiting picture for a frozen camera.

**Fix.** A standby does not wait for a place that is a second or more behind, if its live connection has ended or the other's segment numbers have fallen away from its own. A picture that it holds while it waits is no evidence of freezing.

**Cost.** A standby that is ahead when a stream ends plays its last second out early.

**Tests.** Those named W2247 in tests/sources/test_new_head_ends.py.
