# E2062: a source's subtitles were wrong or missing

**Found by** testers (models), with eight films.

**Causes.** The text was FFmpeg's ASS with its tags cut out, which kept drawings and HTML's references, and a line that
FFmpeg refused vanished. The oldest of 400 cues was dropped while it showed. A length of 0 was taken for none. The choice
of track ignored the default flag, and the log had one reason for everything. A head-end's successor did not clear its
predecessor's last subtitle.

**Fix.** subtitle_text.py reads each kind by its own rules, and speech goes before signs. A line that is not UTF-8 loses
only those letters, and is logged. Only cues that have ended are dropped. One function chooses the tracks and gives each
one's reason. A relay ends a subtitle that is no longer repeated, which takes about 2 s and no new message.

**Failed attempt.** A fixed 2 s of quiet ended subtitles that were still in force on a base layer of 0.1 Mbps, where one
long caption takes 3 s of the captions' share. The wait now grows with the last caption's size.

**Cost.** PyAV does not give the name of a codec that FFmpeg lacks, so any such subtitle track in Matroska is read as
WebVTT, and gives nothing unless it is UTF-8. A typed line of the full 30 s also ends after a hand-over.

**Tests.** tests/sources/test_subtitles.py and tests/viewers/test_stale_captions.py.
