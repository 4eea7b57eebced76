# F1421: the slots of a district behind a weak link were given away

**Found by** charging base-only time to its causes. In rough night 3012 a gateway died, and 280 relays were left behind a link that lost 33%. The search then raised the other half of the city from 2.4 to 3.6 Mbps, and they had only the base layer for 12 s.

**Cause.** Such relays get upper layers only from idle slots, and the search left none.

**Fix.** For 12 s [no search passes the rate that the city had](../who-pays.md), and the reserve is not rebuilt.

**Test.** `test_f1421_*` in tests/controller.
