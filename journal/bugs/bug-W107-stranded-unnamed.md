# W107: `drain` and `apply` stranded access points without naming them

**Found by** two testers, both models, on real processes.

**Cause.** There were two checks, both made before the order was sent. That of `apply` knew no drains. That of `drain` counted removed roofs as paths, and passed over whoever was out of reach at that moment.

**Fix.** model/stranding.py judges both. It compares paths before and after with nothing down, with all that is down, and with that but the gateways. The commands and the page send `may_strand` with the order, and the conductor judges again as it takes it, against all earlier orders. An action or a scenario without that field goes ahead as before.

**Tests.** tests/model/test_stranding.py, and the one named W107 in tests/faults/test_order_client.py.
