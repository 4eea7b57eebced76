# E2065: five faults of the viewer's page

**Found by** a tester (a model), at 390 px with `--title` and `--places`.

| Fault | Cause | Fix |
|---|---|---|
| The place's name was cut off. | It shared one row with the title. | Both wrap, and on a phone it has its own row. |
| A second of bad line cost 11 s of picture. | One queue of 250 ms changed to sound alone, until a test of the link. | That takes 2.5 s of queues. |
| "Reconnecting…" stood for ever. | Only a relay can say that the show has ended, and it goes with the show. | After 30 s the page says that there is no answer, and that the show may have ended. |
| "St Marys" did not find "St. Mary's". | The search minded punctuation. | It compares words, in any order. |
| `/links` ignored the places' names. | The sheet was not given them. | It prints them, and searches as `/view` does. |

In Chromium, one second at 0.05 or 0.1 Mbps had cost 7.1 and 10.7 s of picture. It now cost none, in one run of each.

**Cost.** A line that is really too thin changes to sound about 2.5 s later. Translations have one more phrase,
`no_answer`.

**Tests.** `test_e2065_*` in tests/viewers.
