# G11: more phone numbers stayed as ids

**Found by** an independent tester, a model: international numbers whose `+` a spreadsheet had dropped, and `555-0102_roof`.

**Cause.** Bare digits counted only in national forms, and an underscore did not end a number.

**Fix.** Eleven to thirteen digits that could begin with a country's code count too, unless they begin with a year, hold four zeros, or stand among as many MAC addresses.

**Test.** `test_g11_…` in tests/maps/test_weak_evidence.py. The four numbers stayed without the fix.

**Cost.** J10 is wider: serial numbers of that length are renamed too, with a note.
