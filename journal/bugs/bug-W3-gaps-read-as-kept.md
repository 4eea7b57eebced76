# W3: a gap in the record, or a missing `lost/`, read as kept

**Found by** outside checks of 0.2.0, by models.

**Cause.** A verdict was "kept" unless a breach was found, and where the record has no rows none can be. Without `lost`, every relay seemed to have heard everything.

**Fix.** Any check can now cast doubt on a promise, which makes it *not shown* unless it is broken. A gap in `sent` or `lost`, or a missing plan, casts doubt on all four. A table that is missing
altogether is exit 2. [W4](bug-W4-copies-and-live-records.md) says how missing files are known. A record that its cap has trimmed is no longer called whole, so its verdict says that
it is about the part that is left.

**Tests.** `tests/audit/test_missing_files.py`.

**Cost.** `audit` exits 3 for a run whose recorder was restarted, or whose disk was full for longer than memory lasts. It used to exit 0.
