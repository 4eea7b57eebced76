# W1008: successive guarantees

The report gave an access point's guarantees as one line with the last rate, and listed a withdrawal as the costliest event.

**Cause.** The audit kept only the last rate, and any fall after an order was charged to it.

**Fix.** Each spell is told, with what was asked in it. An epoch that only undoes something is charged nothing.

**Tests.** tests/web/test_plain_words.py and test_morning_report.py.
