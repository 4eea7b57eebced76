# W1010: added roof is no outage

An added roof was shown as dark for maintenance, and the report listed its start as an outage.

**Cause.** Neither had a word for a start.

**Fix.** The page calls it `starting`. The report tells of it in a note. `longest_outage_s` still counts the part after the roof runs, as the contract defines it, and the note says so.

**Tests.** tests/web/test_plain_words.py.
