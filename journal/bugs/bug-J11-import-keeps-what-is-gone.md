# J11: `import` kept planned and decommissioned roofs and links

**Found by** an independent tester, a model (`import-keeps-what-is-gone.py`), as nine regressions from the fixes for J8 and J9.

**Cause.** Each of those fixes discarded more evidence than its case needed, and did so in silence.

| Discarded | Now |
|---|---|
| A guessed status column, if a stated one existed, even a blank one | It yields row by row, and only to a cell that says something. An empty column outdoes no guess, of roles either. |
| A site's remark with any radio or gateway word, or any numbered site | A clause is about its last noun. A numbered site is another only if the number is not the site's own. |
| "(radios removed)" in a single link's name, as what a list leaves out | Only a title over many records leaves anything out, and radios are not records. |
| Every word of a site's id in its link's name | The whole name; or part of it after "to", or beside the other site's name. |

Words cannot always settle it: "Gateway offline" may mean the roof or what feeds it. So wherever such a word is heeded or passed over, the import now lists the record.

**Tests.** Those that name J11 in `tests/maps/test_weak_evidence.py`. Every earlier test of words is unchanged.

**Cost.** `vpn=disabled` drops a roof whose `status` is blank, "Gateway offline" drops the roof that it describes, and a link called only "Cable St" to Cable Street is a cable. Each is listed.
