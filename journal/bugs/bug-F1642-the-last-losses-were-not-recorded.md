# F1642: a simulation's record lacked the losses of its last slots

**Found by** the outside checker, which saw two bursts end early. Both were cut short by a packet in the last slot of the record's last frame.

**Cause.** The packets of a frame's last slots, and those that cross a border, are delivered as the next frame begins. So the record had them as sent, and never as lost, which reads as heard.

**Fix.** A simulation plays one more frame, and records nothing of it but those losses. A run on real processes can end in any frame, and its record may still lack them.

**Test.** `test_f1642_...` in tests/simulation/test_ends_of_a_run.py.
