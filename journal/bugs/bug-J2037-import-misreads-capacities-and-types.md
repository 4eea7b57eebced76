# J2037: `import` misread capacities and types

**Found by** a model as tester, with tables as people write them.

| It showed as | Cause | Fix |
|---|---|---|
| `2,416 Mbit/s` became 2,416 Mbps, beside `37,5` | Each cell was judged alone | The column's other figures give its decimal mark, and failing that a decimal comma in another column. With no such sign, `2,416` is asked about. Kilobits have no three decimals, so `2.048 kbps` is 2,048. |
| A line of 16/1 got 16 Mbps | The second direction's headings were a list of seven | A heading is taken apart into a direction and a capacity's name or unit, in any order and in brackets too |
| `11GHz`, `Cat6` and `10GbE` went on the channel | Four bands were listed, and no Ethernet names | Any band from 10 GHz, in any spelling, and the patterns of Ethernet's names |

**Failed attempts.** Bare numbers under `up` and `down` were first read as capacities. An existing test showed that they need not be, so those two headings need a unit.

**Cost.** A lone `1,544 Mbps`, which 0.5.0 took for thousands, is now asked about. A round `2,500` with no other sign still means thousands, and a lone `2.416` decimals.

**Tests.** Those named J2037 in tests/maps/test_backhaul.py.
