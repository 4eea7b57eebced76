# F2049: busy notices froze the city, and a hole held notices back

**Found by** a tester (a model). Three changes a second to a full board cost everybody a second of picture every
10 s. And under `--delay 10`, a notice took up to 7.7 s to pass a gateway that had restarted.

**Causes.** Each change sent the whole board at once, outside the notices' share of the base layer. And a radio
hands over nothing past a hole until nearly the whole delay has passed, though nobody can mend this one.

**Fix.** Changes and repeats now draw on one allowance, with a burst of one board. While notices stand, a radio
also hands over what has waited 0.5 s behind a hole in the base layer, as layer 0. The relay reads only boards from
that, and still gets the same packets in order later, so no picture is given up sooner. Relays also stay prompt
through a rescue.

**Not chosen.** Less patience at holes while notices stand. It would turn breaks that the delay hides into outages.

**Cost.** A change that follows others closely waits for up to one round. Behind a hole the base layer is copied to
the relay twice.

**Tests.** `test_f2049_*` in tests/simulation/test_notices.py.
