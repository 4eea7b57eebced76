# F1202: relays that one blow left dark waited for words about the next

**Found by** `python -m benchmarks.disasters`: `mass` 7300008 starved two relays for 3.08 s. It was in no release.

**Cause.** A patch had lit all but five relays when a second blow cut off 800. The [estimate of the dark](../the-size-of-the-trouble.md) counted the words of light from before that blow, so the rescue came 0.37 s later than it could have.

**Fix.** If anybody is overdue when many failures cut off half of the city, the rescue is called at once.

**Test.** `test_f1202_...` in tests/controller/test_size_of_the_trouble.py.
