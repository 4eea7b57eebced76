# F7: layers of 40 kbps lost the base again and again

**Found by** an independent tester, a model, on real processes (`viewers/smallest-layers-break.py`).

**Cause.** Each picture has a header of 15 bytes in each layer, which the encoder's aim left out. Under about 49 kbps the aim was then above what the slots drain, and the queue grew until pictures were late.

**Fix.** The aim is at most 98% of what drains after the headers. Taking the headers off every layer's aim would have filled the smallest to only 75%, where 80% is promised.

**Test.** tests/simulation/test_smallest_layers.py. Without the fix both of its radios fail the audit.

**Cost.** Layers of under 60 kbps aim for 80 to 84% of their slots, and no longer 84%.
