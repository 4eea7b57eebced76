# E78 (partly open): a proxy's error page in JSON, plain text or odd HTML began an HLS film again

**Found by** an independent tester, a model, who tried the fix of E71 on real processes. The page had status 200.

**Cause.** Only the beginnings of HTML and XML were known. Any other page counted as a segment with nothing in it, and so did all the rest.

**Fix.** An answer that is empty, or is text throughout, counts as missing. No media are, even if they are encrypted. A key may be text of up to 66 bytes.

**Weighed.** Asking the demuxer would cover any page. But it cannot open a key or an fMP4 segment alone, and a segment that it refused wrongly would be lost.

**Test.** `test_e64_…` in tests/video/test_hls_faults.py, whose new cases failed without the fix. `test_e78_…` show that text keys and resumed segments still play.

**Cost.** A page of 66 bytes or less in a key's place is taken for the key, even if it is HTML. An empty live segment is awaited like a missing one.

**Still open** for a page that is no text of single bytes, such as a picture or UTF-16. That case is an expected failure.
