# E3: connected players froze when the source gained or lost sound

**Found by** an independent tester, a model, on real processes.

**Cause.** A viewer's header has the tracks of its first picture, and the head-end sent sound only if its source had some when it started.

**Fix.** Every `--video` is sent with a sound track, silent if need be. If the built-in picture and a source change places, the relay keeps each viewer's tracks: it fills in silence, or leaves the sound out.

**Test.** tests/video/test_silent_films.py and tests/viewers/test_sound_track.py.

**Cost.** A silent film gives a tenth of its base layer to the track.
