# W1011: label red all night

The label stayed red for roofs that never had a path, and hid a source that was down. The alert for darkness fired all night too.

**Cause.** Every dark access point counted as a failure, and came before the source.

**Fix.** Those that the mesh gives no path are counted apart, and a lost source comes first.

**Tests.** tests/web/test_plain_words.py.
