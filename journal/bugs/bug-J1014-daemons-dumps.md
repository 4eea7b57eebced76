# J1014: routing daemons' dumps were silently misread

**Found by** an independent tester, a model (`olsr-dump-own-links`, `olsr-text-tables`, `olsrd2-dual-stack`).

**Cause.** The importer took a file to have one list of links, one table, and one name for each router. A dump has several of each.

**Fix.** `olsr.py` reads olsrd's `topology`, `mid` and `hna`, from JSON or text. In any other file a usual name no longer wins over a list
that reaches further sites, and a second table is refused. `routers.py` makes one relay of all the names that daemons give a router.
olsrd2 pairs the IPv4 and IPv6 ids of its neighbours only, so the rest are settled by the graphs' degrees, or by `--ip`.

**Tests.** `tests/maps/test_daemons.py`.

**Limit.** Two separate networks, one on IPv4 and one on IPv6, whose routers have the same degrees are taken for one. The note names `--ip`.
