# D112: the recording lost pictures without a word

**Found by** an independent tester, a model, on real processes. At each limit of a file's size, 6 to 29 pictures were in no file. A deleted recording was reported nowhere.

**Cause.** A file must begin with a keyframe, so after `EFBIG` the writer dropped all until the next one, and called that no trouble. A deleted file was replaced by one of the same name within one step, so nothing seemed to have changed.

**Fix.** The writer keeps the pictures since the last keyframe. At a limit it begins the next file with them, and only then takes them back from the full one, so a kill in between repeats pictures and loses none. It looks at its file before each picture. One that is deleted is replaced in the same way, and counts as trouble for 10 s, since the page shows only what lasts for 2 s.
The same silence covered a file that was emptied, which went on as a hole of zeros, and a last `fsync` that failed. Both are now reported, for 10 s too, so that a disk whose every sync fails does not seem to recover at each new file.

**Test.** `test_d112_…` in tests/head_end/test_recording.py. All eight cases failed without the fix.

**Cost.** A second of pictures in the writer's memory, and an `fstat` for each picture.
