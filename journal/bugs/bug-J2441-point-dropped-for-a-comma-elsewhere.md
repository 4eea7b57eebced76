# J2441: a comma in another column multiplied figures by 1,000

**Found by** a tester (a model), with `finds/second-viewers/point-dropped-for-a-comma-elsewhere.py`. **Fixed.**

With a loss of `0,05`, a ping of `1.234 ms` gave a delay of 617 ms.

**Cause.** J2037's fix let a decimal comma anywhere in the table turn each `N.NNN` into thousands.

**Fix.** Another column settles only figures with no point.

**Cost.** `1.000 Mbps` in such a table is asked about, and `1.250 Mbps` is 1.25 unless its own column says otherwise.

**Test.** tests/maps/test_backhaul.py. It failed before the fix.
