# K1724: the page undercounts a power cut of every node

The outside checker, a model, cut the power of every node but the page (`python -m tests.outside.roofs DIR --stories notices`). Ten roofs were dark for about 11 s. The page listed none as dark while no controller answered, and counted 9.6 dark access-point seconds of about 110.

It came with [measured darkness](../measured-darkness.md), before which the page counted 90.5. A relay measures only from its boot, and the time before that comes from the controllers' signs. Here there are none.

Counting from the controllers' silence would be wrong the other way, as K1720 was: a roof that reboots late in a long silence was lit for most of it. A cure needs each relay to keep on disk when it last served a picture.

**Fix.** It now does, with [running totals](../running-totals.md).

**Tests.** Those named K1724 in `tests/standalone/test_tallies.py` and `test_accounts.py`.
