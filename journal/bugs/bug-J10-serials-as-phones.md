# J10: serial numbers were renamed as phone numbers (partly open)

Found by an independent tester, a model, by comparing imports with 0.2.0's.

G5's fix renamed `SN-2024-0001`, `RT-101-2001` and `r1-10.20.30.41`, as it looked only at their groups of digits. Now an IP
address after a numbered host stays, and so do short groups after `SN` or after a code in capitals that several ids share.
Cost: two seven-digit phone numbers after the same capitals would stay too.

Still open, with an xfail: bare ten-digit ids, most of which could be dialled, are renamed (and that is printed). Keeping
consecutive runs was considered and not tried, as it would publish an office's block of numbers. The same three ids are serial numbers in one file and
phone numbers in another, so no rule that reads only the file gets both right. A renamed relay is the smaller harm.
The converse is open too, with an xfail: a phone number stays among serial numbers of the very same form, most of which could not be dialled.

The tests are in `tests/maps/test_weak_evidence.py`, and name the id.
