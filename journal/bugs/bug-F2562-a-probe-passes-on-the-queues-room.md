# F2562: a probe passes a layer that only the queue has room for

**Found** while tracing a failed test of F2042, on the virtual clock. A link of 1.6 Mbps has a queue of 2 s, and nothing fails. Two layers take about 1.3 Mbps on the wire, and three about 1.9. Its roofs were served 1 layer, then 3 from second 18, 1 from 26, 2 from 44, 3 from 46, 1 from 52 and 2 from 56.

**Cause.** A probe passed if little was lost or seen to queue, and if at least the present layers had been sent. One that passes is followed at once by the next, whose first answer still tells of the last one's rate. In the trace it said that 3.75 packets a frame had come and none was missed, and that passed a layer which needs 5. The first guess, a queue that fills too slowly to be seen, was only part of it.

**Fix.** A probe passes only once the next layer's rate has arrived, with a twentieth to spare. With none to spare, 1.3 Mbps still rose to two layers and fell again twice in 100 s.

On 16 rates from 1.2 to 6.8 Mbps, with queues of 0.1 and 2 s, no other link fell again in 100 s once it had settled.

**Cost.** Behind a deep queue, a link that has under a tenth to spare stays a layer lower. At 2.2 Mbps it gets two.

**The test that failed.** It wanted exactly two layers on 2 Mbps. Over twelve seeds, 4cc6ae3e served three in six, and the faster build in eleven, each without a break for the 40 s that followed. So three fit, and the test had passed by its seed. It now takes two or three, and also wants no break and no standing queue, which is what too many layers would cause.

**Test.** `test_f2562_...` in tests/standalone/test_real_links.py.
