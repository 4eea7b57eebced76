# J20: a link that a survey heard one way became a good link both ways

**Found by** an independent tester, a model, in a survey of delivery ratios.

**Cause.** A link had one loss, that of the worse direction among those listed. A survey lists only who heard whom, so the worst direction of all has no row.

**Fix.** Each direction keeps its own loss, from import to both exports. Where most measured links have a reading each way, one with a single reading is dropped and
named. Elsewhere one reading stands for both, and those links are named too. `--one-way` overrides either.

| Option | Why not |
|---|---|
| Always drop | Most tables give each link one row. In Freifunk Berlin's map 553 of 889 links have a reading from one end only. |
| Keep it, losing everything one way | A reverse reading of 0.01 already drops a link, and none is worse than 0.01. |
| Drop unmeasured links that one end lists | People who type neighbours forget the other end. Those are only named. |

An ETX covers both directions, and in meshviewer a missing direction means that the node has not reported, so neither votes or is dropped.

**Which way round.** TQ is the sender's figure. OLSR's LQ is the hearer's, so it is the way back, and NLQ the way out. EMANE's path-loss loader takes `nem:B,there,back`
on A's line, as its source shows. Two directions in one record stay together, or two radios that are each good one way would make a link that is good both ways.

**Wrong guess.** A meshviewer radio that one end had reported was at first mixed with another radio's way back, which cost Freifunk Cologne-Bonn a good link.

**Cost.** In a survey, a direction whose cell is blank or unreadable counts as unheard too, since `timeout` there must not make a good link.

**Tests.** tests/maps/test_directions.py, and the two on loss in tests/maps/test_exports.py.
