# E82: white lettering on a transparent PNG aired as a blank white screen

**Found by** an independent tester, a model, on real processes.

**Cause.** The alpha channel was dropped, which showed whatever colour it had hidden.

**Fix.** The picture is laid on black, like its bars. The first picture decides: one that is all opaque or all transparent is left as it is, since some screen recorders leave the channel at zero.

**Left open at first**. A second tester showed that a clip which begins wholly transparent, such as a title that fades in, is never laid on black. No fix was tried. It has an expected failure.

**Test.** `test_e82_…` in tests/sources/test_stills.py, which failed without the fix.

**Cost.** Black lettering on a transparent ground stays black on black.

## Clips that begin transparent or opaque

**Fix.** The source decides, and not its first picture. Alpha means something as soon as any picture has some. If a film's first picture has none, a second container looks at its first 300 pictures or 8 MiB, and at seven later places.
Where it finds none, the log says that the channel is taken to be unused. WebM keeps its alpha where FFmpeg's own decoders do not look, so libvpx decodes those files.

**Weighed.** A rule by codec: screen recorders write PNG and QuickTime RLE too. Switching at the first picture that has alpha is all that a live feed allows, but alone it flashes white before a title.

**Test.** `test_e82_a_title_…`, in six codecs, from the start and joined late. Through a running cluster a WebM title stayed black for 2 s and then faded in.

**Cost.** A screen recording with an unused channel has that much decoded twice at each lap.
