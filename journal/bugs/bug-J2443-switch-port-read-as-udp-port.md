# J2443: `--addresses` took `Switch port` for the UDP port

**Found by** a tester (a model), with `finds/second-viewers/switch-port-read-as-udp-port.py`. **Fixed.**

**Cause.** J2063's fix took any line that ended in `port` for headings with a column of ports.

**Fix.** `port` or `UDP port` must be the whole last heading. Other tables are refused, and the line is named.

**Test.** tests/standalone/test_addresses.py. It failed before the fix.
