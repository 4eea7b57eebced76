# W1582: small faults in the choice of a place, and in a flood of captions

| Fault | Fix |
|---|---|
| A search for "anil" missed "Añil", and "Ágora" was listed after "Zoo". | Both compare without accents. |
| A file of places with an id twice lost the first one's ranges. | It is refused. |
| Lines past the 64 that wait at a head-end were confirmed, and dropped. | The page refuses a line that would wait over 2 s, and `lanterncast caption` sends it again. Two pages at once could still overfill the queue. |

**Test.** `test_w1582` in tests/viewers/test_poster.py and tests/web/test_notices.py.
