# T8: a frozen record disk stopped the broadcast

**Found by** an independent tester, a model, which froze the record's file system for 8 s. Viewers got nothing for 7.6 s.

**Cause.** The conductor wrote each line of a log on its own loop, for which the air waits. A new recorder also made its folders there.

**Fix.** Adding a line only queues it, and a thread writes it at once (`model/text_files.py`). An action's answer waits up to 2 s for its line, so
that a client still finds it on record.

**Tests.** `tests/model/test_saving.py`.

**Cost.** A line reaches its file a moment after the page knows of it.
