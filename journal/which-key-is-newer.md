# How a page learns that its folder lacks the newest key

`setup --new-key-at` works offline, in one copy of the folder. Any other page went on handing out the stolen key (G2012). These options were reasoned through, and only the last was built.

| Option | Why not |
|---|---|
| Put the key in the store | Commits go to head-ends by way of gateways and into records, so the key would spread. |
| The page in that folder stores the key's name as an order | No page need run there, and then only the roofs know. |
| Tell old files from unknown ones by the site digest | It has 14 bits, and a page cannot know every file that an earlier `apply` called for. |
| Roofs state their newest key's first frame | A key that withdraws one still to come begins before it. The stale page would think itself the newer, just when a thief has its key. |
| Roofs state a hash of the key | It shows that two keys differ, but not which is later, so two folders could each wait for the other. |
| Roofs state a serial | Chosen. |

A roof can be downgraded only if it has the new key, and then it states that. So the roofs' word is enough, and the store needs nothing.

The serial must reach the roof in its site file, and 0.5.0 refuses a file with a field that it does not know. So the serial is in the key's own first bytes, behind a mark. Keys without the mark are ordered by when they begin, which is right but for a key that 0.5.0 withdrew.
