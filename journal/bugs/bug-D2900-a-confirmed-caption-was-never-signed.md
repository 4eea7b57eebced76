# D2900: a confirmed caption was never signed

**Found by** a tester (a model), in the fix of D2844, with `finds/fifth-takeovers/confirmed-caption-is-never-signed.py`. **Fixed.**

A lone head-end that died just after confirming a caption lost 12 of 18 lines.

**Cause.** The line was confirmed once a gateway had its picture. But viewers get a picture only with the signature that ends its group of three.

**Fix.** `Delivery` waits for the two pictures after it as well. They are counted and not timed, since an encoder may stall. It costs 67 ms for each confirmation.

**Test.** `test_d2900_...` in tests/head_end/test_delivery.py. It uses the new call, so only the script shows the old failure.
