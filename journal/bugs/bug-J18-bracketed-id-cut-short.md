# J18: an id with brackets was cut short after a comma

**Found by** an independent tester, a model, who tried the fix of J16 with `import`. It came from that fix. `Pier, Library (annex)` was linked to `Library`.

**Cause.** The brackets were taken off before commas had parted the cell.

**Fix.** Each stretch is tried as an id before and after every parting, and only then as an id with a remark. Each remark is printed as assumed.

**Tests.** `test_j18_…` in tests/maps/test_neighbour_cells.py, which failed without the fix.

**Compared** with the code before J16 on 12,000 generated tables with known links, whose ids were chosen to clash. Of the 9,591 that name no missing site, 9,157 are right, where 5,525 were.
The others stop with an error, of which 29 were right before, except for one: two lines, `Oak` and `Park`, are read as the id `Oak Park`.

**Cost.** Beside an id `Oak (north)`, `Oak (wifi)` stops the import.
