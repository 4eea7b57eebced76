# W2421: a playing roof whose way up is dead is called dark

**Found by** a tester (a model), with `finds/second-links/playing-roof-reads-dark.py`. **Open.**

Its viewers get every layer. Once the link is mended `/status` takes the darkness back, but `lanterncast_dark_seconds_total` keeps it, and then leaves out as much real darkness.

**Cause.** `signs_of` gives `Sign.CUT_OFF` for any cut link, though only one end has said that it hears nothing. The counter is a peak.

**Not tried.** Call a roof behind a cut link not known, until it gives its account.

**Test.** tests/test_open_finds.py, expected to fail.
