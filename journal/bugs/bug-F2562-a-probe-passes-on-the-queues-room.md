# F2562: a probe passes a layer that only the queue has room for (open)

**Found** while tracing a failed test of F2042, on the virtual clock. A link has a queue of 2 s, and nothing fails. Two layers take about 1.3 Mbps on the wire, and three about 1.9.

| The link's Mbps | Layers, and the second from which each was served |
|---|---|
| 1.3 | 1 |
| 1.5 | 1, and 2 from 20 |
| 1.6 | 1, 3 from 18, 1 from 26, 2 from 44, 3 from 46, 1 from 52, 2 from 56 |
| 1.7 | 1, 3 from 36, 1 from 52 |
| 1.8 | 1, 2 from 16, 3 from 18, 2 from 20 |
| 2.5 | 1, and 3 from 16 |

Nobody lost the base layer once the first fall was over. At 1.6 Mbps there were more than four changes in a minute.

**Likely cause.** A probe fails by loss, or by a queue that grows by `growth_frames` while it lasts. A deep queue loses nothing, and one that fills slowly has not grown by so much when the answer comes. The layer then builds a long queue, for which the sender keeps only the base layer.

**Not tried.** Judge a probe by the rate at which its packets arrived, and not by their number.

**The test that failed.** It wanted exactly two layers on 2 Mbps. Over twelve seeds, 4cc6ae3e served three in six, and the faster build in eleven, each without a break for the 40 s that followed. So three fit, and the test had passed by its seed. It now takes two or three, and also wants no break and no standing queue, which is what too many layers would cause.

**Test.** `test_f2562_...` in tests/standalone/test_real_links.py is expected to fail.
