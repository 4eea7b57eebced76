# E41: a film that was joined while its picture held showed the slate, or the next picture

**Found by** a developer, a model, while trying E40's fix on a film whose sound outlasts its picture.

**Cause.** A join dropped every picture that ended before the place. Play from the start holds the last of them until the next one comes.

**Fix.** `Tracks` keeps the last picture that it passed over, and shows it at the start unless the next is due then.

**Test.** The five cases that name E41 in tests/video/test_late_starts.py, which failed without the fix.

**Cost.** One decoded picture is kept during a join.
