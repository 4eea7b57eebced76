# T61: no run could start once the record's disk had turned read-only

**Found by** a tester's lead, which a developer, a model, repeated on an ext4 image. The run that was on went on, and exited 2 at its end, as it should. The next was refused, which leaves a service dark.

**Cause.** At the start, only a full disk was waited out.

**Fix.** So is a read-only one, if the folder holds an earlier record. Otherwise it is likelier to be a mistake, and is still refused.

**Test.** The one that names T61 in tests/testbed/test_record_disks.py.

**Cost.** None.
