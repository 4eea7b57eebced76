# J16 (open): remarks in a cell of neighbours can still be misread

**Found by** an independent tester, a model, who tried the fix of J15 with `import`.

- `n1 (wifi); n3 (wifi)` in every row leaves the column unread, and links are made up by distance.
- `Elm Wifi` is dropped, with a note, if some other cell is a plain id. That came from the fix of J14.
- `Oak Park`, which the file lacks, is linked to both `Oak` and `Park` if both are ids and it is the only cell.

**Cause.** A cell is parted at spaces only if it has no other mark, and its words alone cannot tell a name from an id with a remark.

**Tried.** The rules of J14 and J15 each mended one spelling and broke another. Refusing a column whose cells are not all ids is the next thing to try.

**Test.** An expected failure in tests/maps/test_weak_evidence.py, for the first case.
