# J2063: a map that is all backhaul, and a table of addresses, were refused

**Found by** a model as tester.

**The map.** `import` asked for one radio link, from the time when no other kind carried video. It now takes a map whose links in service all say that they are backhaul, and with `--over-ip` any map that has a link left. One whose links are only of a format's type `other` is still asked about, since those may be radio.

**The addresses.** Every line above the first that could be read was taken for a title. So a table of `relay,host,port` had "no address for relay 'hall'". A column headed `port` is now read. Any other line that names a relay and cannot be read is refused with its number. A third column with no such heading is not guessed at, since it may be a VLAN.

**Cost.** None.

**Tests.** Those named J2063 in tests/maps/test_backhaul.py and tests/standalone/test_addresses.py.
