# W521: an ordered guarantee hid a later mesh file's higher one

**Found by** an independent checker, a model, which read c5b91e6c..f061c24c.

**How it showed.** After `guarantee AP 0.4`, an `apply` that gave it a `least_mbps` of 3.6 changed nothing, and the audit called the run kept. The contract owes the file's rate.

**Cause.** The fix of D111 let an order outlast every file, and the audit was changed to follow the product.

**Fix.** In the audit and in the product, a file that changes to a rate above the order replaces it. An unchanged file or a lower one still does not, which is D111.
For a `setup` between two runs, each stored order now says which rate of the file it replaced, as a withdrawal has since W440.

**Tests.** Those named W521 in tests/simulation/test_judges_excuses.py and tests/faults/test_order_client.py.
