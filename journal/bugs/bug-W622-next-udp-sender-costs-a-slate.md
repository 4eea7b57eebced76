# W622: one ffmpeg after another on `listen:udp` cost 5 s of slate

**Found by** an independent tester, a model, on real processes.

**Cause.** W424's fix made every new port wait a second, which is longer than a source may be silent.

**Fix.** A newcomer that has never sent beside the present sender is heard after 0.1 s of silence, as more of the same stream. If the present one speaks again within its second, it keeps its place, and the newcomer is from then on a rival that waits the whole second.

**Test.** `test_w622_…` in tests/sources/test_odd_senders.py, on a clock of their own. W424's test now lengthens the new wait too, as it did the old.

**Cost.** A second sender whose very first datagram falls in a pause of the first is heard until that pause ends.
