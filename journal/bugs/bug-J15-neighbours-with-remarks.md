# J15: neighbours with a remark were not read, and links were made up by distance

**Found by** an independent tester, a model, who tried the fix of J14 with `import`. It came from that fix.

**Cause.** `n1 (wifi)` was kept whole as one unknown name. The check for unread links did the same, and so found nothing.

**Fix.** Only capitalised words of letters stay together, and only if some other cell names a site.

**Test.** In tests/maps/test_neighbour_cells.py. The fix of J16 has since replaced this rule and its cost.

**Cost.** `oak park` in small letters is linked to `oak` again, with `park` printed as dropped.
