# Z12: some video tests depended on how fast the machine was

**Found by** a developer, a model, who read them and ran the HLS tests with FFmpeg's clock made fast, slow and uneven. Only that made one fail.

**Cause.** Senders were started half a second after the listener, and call only once. A log line was expected by a certain sound. A starved sender or server counted as gone after 1 or 3 s.
FFmpeg's reloads went by how long the test's requests had taken.

**Fix.** The tests wait for the listener and for the line. The door's clock stands while a live sender must keep its place, the inlets' timeouts are long, and each request outlasts a segment.

**Cost.** The real timeouts are asserted in tests/video/test_live_fragments.py alone.
