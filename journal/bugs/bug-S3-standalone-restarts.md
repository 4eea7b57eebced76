# S3: standalone restarts take over 3 s (partly open)

`benchmarks.field_faults` showed it. Relays no longer stay dark when all clocks come back earlier: their mark lapses, as in T104, whose test covers both.

The rest is open, and was not measured again. The only gateway, back with another time, waits for the 3 s in which its old relays go on; the expected failure is in `tests/field/test_precedence.py`.
Eleven relays restarting at once took 5.05 s, and a change of key up to 3.6 s. A gateway now skips its listening at a change of key.
