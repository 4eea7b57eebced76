# E78: a proxy's error page in JSON, plain text or odd HTML began an HLS film again

**Found by** an independent tester, a model, who tried the fix of E71 on real processes. The page had status 200.

**Cause.** Only the beginnings of HTML and XML were known. Any other page counted as a segment with nothing in it, and so did all the rest.

**Fix.** An answer that is empty, or is text throughout, counts as missing. No media are, even if they are encrypted. A key may be text of up to 66 bytes.

**Weighed.** Asking the demuxer would cover any page. But it cannot open a key or an fMP4 segment alone, and a segment that it refused wrongly would be lost.

**Test.** `test_e64_…` in tests/sources/test_hls_faults.py, whose new cases failed without the fix. `test_e78_…` show that text keys and resumed segments still play.

**Cost.** A page of 66 bytes or less in a key's place is taken for the key, even if it is HTML. An empty live segment is awaited like a missing one.

**Left open at first** for a page that is no text of single bytes, such as a picture or UTF-16. That case is an expected failure.

## What a segment is

**Fix.** The question is turned round: an answer is missing unless it is a segment. After decryption, it must begin as one of RFC 8216's formats does, or else FFmpeg must know its first 64 KiB for something other than a still picture.
So no list of error pages is kept, and unusual segments still play. A key must have 16 bytes, or up to 66 while the playlist can be had.

**Test.** `test_e64_…` with UTF-16, four kinds of picture and gzip, and `test_e78_…` in tests/sources/test_hls_faults.py. Through a running cluster, a film of 40 s whose server gave a JPEG for 5 s played through in order.

**Cost.** An unusual segment plays only once 64 KiB of it have come.
