# Z106: two testers' scripts could no longer judge

**Found by** a model that reran the scripts of old bugs. Both faults were the scripts' own, so the product is unchanged, and there is no new test.

**F9's** took the number of frames in a superframe for the picture's layers. A copy that reads the last frame's buffers counts 0 changes with no loss, where the script counted 100.
The copy was not run with its bursts, under which the contract no longer limits changes.

**W4's** cuts off the air's machine for 2 s, four times. A deputy now takes the air each time, and the command joins again with a new record. The script interrupted it before the last record had begun to count,
so there was nothing to judge, and no report.json. A copy that waits for each join, and audits every record, finds no breach.
