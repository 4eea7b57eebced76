# F2621, W2622: a cable that is thin on the way up (open)

**Found by** a tester (a model), on real roofs with a shaped cable, one head-end and three controllers. 0.5.0 has F2621 too.

With nothing failing a gateway sends about 0.7 Mbps up its cable, while the manual asks for 0.55 for the base layer. On 0.7 Mbps each way its viewer had no picture for 9 s in one run, and for all 40 s in another. On 20 Mbps down and 0.5 up every viewer played, but the page said "No head-end feeds a gateway" in 40 of 44 readings.

**Likely cause, not traced.** Three missed beats make a cable count as cut. Reports then go again by detours, up the same line, so it is offered two or three times as much once it queues. `Cables._lean` spares copies only at the far ends.

**Not fixed.** No fix has been tried. The gateway could send fewer beats and copies while its own way up has a queue.

**Test.** tests/test_open_finds.py runs both scripts of `finds/third-speed/`, and expects them to fail.
