# E2067: mismatches with others' documents

**Found by** a tester (a model), by reading.

**`Accept-Language`** was read in its order, with no weights. It is now sorted by weight, and a weight of 0 rules a
language out. The test is `test_e2067_*` in tests/viewers/test_languages.py.

**Cues are cut at each segment,** where RFC 8216, 3.5, wants each to state its whole time. A caption stays
until the next, so its end is not known when its first segment is made, and HLS cannot take a cue back. Each way round
was weighed, and none was built:

- With the longest end stated, a typed line would stand over its successors for up to 30 s.
- With the true start and the end so far, the copies differ, so a player shows the line twice.
- Holding segments until their captions end would put televisions up to 30 s further behind.

A film's cues do have known ends, which the head-end could send. But a captioner's line or a change of source ends them
early too. The tester saw no gap in hls.js or Shaka.

**That is no fault.** HLS's second edition, which is to replace RFC 8216, makes this very exception: a live stream that cannot know a cue's length may limit it to each segment's range
(draft-pantos-hls-rfc8216bis-22, 3.1.4). That was read in a third party's transcription of the draft, and not in the draft itself. No code changed.
The expected failure asked for what no live stream can give. `test_e2067_` in tests/hls/test_televisions.py now checks that a cue's parts meet exactly, and make up its whole time.
