# J2741: `import` read `2.048` beside decimal commas without saying how

**Found by** a tester (a model), as a lead in `finds/third-orders-and-air/FINDS.md`.

**Cause.** The figure may be 2.048, as a program writes it, or 2048, as a person with decimal commas does. [J2441](bug-J2441-point-dropped-for-a-comma-elsewhere.md) chose the first, and said nothing.

**What changed.** The value is the same. The command now lists the line among its assumptions, with the way to write the other value.
Refusing it was weighed. That would refuse J2441's table, whose `1.544 Mbps` and `1.234 ms` mean what they say.

**Test.** `test_j2741_` in tests/maps/test_backhaul.py failed before the change.
