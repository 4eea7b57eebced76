# Z265: a test with two viewer servers got no picture

**Found by** a rehearsal of CI, in `test_t117_the_page_follows_its_access_point`.

**Cause.** All of a process's connections were read through one buffer, and the test runs each server on a thread. One's read overwrote the other's, whose line then never found a message's start again. Of ten such servers in a process, two had no pictures after 15 s.

**Fix.** Each thread has its own buffer.

**Test.** tests/viewers/test_two_rooftops.py forces the race.

**Cost.** One more look-up for each read.
