# W1002: `explain` and `advise` named a weakness that the map lacks

**Seen.** On the NYC Mesh sample they said that losing relay 170 cuts off 433 access points. On the map's own links it is 76, and the worst is relay 375, with 93.
`advise` also sold links of a few metres, and `plan` said "proven best" of links whose capacity nobody had read.

**Cause.** The mesh file could not hold a fibre, dish or tunnel, so `import` dropped all 72 and made gateways of the roofs that they feed.

**Fix.** The mesh file has `backhaul`, and every path count follows it (../backhaul.md; the importer's side is in ../importing.md).
Invented gateways are marked, and `plan`, `explain` and `advise` treat them as the ordinary relays that they are. Both now give 93 and 76.
`advise` weighs no link, and no roof's half, under 25 m. A mesh with an assumed or unread capacity gets "on assumed capacities" in place of a proof.

**Tests.** `test_w1002_*` in tests/advice/test_backhaul_commands.py.
