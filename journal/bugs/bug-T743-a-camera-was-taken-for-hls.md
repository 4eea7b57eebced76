# T743: a camera stayed down after one bad answer

**Found by** a tester, a model, with a mock MJPEG camera that offers two kinds of Digest, and answers with text while it restarts.

**Cause.** When FFmpeg cannot read an address, `Fetcher` guesses that it is HLS. It dropped the guess only on fetching something that was no playlist. The reader of playlists could not answer this camera's challenge, so FFmpeg was never tried again.

**Fix.** A guess is kept only once it has opened.

**Test.** tests/sources/test_opening_again.py. **Cost.** An HLS address without `.m3u8` is fetched once more at each try, until it first opens.
