# W120: a dead relay gave a new HLS player 200 and black

**Found by** an independent tester, a model, on real processes. 

**Cause.** The server passed HLS requests on before it looked whether the relay was there.

**Fix.** A new player waits up to 8 s for the relay, as one of `/watch` does, and then gets 503. Those who were playing keep the held picture.

**Test.** `test_w120_…` in tests/hls/test_faults.py.

**Cost.** None.
