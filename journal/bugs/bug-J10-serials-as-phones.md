# J10: serial numbers were renamed as phone numbers (a limit)

Found by an independent tester, a model, by comparing imports with 0.2.0's.

G5's fix renamed `SN-2024-0001`, `RT-101-2001` and `r1-10.20.30.41`, as it looked only at their groups of digits. Now an IP
address after a numbered host stays, and so do short groups after `SN` or after a code in capitals that several ids share.
Cost: two seven-digit phone numbers after the same capitals would stay too.

**What no rule can settle.** `4567890121`, `4567890122` and `4567890123` are three serial numbers in one town, and an office's block of
phones in another. The two files have the same bytes, and the right meshes differ, so any rule that reads only the file is wrong for one.
The same holds for one number that could be dialled among serial numbers of its form. Keeping consecutive runs would publish the office's block.

**What `import` does.** It goes by what most ids of that form could be, and prints either guess under what it assumed, with the
place of each id. Before, a number that stayed was not mentioned. `--long-ids serials` and `--long-ids phones` settle it.
Stopping to ask was weighed and not built: a renamed relay gives the same plan, and one dialable number among a city's serials is usual.

The tests are in `tests/maps/test_weak_evidence.py`, and name the id.
