# F1405: a squall round a few masts called the rescue

**Found by** rough nights 3102 and 3108. Links had turned bad at 24 and 32 of 500 relays, and nobody was dark.

**Cause.** A downpour must take in a third of the city, counted as the spoilt links' listeners and their neighbours. One bad link to each of two or three masts brought in all their roofs.

**Fix.** A listener counts for at most twice the mean number of neighbours. Neither night then has a rescue, and their base-only shares fall from 1.9 and 5.9% to 1.4 and 1.1%.

**Test.** `test_f1405_...` in tests/controller/test_large_downpours.py.
