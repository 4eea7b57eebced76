# T116: a source that gave no picture kept its backup off the air

**Found by** an independent tester, a model, on real processes. Stamps stuck, or packets could not be decoded.

**Cause.** A feed counted as up while packets came, or while its sound did.

**Fix.** It counts only while its timeline moves on. The timeline also calls a picture held once it has stood for a second, if its packets go on and give nothing, or if the sound stopped with it. A source whose picture is held is down, be it a file or a feed. A slide with a speaker is neither case.

**Test.** `test_t116_a_feed_…` in tests/sources/test_dead_pictures.py, and `test_t116_a_film_…` in test_stamps.py.

**Cost.** A film that has nothing in either track for over a second gives way meanwhile.
